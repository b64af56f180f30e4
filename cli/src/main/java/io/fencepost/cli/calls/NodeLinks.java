package io.fencepost.cli.calls;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import io.fencepost.core.state.Formats;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.routing.Addressee;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.BackupGrpc;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ComparisonGrpc;
import io.fencepost.protocol.ControlRequest;
import io.fencepost.protocol.ControlResponse;
import io.fencepost.protocol.DatabaseCheckGrpc;
import io.fencepost.protocol.ErasureGrpc;
import io.fencepost.protocol.IdentifyRequest;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.ImportGrpc;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ParkingGrpc;
import io.fencepost.protocol.PlacementGrpc;
import io.fencepost.protocol.TrailGrpc;
import io.fencepost.protocol.tls.Access;
import io.fencepost.protocol.tls.GrpcTls;
import io.fencepost.protocol.tls.Tls;
import io.grpc.Channel;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A command's connections to the Admin service of nodes. */
public final class NodeLinks implements AutoCloseable {
  private static final long TIMEOUT_SECONDS = 5;

  /** Before it answers, the placement group may itself wait for a silent node. */
  private static final long PLACEMENT_TIMEOUT_SECONDS = 10;

  /** A node waits for a database that hangs, and then says so. */
  private static final long CHECK_TIMEOUT_SECONDS = 30;

  private static final long IMPORT_TIMEOUT_SECONDS = 20;

  /** The node syncs files first. */
  private static final long BACKUP_TIMEOUT_SECONDS = 15;

  /** The node waits for a database, which may be slow. */
  private static final long COMPARISON_TIMEOUT_SECONDS = 15;

  private final Map<String, ManagedChannel> channels = new HashMap<>();
  private final Map<String, String> namesByAddress = new ConcurrentHashMap<>();
  private final Map<String, String> refusals = new ConcurrentHashMap<>();
  private volatile String cluster = "";

  /** From now on each call names that cluster, and the member whose address it goes to. */
  public void expect(Charter charter) {
    cluster = Addressee.clusterOf(charter);
    charter.getMembersList().forEach(it -> namesByAddress.put(it.getAddress(), it.getName()));
  }

  public void expect(ClusterStatus status) {
    cluster = status.clusterId();
    status.nodes().forEach(node -> namesByAddress.put(node.address(), node.name()));
  }

