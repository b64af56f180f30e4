package io.fencepost.node.shard;

import io.fencepost.core.base.Failures;
import io.fencepost.core.request.Call;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Bounds the requests that wait for a shard's thread. Any thread may call it. */
final class Inbox {
  private static final int MAX_UNHANDLED_BYTES = 64 << 20;

  private final Executor shardThread;
  private final Consumer<Call> handler;
  private final Semaphore room = new Semaphore(MAX_UNHANDLED_BYTES);
  private volatile boolean closed;

  Inbox(Executor shardThread, Consumer<Call> handler) {
    this.shardThread = shardThread;
    this.handler = handler;
  }

  void submit(Call call) {
    int bytes = KeptRequests.costOf(call.request());
    if (!closed && room.tryAcquire(bytes)) {
      shardThread.execute(
          () -> {
            room.release(bytes);
            handler.accept(call);
          });
    } else if (!call.request().hasCancel()) {
      call.fail(
          closed
              ? Failures.NOT_LEADER
              : Failures.busy("The shard has more requests than it can take."));
    }
  }

  /** The thread is gone, and those who wait for it must find out in another way. */
  void abandon() {
    closed = true;
    room.release(MAX_UNHANDLED_BYTES);
  }

  /** Returns once the thread has taken every request, so that none is left unanswered. */
  synchronized void close() {
    if (!closed) {
      closed = true;
      room.acquireUninterruptibly(MAX_UNHANDLED_BYTES);
    }
  }
}
