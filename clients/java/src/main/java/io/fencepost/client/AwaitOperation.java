package io.fencepost.client;

import io.fencepost.protocol.Await;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Request;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Waits for databases to apply a saved update. */
final class AwaitOperation extends Operation<Deliveries> {
  /**
   * The leader answers a little before the caller gives up, and so says how each database stands.
   */
  private static final double SHARE_OF_TIMEOUT_TO_WAIT = 0.9;

  private final long version;
  private final List<String> databases;
  private final RetryingRequest call;

  AwaitOperation(
      Session session,
      String entity,
      Options options,
      Executor executor,
      long version,
      String... databases) {
    super(session, entity, options, executor);
    if (databases.length == 0) {
      throw new IllegalArgumentException("Name at least one database to wait for.");
    }
    this.version = version;
    this.databases = List.copyOf(Stream.of(databases).distinct().toList());
    call =
        new RetryingRequest(
                session.router(),
                entity,
                route -> nextCopy(),
                response -> succeed(Deliveries.of(response.getDeliveries())),
                this::fail)
            .asNewWork(this::remainingNanos);
  }

  @Override
  void begin() {
    call.dispatch();
  }

  @Override
  FencepostException withdraw() {
    return call.abandon();
  }

  /** A refusal here could be taken for the write's own, which would then be sent again. */
  @Override
  @Nullable Deliveries resultInsteadOf(Throwable failure) {
    boolean ranOutOfTime =
        failure instanceof RefusedException refused
            && (refused.isRefusal(Code.NO_QUORUM) || refused.isRefusal(Code.BUSY));
    return ranOutOfTime ? Deliveries.timedOut(databases) : null;
  }

  private Request.Builder nextCopy() {
    long remainingMillis = TimeUnit.NANOSECONDS.toMillis(Math.max(0, remainingNanos()));
    double waitMillis =
        Math.min(remainingMillis * SHARE_OF_TIMEOUT_TO_WAIT, Limits.MAX_WAIT_MILLIS);
    return Request.newBuilder()
        .setAwait(
            Await.newBuilder()
                .setVersion(version)
                .addAllWaitFor(databases)
                .setWaitMs((int) waitMillis));
  }
}
