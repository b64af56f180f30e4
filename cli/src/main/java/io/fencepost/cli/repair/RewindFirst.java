package io.fencepost.cli.repair;

import io.fencepost.protocol.RewindPreview;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** Keeps a repair from making a loss final while a rewind could heal it. */
final class RewindFirst {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final long POLL_MILLIS = 50;

  // It spares the search through the kept updates, and lets a recovery stand. It is off because
  // those updates are then lost for good. Give it if they must not come back. No gain was measured.
  // See journal/rewind-before-repair.md.
  @Option(
      names = "--without-rewind",
      description =
          "Goes on even if a rewind could bring lost updates back, as when they were undone on"
              + " purpose or entered again. THEY ARE THEN LOST FOR GOOD.")
  private boolean withoutRewind;

  private long untroubledNanos;

  /**
   * @throws IllegalArgumentException unless the nodes have shown that a rewind would send nothing
   */
  void require(ComparisonCalls calls, String database) throws InterruptedException {
    if (!withoutRewind) {
      untroubledNanos = System.nanoTime();
      judge(new RewindPreviews(calls, database).ofAllShards(this::waitFor), database);
    }
  }

  static void judge(List<RewindPreview> previews, String database) {
    long updates = previews.stream().mapToLong(it -> it.getLack().getUpdates()).sum();
    if (updates > 0) {
      throw new IllegalArgumentException(
          "Nothing was changed. %1$s lacks %2$,d updates that are still kept, and this would lose them for good. If its data went back, first run `fencepost database rewind %1$s --data-went-back`. If it has all its data, run `fencepost database resync %1$s --only-fence-lost`. If they must not come back, give --without-rewind."
              .formatted(database, updates));
    }
    List<String> silent =
        previews.stream()
            .filter(it -> !it.getLack().getComplete())
            .flatMap(it -> it.getSilentList().stream())
            .distinct()
            .toList();
    if (!silent.isEmpty()) {
      throw new IllegalArgumentException(
          "Nothing was changed. %s did not answer, and may keep updates that %s lacks. Bring that back and rewind, or give --without-rewind to lose them for good."
              .formatted(String.join(", ", silent), database));
    }
  }

  private void waitFor(String trouble) throws InterruptedException {
    if (trouble.isEmpty()) {
      untroubledNanos = System.nanoTime();
    } else if (System.nanoTime() - untroubledNanos > PATIENCE.toNanos()) {
      throw new IllegalStateException(
          "No progress for %d s (%s). See `fencepost status`. It is safe to run this again."
              .formatted(PATIENCE.toSeconds(), trouble));
    }
    Thread.sleep(POLL_MILLIS);
  }
}
