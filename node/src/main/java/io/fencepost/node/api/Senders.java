package io.fencepost.node.api;

import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Sender;
import io.fencepost.protocol.tls.Bearer;
import org.jspecify.annotations.Nullable;

/** Writes into each request who has sent it, over whatever its caller may have claimed. */
final class Senders {
  private Senders() {}

  /** Null on a port without TLS. */
  static @Nullable Sender of(ServiceRequestContext context) {
    return TlsGate.callerOf(context).map(Bearer::asSender).orElse(null);
  }

  /** For a stream, whose requests are all one party's, even if a node carries them. */
  static Request stamp(Request request, @Nullable Sender sender) {
    if (sender == null) {
      return request.hasSender() ? request.toBuilder().clearSender().build() : request;
    }
    return request.toBuilder().setSender(sender).clearPassedOnFor().build();
  }

  /** For a single call, which a node may be passing on for another party. */
  static Request stampUnlessPassedOn(Request request, @Nullable Sender sender) {
    if (sender != null && isNode(sender)) {
      return request.hasSender() ? request : request.toBuilder().setSender(sender).build();
    }
    return stamp(request, sender);
  }

  static boolean isNode(@Nullable Sender sender) {
    return sender != null && sender.getRole() == Sender.Role.NODE;
  }
}
