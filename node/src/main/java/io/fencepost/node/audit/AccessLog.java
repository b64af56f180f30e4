package io.fencepost.node.audit;

import io.fencepost.core.request.Caller;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Sender;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Notes the requests that this node's shards answer, and the calls that its gate sees. So a request
 * is in the log of its entity's leader, whichever node its caller asked. Any thread may call it.
 */
public final class AccessLog implements AutoCloseable {
  public static final AccessLog NONE = new AccessLog(null);

  /** A node that warms up reads thousands of keys that begin so. */
  public static final String WARM_UP_KEYS = "warm-up-";

  /** It equals another of the same caller, which is how a cancel finds its lock. */
  private record Noted(Caller caller, Request request, LineWriter lines) implements Caller {
    @Override
    public void answer(Response response) {
      if (isWorthALine(request, response)) {
        lines.add(AccessLine.of(request, addressIn(caller.name()), response));
      }
      caller.answer(response);
    }

    @Override
    public boolean isGone() {
      return caller.isGone();
    }

    @Override
    public String name() {
      return caller.name();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Noted noted && caller.equals(noted.caller);
    }

    @Override
    public int hashCode() {
      return caller.hashCode();
    }
  }

  private final @Nullable LineWriter lines;

  private AccessLog(@Nullable LineWriter lines) {
    this.lines = lines;
  }

  /** It appends to the file, and makes it if it is missing. */
  public static AccessLog open(Path file) throws IOException {
    return new AccessLog(new LineWriter(file));
  }

  /** Whom the shard is to answer instead. */
  public Caller around(Request request, Caller caller) {
    return lines == null ? caller : new Noted(caller, request, lines);
  }

  /** For a call that reaches no shard as a request. */
  public void noteCall(String caller, InetSocketAddress from, String call, boolean isAllowed) {
    if (lines != null) {
      lines.add(
          AccessLine.ofCall(
              caller,
              from.getHostString() + ":" + from.getPort(),
              call,
              isAllowed ? "ALLOWED" : Code.FORBIDDEN.name()));
    }
  }

  @Override
  public void close() {
    if (lines != null) {
      lines.close();
    }
  }

  private static boolean isWorthALine(Request request, Response response) {
    Code code = response.getFailure().getCode();
    return switch (request.getOperationCase()) {
      case READ, LOCK, COMMIT, PATCH -> code != Code.NOT_LEADER && !isWarmUp(request, response);
      default -> code == Code.FORBIDDEN;
    };
  }

  /** No caller can hide behind such a key, since the read must also have shown nothing. */
  private static boolean isWarmUp(Request request, Response response) {
    return request.hasRead()
        && response.getRecord().getVersion() == 0
        && request.getEntity().startsWith(WARM_UP_KEYS)
        && (!request.hasSender() || request.getSender().getRole() == Sender.Role.NODE);
  }

  private static String addressIn(String callerName) {
    return callerName.substring(callerName.lastIndexOf('@') + 1);
  }
}
