package io.fencepost.node.api;

import io.fencepost.core.rights.Rights;
import io.fencepost.core.rights.RightsTable;
import io.fencepost.node.audit.AccessLog;
import io.fencepost.protocol.AccessList;
import io.fencepost.protocol.tls.Access;
import io.fencepost.protocol.tls.Bearer;
import io.fencepost.protocol.tls.Role;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * The certificates that are connected to this node, and what its charter lets them call. A charter
 * may be old, so each shard checks the rights to its records again, by its own log. Any thread may
 * call it.
 */
final class Guests {
  /**
   * Commands and the console repeat these, and they show no part or follow a call that is noted.
   */
  private static final Pattern ROUTINE =
      Pattern.compile("/v1/status|.*/(Identify|Report|Describe|Backup/Read|Backup/GiveBack)");

  private final Supplier<AccessList> access;
  private final AccessLog log;
  private final Map<Channel, Bearer> connected = new ConcurrentHashMap<>();
  private final Set<String> nodeNames = ConcurrentHashMap.newKeySet();
  private volatile RightsTable table = new RightsTable(AccessList.getDefaultInstance(), List.of());

  Guests(Supplier<AccessList> access, AccessLog log) {
    this.log = log;
    this.access = access;
  }

  /** Call it before asking for a {@link #refusalOf} any of its calls. */
  void arrived(Channel channel, Bearer caller) {
    if (caller.role() == Role.NODE) {
      nodeNames.add(caller.name());
    } else {
      connected.put(channel, caller);
      channel.closeFuture().addListener(closed -> connected.remove(channel));
    }
  }

  /** The access log gets each refusal, and each call that only an operator may make. */
  Optional<String> refusalOf(Bearer caller, InetSocketAddress from, String call) {
    Optional<String> refusal = refusalOf(caller, call);
    if (refusal.isPresent()
        || (caller.role() == Role.OPERATOR
            && !Access.allows(Role.APPLICATION, call)
            && !ROUTINE.matcher(call).matches())) {
      log.noteCall(caller.name(), from, call, refusal.isEmpty());
    }
    return refusal;
  }

  private Optional<String> refusalOf(Bearer caller, String call) {
    Rights rights = rightsOf(caller);
    if (rights.isDenied()) {
      return Optional.of(Access.DENIAL);
    } else if (!Access.allows(caller, call)) {
      return Optional.of(Access.REFUSAL);
    }
    return rights.isLimited() && !Access.allows(Role.APPLICATION, call)
        ? Optional.of(Access.LIMITATION)
        : Optional.empty();
  }

  /** Whether a node has shown this one a certificate of that name. */
  boolean isNameOfNode(String name) {
    return nodeNames.contains(name);
  }

  /** Call it whenever the charter has changed. */
  void dropDenied() {
    connected.forEach(
        (channel, caller) -> {
          if (rightsOf(caller).isDenied()) {
            channel.close();
          }
        });
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the rules would cost each call too much.
  private Rights rightsOf(Bearer caller) {
    AccessList now = access.get();
    RightsTable known = table;
    if (known.list() != now) {
      known = new RightsTable(now, List.of());
      table = known;
    }
    return known.of(caller.asSender());
  }
}
