package io.fencepost.cli;

import com.google.common.base.Throwables;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.IdentifyRequest;
import io.fencepost.protocol.Identity;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** A command's connections to the Admin service of nodes. */
final class NodeLinks implements AutoCloseable {
  private static final long TIMEOUT_SECONDS = 5;

  private final Map<String, ManagedChannel> channels = new HashMap<>();

  /** Good for one call. */
  AdminGrpc.AdminBlockingStub admin(String address) {
    ManagedChannel channel =
        channels.computeIfAbsent(
            address,
            it ->
                Grpc.newChannelBuilder("dns:///" + it, InsecureChannelCredentials.create())
                    .build());
    // Commands pace their own tries.
    channel.resetConnectBackoff();
    return AdminGrpc.newBlockingStub(channel).withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Empty if the node does not answer. */
  Optional<Identity> identify(String address) {
    try {
      return Optional.of(admin(address).identify(IdentifyRequest.getDefaultInstance()));
    } catch (StatusRuntimeException silent) {
      return Optional.empty();
    }
  }

  /** From the first of these nodes that has one. */
  Charter charter(List<String> addresses) {
    for (String address : addresses) {
      Optional<Identity> identity = identify(address).filter(Identity::hasCharter);
      if (identity.isPresent()) {
        return identity.get().getCharter();
      }
    }
    throw new IllegalStateException(
        "No member of a cluster answers at %s. Check --endpoints or --dir."
            .formatted(String.join(", ", addresses)));
  }

  static String explain(StatusRuntimeException failure) {
    String description = failure.getStatus().getDescription();
    return description != null && failure.getCause() == null
        ? description
        : String.valueOf(Throwables.getRootCause(failure).getMessage());
  }

  @Override
  public void close() {
    channels.values().forEach(ManagedChannel::shutdownNow);
  }
}
