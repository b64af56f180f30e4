package io.fencepost.client;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.WriteId;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One client's state, and the door through which other threads reach the loop that owns it. */
final class Session {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final long CLOSE_WAIT_SECONDS = 5;

  private final Loop loop;
  private final ShardRouter router;
  private final LocalWaiters lines;
  private final int maxOpenCalls;
  private final AtomicInteger openCalls = new AtomicInteger();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final Set<Operation<?>> operations = new LinkedHashSet<>();
  private final long clientId = RANDOM.nextLong();
  private long lastWriteSequence;

  Session(Loop loop, Transport transport, @Nullable String clusterId, int maxOpenCalls) {
    this.loop = loop;
    this.maxOpenCalls = maxOpenCalls;
    router = new ShardRouter(transport, new Timers(loop), clusterId);
    lines = new LocalWaiters(router);
  }

  Loop loop() {
    return loop;
  }

  ShardRouter router() {
    return router;
  }

  LocalWaiters lines() {
    return lines;
  }

  long clientId() {
    return clientId;
  }

  WriteId newWriteId(long bornMillis) {
    return WriteId.newBuilder()
        .setBornMs(bornMillis)
        .setClient(clientId)
        .setSequence(++lastWriteSequence)
        .build();
  }

  /** Any thread. */
  void connect(List<String> addresses) {
    post(() -> router.members().connect(addresses));
  }

  /** Any thread. Returns false if the client is closed and its loop is gone. */
  boolean post(Runnable task) {
    try {
      loop.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  /** Any thread. */
  <T> CompletableFuture<T> submit(Operation<T> operation) {
    if (openCalls.incrementAndGet() > maxOpenCalls && operation.isNewWork()) {
      reject(
          operation,
          new RefusedException(
              Code.BUSY,
              "This client has "
                  + maxOpenCalls
                  + " calls open. Slow down, or raise maxOpenCalls."));
    } else if (closed.get() || !post(() -> start(operation))) {
      reject(operation, closedException());
    }
    return operation.future();
  }

  void finished(Operation<?> operation) {
    operations.remove(operation);
    openCalls.decrementAndGet();
  }

  /** Any thread. Waits until the last messages are with the operating system. */
  void close() {
    if (closed.getAndSet(true)) {
      return;
    }
    CompletableFuture<Boolean> flushed = new CompletableFuture<>();
    post(
        () -> {
          List.copyOf(operations).forEach(Operation::giveUp);
          router.members().close();
          router.timers().cancelAll();
          loop.close();
          post(() -> flushed.complete(true));
        });
    if (!loop.isCurrentThread()) {
      flushed.completeOnTimeout(false, CLOSE_WAIT_SECONDS, TimeUnit.SECONDS).join();
    }
  }

  private void start(Operation<?> operation) {
    if (closed.get()) {
      reject(operation, closedException());
    } else {
      operations.add(operation);
      operation.start();
    }
  }

  private void reject(Operation<?> operation, RuntimeException reason) {
    openCalls.decrementAndGet();
    operation.deliverFailure(reason);
  }

  private static IllegalStateException closedException() {
    return new IllegalStateException("The client is closed. Nothing was sent.");
  }
}
