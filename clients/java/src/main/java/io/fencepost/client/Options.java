package io.fencepost.client;

import io.fencepost.protocol.Limits;
import java.time.Duration;

/**
 * How one call behaves.
 *
 * @param timeout when the call gives up, retries included
 * @param lease how long a grant outlives its holder's last sign of life
 * @param autoRenew whether the library renews the lease for as long as the caller holds the grant
 * @param lockFirst whether {@code update} takes the lock before it runs the function. Otherwise the
 *     function may run ahead of its turn, on a {@linkplain EntityRecord#isPreview preview}
 */
public record Options(Duration timeout, Duration lease, boolean autoRenew, boolean lockFirst) {
  private static final Duration LONGEST_TIMEOUT = Duration.ofDays(365);

  public static final Options DEFAULTS =
      new Options(
          Duration.ofSeconds(30),
          Duration.ofMillis(Limits.DEFAULT_LEASE_MILLIS),
          /* autoRenew= */ true,
          /* lockFirst= */ false);

  public Options {
    if (timeout.isNegative() || timeout.isZero() || timeout.compareTo(LONGEST_TIMEOUT) > 0) {
      throw new IllegalArgumentException("The timeout must be above zero and at most a year.");
    }
    if (lease.toMillis() < Limits.MIN_LEASE_MILLIS || lease.toMillis() > Limits.MAX_LEASE_MILLIS) {
      throw new IllegalArgumentException(
          "The lease must be from %d to %d ms."
              .formatted(Limits.MIN_LEASE_MILLIS, Limits.MAX_LEASE_MILLIS));
    }
  }

  public Options withTimeout(Duration timeout) {
    return new Options(timeout, lease, autoRenew, lockFirst);
  }

  public Options withLease(Duration lease) {
    return new Options(timeout, lease, autoRenew, lockFirst);
  }

  public Options withAutoRenew(boolean autoRenew) {
    return new Options(timeout, lease, autoRenew, lockFirst);
  }

  /**
   * Turn it on for slow functions on busy entities, whose previews would lapse: their p99 was 114
   * to 161 ms with it, and 173 to 189 without. It is off because other updates lose by it: the
   * peak's p99 was 33 to 44 ms against 20 to 33. See journal/working-ahead.md.
   */
  public Options withLockFirst(boolean lockFirst) {
    return new Options(timeout, lease, autoRenew, lockFirst);
  }
}
