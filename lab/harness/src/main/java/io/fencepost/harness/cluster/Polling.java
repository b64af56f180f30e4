package io.fencepost.harness.cluster;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Bounded waits for what other processes do. */
public final class Polling {
  private static final long PAUSE_MILLIS = 40;

  private Polling() {}

  /** Whether the condition came true in time. */
  public static boolean until(Duration limit, BooleanSupplier condition) {
    return until(limit, Duration.ofMillis(PAUSE_MILLIS), condition);
  }

  /** For a condition that is costly to test. */
  public static boolean until(Duration limit, Duration pause, BooleanSupplier condition) {
    return first(limit, pause, () -> Optional.of(condition.getAsBoolean()).filter(met -> met))
        .isPresent();
  }

  /** The first value that an attempt finds in time. */
  public static <T> Optional<T> first(Duration limit, Supplier<Optional<T>> attempt) {
    return first(limit, Duration.ofMillis(PAUSE_MILLIS), attempt);
  }

  static <T> Optional<T> first(Duration limit, Duration pause, Supplier<Optional<T>> attempt) {
    long startNanos = System.nanoTime();
    Optional<T> found = attempt.get();
    while (found.isEmpty() && System.nanoTime() - startNanos < limit.toNanos()) {
      sleep(pause);
      found = attempt.get();
    }
    return found;
  }

  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration.toMillis());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClusterException("stopped waiting", e);
    }
  }
}
