package io.fencepost.node.replication;

import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Checks a snapshot while it is being sent. Otherwise a leader whose copy has rotted would send it
 * to a follower again and again, and only the follower would ever find out.
 */
final class SentSnapshots {
  /** JRaft offers a snapshot many times a second to a follower that is not ready for it. */
  private static final Duration REST = Duration.ofSeconds(10);

  private final Consumer<Path> check;
  private volatile boolean checking;
  private volatile long restUntilNanos = System.nanoTime();

  SentSnapshots(Consumer<Path> check) {
    this.check = check;
  }

  /** It does not block. */
  synchronized void sending(Path snapshot) {
    if (checking || System.nanoTime() - restUntilNanos < 0) {
      return;
    }
    checking = true;
    Thread checker = new Thread(() -> checkAndRest(snapshot), "snapshot-check");
    checker.setDaemon(true);
    checker.start();
  }

  private void checkAndRest(Path snapshot) {
    check.accept(snapshot);
    restUntilNanos = System.nanoTime() + REST.toNanos();
    checking = false;
  }
}
