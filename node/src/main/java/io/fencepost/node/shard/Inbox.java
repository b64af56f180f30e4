package io.fencepost.node.shard;

import io.fencepost.core.base.Failures;
import io.fencepost.core.request.Call;
import io.fencepost.node.loop.Loop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjLongConsumer;

/**
 * Bounds the requests that wait for a shard's thread. Any thread may call it.
 *
 * <p>New work waits in a queue of its own, which has one place among the thread's tasks. So commits
 * and replays never stand behind more than one batch of it. It overtakes nothing.
 */
final class Inbox {
  /** Most of a batch only moves on to the shard's intake, which takes next to no time. */
  static final int MOST_IN_A_BATCH = 256;

  private static final int MAX_UNHANDLED_BYTES = 64 << 20;

  private record Arrival(Call call, int bytes, long readNanos) {}

  private final Executor shardThread;
  private final ObjLongConsumer<Call> handler;
  private final Semaphore room = new Semaphore(MAX_UNHANDLED_BYTES);
  private final Queue<Arrival> newWork = new ConcurrentLinkedQueue<>();
  private final AtomicInteger newWorkCount = new AtomicInteger();
  private volatile boolean closed;

  /**
   * @param handler is also told for how many nanoseconds the request has waited since it was read
   */
  Inbox(Executor shardThread, ObjLongConsumer<Call> handler) {
    this.shardThread = shardThread;
    this.handler = handler;
  }

  void submit(Call call) {
    int bytes = KeptRequests.costOf(call.request());
    if (!closed && room.tryAcquire(bytes)) {
      enqueue(new Arrival(call, bytes, Loop.readNanos()));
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

  /** A cancel queues with new work, so that it does not overtake its lock. */
  private void enqueue(Arrival arrival) {
    switch (arrival.call().request().getOperationCase()) {
      case LOCK, PATCH, READ, AWAIT, CANCEL -> {
        newWork.add(arrival);
        if (newWorkCount.getAndIncrement() == 0) {
          queueBatch(1);
        }
      }
      default -> shardThread.execute(() -> handle(arrival));
    }
  }

  private void queueBatch(int count) {
    shardThread.execute(
        () -> {
          for (int i = 0; i < count; i++) {
            handle(newWork.remove());
          }
          int left = newWorkCount.addAndGet(-count);
          if (left > 0) {
            queueBatch(Math.min(left, MOST_IN_A_BATCH));
          }
        });
  }

  private void handle(Arrival arrival) {
    room.release(arrival.bytes()); io.fencepost.raft.Probe.add("reqs", 1); io.fencepost.raft.Probe.max("Minbox", System.nanoTime() - arrival.readNanos());
    handler.accept(arrival.call(), System.nanoTime() - arrival.readNanos());
  }
}
