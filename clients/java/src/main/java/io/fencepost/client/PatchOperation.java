package io.fencepost.client;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

final class PatchOperation extends Operation<EntityRecord> {
  /** A TOO_OLD tells the log's time, so the second identity is nearly always young enough. */
  private static final int MAX_IDENTITIES = 4;

  /** The leader gives up a little sooner than the caller, who then hears refused, not unknown. */
  private static final double SHARE_OF_TIMEOUT_TO_WAIT = 0.9;

  private final Patch patch;
  private RetryingRequest call;
  private @Nullable Request request;
  private int identities = 1;

  PatchOperation(Session session, String entity, Options options, Executor executor, Patch patch) {
    super(session, entity, options, executor);
    this.patch = Objects.requireNonNull(patch, "patch");
    call = newCall();
  }

  @Override
  void begin() {
    String flaw = patch.flaw();
    if (flaw == null) {
      call.dispatch();
    } else {
      fail(new RefusedException(Code.INVALID, flaw));
    }
  }

  /**
   * A key makes one write of all the calls that carry it, in any process. These refusals come
   * without a look at its receipt, so an earlier call may well have been saved.
   */
  @Override
  Throwable asTold(Throwable failure) {
    if (patch.message().hasIdempotencyKey()
        && failure instanceof RefusedException refused
        && Stream.of(Code.BUSY, Code.NO_QUORUM, Code.FORBIDDEN).anyMatch(refused::isRefusal)) {
      return new UnknownOutcomeException(
              "This call wrote nothing, but an earlier one with its key may have. Repeat it with the same key. "
                  + refused.getMessage())
          .initCause(refused);
    }
    return failure;
  }

  @Override
  FencepostException withdraw() {
    return call.abandon();
  }

  private RetryingRequest newCall() {
    return new RetryingRequest(session.router(), entity, this::nextCopy, this::saved, this::failed)
        .asNewWork(this::remainingNanos);
  }

  private Request.Builder nextCopy(Route route) {
    if (request == null) {
      long remainingMillis = TimeUnit.NANOSECONDS.toMillis(Math.max(0, remainingNanos()));
      double waitMillis =
          Math.min(remainingMillis * SHARE_OF_TIMEOUT_TO_WAIT, Limits.MAX_WAIT_MILLIS);
      var message = patch.message().toBuilder().setWaitMs((int) waitMillis);
      options.ifOnly(message::setOnly);
      if (!message.hasIdempotencyKey()) {
        message.setWriteId(session.newWriteId(route.logTimeMillis()));
      }
      request =
          Request.newBuilder()
              .setPatch(message)
              .setActor(options.actor())
              .setAllowUnknownParts(true)
              .build();
    }
    return request.toBuilder();
  }

  private void saved(Response response) {
    succeed(EntityRecord.changedBy(response.getSaved(), options.only()));
  }

  private void failed(FencepostException failure) {
    if (failure.isRefusal(Code.TOO_OLD) && identities++ < MAX_IDENTITIES) {
      request = null;
      call = newCall();
      call.dispatch();
    } else {
      fail(failure);
    }
  }
}
