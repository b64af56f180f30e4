package io.fencepost.targets.jdbc.delivery;

import com.google.common.cache.CacheBuilder;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.Dialect;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;

/**
 * Whether a delivery should wait for a row that is locked. As a rule it should, since most locks
 * last a moment, and its own batches may share a row. But a department that has kept one row locked
 * probably has others, and each batch would lose a time-out to one of them. A database's threads
 * share it, and may race.
 */
public final class LockWaits {
  private static final long NO_WAITING_NANOS = 10_000_000_000L;

  private static final long SLOWNESS_NANOS = 60_000_000_000L;

  /** After this long a write waits again, lest a queue for its row keep it out for ever. */
  private static final Duration LOCK_REMEMBERED = Duration.ofMinutes(1);

  private static final int MAX_LOCKED = 4_096;

  /** The tokens of the writes that have met a lock, by their entities. */
  private final Map<String, Long> locked =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_LOCKED)
          .expireAfterWrite(LOCK_REMEMBERED)
          .<String, Long>build()
          .asMap();

  private final Dialect dialect;
  private volatile long timedOutNanos = System.nanoTime() - NO_WAITING_NANOS;
  private volatile long behindCodeNanos = timedOutNanos;
  private volatile long slowUntilNanos = System.nanoTime();
  private volatile int waitsOfSlow = 1;
  private volatile long deadlockNanos = Long.MAX_VALUE;

  /** Until something has, there may be nobody whom it would help not to wait. */
  private volatile boolean hasCommittedSince;

  public LockWaits(Dialect dialect) {
    this.dialect = dialect;
  }

  public boolean shouldWait() {
    return !hasCommittedSince || System.nanoTime() - timedOutNanos >= NO_WAITING_NANOS;
  }

  void timedOut() {
    if (System.nanoTime() - timedOutNanos >= NO_WAITING_NANOS) {
      hasCommittedSince = false;
      timedOutNanos = System.nanoTime();
    }
  }

  void noteLocked(Write write) {
    if (!wasLocked(write)) {
      locked.put(write.getEntity(), write.getToken());
    }
  }

  boolean wasLocked(Write write) {
    return Objects.equals(locked.get(write.getEntity()), write.getToken());
  }

  /** A slow write may have no time to be run twice. */
  boolean shouldProbe() {
    return System.nanoTime() - behindCodeNanos < NO_WAITING_NANOS && waitsOfOneWrite() == 1;
  }

  void metLockBehindCode() {
    behindCodeNanos = System.nanoTime();
  }

  /** So many that the slowest write of late would raise no doubt in a {@link WaitWatch}. */
  int waitsOfOneWrite() {
    return System.nanoTime() - slowUntilNanos < 0 ? waitsOfSlow : 1;
  }

  /** A write takes this long by itself. It may vary by half. */
  void allowFor(long nanos) {
    int needed = 1;
    while (WaitWatch.doubtfulNanos(dialect, needed) <= nanos * 3 / 2) {
      needed++;
    }
    if (needed >= waitsOfOneWrite()) {
      waitsOfSlow = needed;
      slowUntilNanos = System.nanoTime() + SLOWNESS_NANOS;
    }
  }

  /** As {@link Dialect#askForDeadlockNanos} was last answered. */
  long deadlockNanos() {
    return deadlockNanos;
  }

  void noteDeadlockNanos(long nanos) {
    deadlockNanos = nanos;
  }

  /** Takes the time of its longest statement. */
  void committed(long nanos) {
    hasCommittedSince = true;
    if (nanos >= WaitWatch.doubtfulNanos(dialect, 1)) {
      slowUntilNanos = System.nanoTime() + SLOWNESS_NANOS;
    }
  }
}
