package io.fencepost.client;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Limits;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** One call of the public API, from any thread's request to its one result. */
abstract class Operation<T> {
  final Session session;
  final String entity;
  final Options options;
  final Executor executor;
  private final long deadlineNanos;
  private final CompletableFuture<T> future = new CancellableFuture();
  private Timers.@Nullable Timer timeout;

  Operation(Session session, String entity, Options options, Executor executor) {
    this.session = session;
    this.entity = Objects.requireNonNull(entity, "entity");
    this.options = options;
    this.executor = executor;
    deadlineNanos = session.loop().nanos() + options.timeout().toNanos();
  }

  abstract void begin();

  /** Withdraws whatever is under way, and says what the caller must be told. */
  abstract FencepostException withdraw();

  /** Whether the bound on open calls applies. Work that frees a lock is never turned away. */
  boolean isNewWork() {
    return true;
  }

  /** Cleans up after a result that came when the application had cancelled the future. */
  void discard(T unwanted) {}

  /** What the application hears of a failure. Any thread. */
  Throwable asTold(Throwable failure) {
    return failure;
  }

  /** Null unless the application is to hear of that failure as a result. Any thread. */
  @Nullable T resultInsteadOf(Throwable failure) {
    return null;
  }

  final CompletableFuture<T> future() {
    return future;
  }

  final long remainingNanos() {
    return deadlineNanos - session.loop().nanos();
  }

  /**
   * Whether a turn would come too late. Such a call loses its place. Otherwise each turn of a long
   * line would go to a call that is about to time out, and none would be saved.
   */
  final boolean isShortOfTime() {
    return remainingNanos() <= turnNanos();
  }

  /** For how long it may keep the place in line that it takes now. */
  final long waitNanos() {
    long nanos = remainingNanos();
    return nanos > turnNanos() ? nanos - turnNanos() : nanos;
  }

  private long turnNanos() {
    long mostNanos = Math.min(options.lease().toNanos(), options.timeout().toNanos() / 4);
    return Math.min(session.router().turnTimes().neededNanos(), mostNanos);
  }

  final void start() {
    timeout = session.router().timers().create(this::giveUp);
    timeout.setAt(deadlineNanos);
    // Checked here too, because a probe for the leader borrows a waiting call's key.
    int keyBytes = entity.getBytes(StandardCharsets.UTF_8).length;
    if (keyBytes == 0 || keyBytes > Limits.MAX_KEY_BYTES) {
      fail(
          new RefusedException(
              Code.INVALID, "A key must have from 1 to " + Limits.MAX_KEY_BYTES + " bytes."));
    } else if (!Texts.isUnicode(entity)) {
      fail(new RefusedException(Code.INVALID, "A key must be valid Unicode."));
    } else {
      begin();
    }
  }

  final boolean isOpen() {
    return timeout != null;
  }

  final void giveUp() {
    if (isOpen()) {
      fail(withdraw());
    }
  }

  final void succeed(T result) {
    if (finish()) {
      deliver(
          () -> {
            if (!future.complete(result)) {
              discard(result);
            }
          });
    }
  }

  final void fail(Throwable failure) {
    if (finish()) {
      deliverFailure(failure);
    }
  }

  /** Any thread. */
  final void deliverFailure(Throwable failure) {
    T result = resultInsteadOf(failure);
    if (result == null) {
      deliver(() -> future.completeExceptionally(asTold(failure)));
    } else {
      deliver(() -> future.complete(result));
    }
  }

  private boolean finish() {
    if (timeout == null) {
      return false;
    }
    timeout.cancel();
    timeout = null;
    session.finished(this);
    return true;
  }

  private void deliver(Runnable completion) {
    try {
      executor.execute(completion);
    } catch (RejectedExecutionException e) {
      // An outcome must reach its caller even if the application's executor is full or stopped.
      completion.run();
    }
  }

  /** Cancelling stops the waiting and the retries. It cannot take back a write that has left. */
  private final class CancellableFuture extends CompletableFuture<T> {
    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      boolean cancelled = super.cancel(mayInterruptIfRunning);
      if (cancelled) {
        session.post(Operation.this::giveUp);
      }
      return cancelled;
    }
  }
}
