package io.fencepost.node;

import io.fencepost.node.base.Fatal;
import io.fencepost.node.health.Health;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After a failed write or sync, closes the node's replicas, waits until the disk works, and opens
 * them as a start does. The node's port stays open meanwhile, and says what is wrong.
 */
final class Reopener {
  private static final Logger LOG = LoggerFactory.getLogger(Reopener.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(250);
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(4);

  /** Replicas that do not close on a disk that works never will. A new process is then the cure. */
  private static final long MOST_LOOKS_WHILE_CLOSING = Duration.ofMinutes(1).dividedBy(LOOK_EVERY);

  private final Health health;
  private final BiConsumer<Duration, Runnable> later;
  private final Runnable open;
  private Duration pause = FIRST_PAUSE;
  private long openedNanos = System.nanoTime() - LONGEST_PAUSE.toNanos();

  /**
   * @param later runs work after a delay, on the one thread that calls this object
   */
  Reopener(Health health, BiConsumer<Duration, Runnable> later, Runnable open) {
    this.health = health;
    this.later = later;
    this.open = open;
  }

  /** Opening is costly, so a disk that passes the probe and yet fails again is tried less often. */
  void reopen(Runnable close) {
    if (System.nanoTime() - openedNanos >= LONGEST_PAUSE.toNanos()) {
      pause = FIRST_PAUSE;
    } else if (pause.multipliedBy(2).compareTo(LONGEST_PAUSE) <= 0) {
      pause = pause.multipliedBy(2);
    }
    CompletableFuture<Void> closed =
        CompletableFuture.runAsync(close, work -> new Thread(work, "close-failed").start());
    later.accept(pause, () -> openOnceWell(closed, 0));
  }

  private void openOnceWell(CompletableFuture<Void> closed, long looksWhileClosing) {
    if (closed.isCompletedExceptionally() || looksWhileClosing > MOST_LOOKS_WHILE_CLOSING) {
      throw Fatal.stop(
          "Its disk failed, and its replicas do not close. Start it again.",
          closed.handle((done, failure) -> failure).getNow(null));
    }
    if (!health.diskWorks()) {
      later.accept(LOOK_EVERY, () -> openOnceWell(closed, 0));
    } else if (!closed.isDone() || closed.isCompletedExceptionally()) {
      later.accept(LOOK_EVERY, () -> openOnceWell(closed, looksWhileClosing + 1));
    } else {
      LOG.info("The disk works, so this node's replicas open anew");
      health.reopening();
      open.run();
      health.reopened();
      openedNanos = System.nanoTime();
    }
  }
}