  /** Good for one call. */
  public AdminGrpc.AdminBlockingStub admin(String address) {
    return AdminGrpc.newBlockingStub(channel(address))
        .withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Good for one call. */
  public ParkingGrpc.ParkingBlockingStub parking(String address) {
    return ParkingGrpc.newBlockingStub(channel(address))
        .withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Good for one call. */
  PlacementGrpc.PlacementBlockingStub placement(String address) {
    return PlacementGrpc.newBlockingStub(channel(address))
        .withDeadlineAfter(PLACEMENT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Good for one call. */
  public DatabaseCheckGrpc.DatabaseCheckFutureStub databaseCheck(String address) {
    return DatabaseCheckGrpc.newFutureStub(channel(address))
        .withDeadlineAfter(CHECK_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Good for one call, which may have to wait for a database. */
  public ImportGrpc.ImportFutureStub imports(String address) {
    return ImportGrpc.newFutureStub(channel(address))
        .withDeadlineAfter(IMPORT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Good for one call. */
  public ComparisonGrpc.ComparisonBlockingStub comparison(String address) {
    return ComparisonGrpc.newBlockingStub(channel(address))
        .withDeadlineAfter(COMPARISON_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Good for one call. */
  public ImportGrpc.ImportBlockingStub rows(String address) {
    return ImportGrpc.newBlockingStub(channel(address))
        .withDeadlineAfter(COMPARISON_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Good for one call. */
  public BackupGrpc.BackupBlockingStub backup(String address) {
    return BackupGrpc.newBlockingStub(channel(address))
        .withMaxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
        .withDeadlineAfter(BACKUP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Good for one call. */
  public TrailGrpc.TrailBlockingStub trail(String address) {
    return TrailGrpc.newBlockingStub(channel(address))
        .withMaxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
        .withDeadlineAfter(COMPARISON_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Good for one call. */
  public ErasureGrpc.ErasureBlockingStub erasure(String address) {
    return ErasureGrpc.newBlockingStub(channel(address))
        .withMaxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
        .withDeadlineAfter(BACKUP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private synchronized Channel channel(String address) {
    ManagedChannel channel = channels.computeIfAbsent(address, NodeLinks::open);
    // Commands pace their own tries.
    channel.resetConnectBackoff();
    return new Addressee(cluster, namesByAddress.getOrDefault(address, "")).namedOn(channel);
  }

  private static ManagedChannel open(String address) {
    try {
      // This escapes the brackets of an IPv6 address.
      String target = new URI("dns", "", "/" + address, null).toString();
      return Grpc.newChannelBuilder(target, GrpcTls.ofCaller(Tls.ofProcess())).build();
    } catch (URISyntaxException | IllegalArgumentException unusable) {
      throw Status.UNAVAILABLE
          .withDescription(address + " is not an address that can be used")
          .asRuntimeException();
    }
  }

  /** Empty if the node does not answer, or is of another cluster than the expected one. */
  public Optional<Identity> identify(String address) {
    return identify(address, admin(address));
  }

  private Optional<Identity> identifyBriefly(String address) {
    return identify(address, admin(address).withDeadlineAfter(1, TimeUnit.SECONDS));
  }

  private Optional<Identity> identify(String address, AdminGrpc.AdminBlockingStub admin) {
    try {
      return Optional.of(admin.identify(IdentifyRequest.getDefaultInstance()))
          .filter(new Addressee(cluster, "")::is);
    } catch (StatusRuntimeException silent) {
      if (silent.getStatus().getCode() == Status.Code.PERMISSION_DENIED) {
        refusals.put(address, forbiddenAt(address, silent.getMessage()));
      }
      tlsFailureAt(address, silent).ifPresent(why -> refusals.put(address, why));
      return Optional.empty();
    }
  }

  /** Fails if that node only seemed silent, because it refuses that name or this caller. */
  public void requireNameAccepted(String address) {
    if (refusals.containsKey(address)) {
      throw new IllegalStateException(refusals.get(address));
    }
  }

  static Optional<String> tlsFailureAt(String address, Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .filter(SSLException.class::isInstance)
        .findFirst()
        .map(
            tls ->
                "TLS with the node at %s failed (%s). Check %s, and see docs/security.md."
                    .formatted(address, Throwables.getRootCause(tls).getMessage(), Tls.VARIABLE));
  }

  static String forbiddenAt(String address, @Nullable String answer) {
    for (String byRule : List.of(Access.DENIAL, Access.LIMITATION)) {
      if (answer != null && answer.contains(byRule)) {
        return byRule;
      }
    }
    if (answer != null && answer.contains(Access.REFUSAL)) {
      return "This needs an operator's certificate. Point %s at one.".formatted(Tls.VARIABLE);
    }
    return "The node at %s does not answer to that host name. Use its address, or add the name to host_names in its file."
        .formatted(address);
  }

  /**
   * Call it before a change. A node of an earlier release would drop what it does not know of it.
   */
  public void refuseEarlierRelease(String address) {
    identify(address).ifPresent(NodeLinks::refuseEarlierRelease);
  }

  public static void refuseEarlierRelease(Identity node) {
    checkState(
        node.getFormat() >= Formats.OLDEST_PEER,
        "Nothing was changed: %s runs an earlier release than this command. Upgrade the nodes, or use their own command.",
        node.getMember().getName());
  }

  public ControlResponse control(String address, ControlRequest request) {
    refuseEarlierRelease(address);
    return admin(address).control(request);
  }

  /** From the first of these nodes that has one. */
  public Charter charter(List<String> addresses) {
    for (String address : addresses) {
      Optional<Identity> identity = identify(address).filter(Identity::hasCharter);
      if (identity.isPresent()) {
        expect(identity.get().getCharter());
        return identity.get().getCharter();
      }
    }
    addresses.forEach(this::requireNameAccepted);
    throw new IllegalStateException(
        "No member of a cluster answers at %s. Check --endpoints or --dir, and FENCEPOST_TLS if the cluster has TLS."
            .formatted(String.join(", ", addresses)));
  }

  /** Of all that the members have. It needs no leader of the placement group. */
  public Charter newestCharter(List<String> addresses) {
    Charter first = charter(addresses);
    Charter newest = first;
    for (Member member : first.getMembersList()) {
      Charter theirs = identify(member.getAddress()).map(Identity::getCharter).orElse(first);
      if (theirs.getVersion() > newest.getVersion() && Charters.isSameFounding(theirs, first)) {
        newest = theirs;
      }
    }
    expect(newest);
    return newest;
  }

  /**
   * The members of the newest charter that any of them has, each with whether it answers. The first
   * node that is asked may have been cut off while nodes were added.
   */
  public Map<Member, Boolean> roll(List<String> addresses) {
    return roll(addresses, List.of());
  }

  /** Members that are said to be stopped are asked too, but are not waited for as long. */
  public Map<Member, Boolean> roll(List<String> addresses, List<String> stopped) {
    Map<String, Optional<Identity>> answers = new HashMap<>();
    addresses.forEach(address -> answers.put(address, identify(address)));
    requireOneCluster(answers.values());
    Charter newest = charter(addresses);
    Map<Member, Boolean> roll = new LinkedHashMap<>();
    for (long version = -1; version < newest.getVersion(); ) {
      version = newest.getVersion();
      roll.clear();
      for (Member member : newest.getMembersList()) {
        Optional<Identity> answer =
            answers
                .computeIfAbsent(
                    member.getAddress(),
                    stopped.contains(member.getName()) ? this::identifyBriefly : this::identify)
                .filter(Identity::getFounded);
        roll.put(member, answer.filter(new Addressee(cluster, member.getName())::is).isPresent());
        Charter theirs = answer.map(Identity::getCharter).orElse(newest);
        if (theirs.getVersion() > newest.getVersion() && Charters.isSameFounding(theirs, newest)) {
          newest = theirs;
        }
      }
    }
    expect(newest);
    return roll;
  }

  private static void requireOneCluster(Collection<Optional<Identity>> answers) {
    List<String> clusters =
        answers.stream()
            .flatMap(Optional::stream)
            .filter(Identity::hasCharter)
            .map(node -> Addressee.clusterOf(node.getCharter()))
            .distinct()
            .toList();
    if (clusters.size() > 1) {
      throw new IllegalStateException(
          "Nothing was changed: those addresses lead to the clusters %s. Give --endpoints only nodes of the one that you mean."
              .formatted(String.join(" and ", clusters)));
    }
  }

  /** Whether asking again, or asking another node, would end the same. */
  public static boolean isRefusal(StatusRuntimeException failed) {
    Status.Code code = failed.getStatus().getCode();
    return code == Status.Code.FAILED_PRECONDITION
        || code == Status.Code.INVALID_ARGUMENT
        || Access.DENIAL.equals(failed.getStatus().getDescription())
        || Access.LIMITATION.equals(failed.getStatus().getDescription());
  }

  public static String explain(StatusRuntimeException failure) {
    if (failure.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED) {
      return "no answer in time";
    }
    String description = failure.getStatus().getDescription();
    return description != null && failure.getCause() == null
        ? description
        : String.valueOf(Throwables.getRootCause(failure).getMessage());
  }

  @Override
  public synchronized void close() {
    channels.values().forEach(ManagedChannel::shutdownNow);
  }
}
