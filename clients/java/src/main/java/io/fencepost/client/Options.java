package io.fencepost.client;

import io.fencepost.protocol.Limits;
import io.fencepost.protocol.PartNames;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How one call behaves.
 *
 * @param timeout when the call gives up, retries included
 * @param lease how long a grant outlives its holder's last sign of life
 * @param autoRenew whether the library renews the lease for as long as the caller holds the grant
 * @param lockFirst whether {@code update} takes the lock before it runs the function. Otherwise the
 *     function may run ahead of its turn, on a {@linkplain EntityRecord#isPreview preview}
 * @param lockAfterDelivery see {@link #withLockAfterDelivery}
 * @param only see {@link #withOnly}. Null asks for all parts
 * @param actor see {@link #withActor}. It is empty for none
 */
public record Options(
    Duration timeout,
    Duration lease,
    boolean autoRenew,
    boolean lockFirst,
    List<String> lockAfterDelivery,
    @Nullable List<String> only,
    String actor) {
  private static final Duration LONGEST_TIMEOUT = Duration.ofDays(365);

  public static final Options DEFAULTS =
      new Options(
          Duration.ofSeconds(30),
          Duration.ofMillis(Limits.DEFAULT_LEASE_MILLIS),
          /* autoRenew= */ true,
          /* lockFirst= */ false);

  public Options {
    lockAfterDelivery = List.copyOf(lockAfterDelivery);
    only = only == null ? null : only.stream().sorted().distinct().toList();
    if (!actor.isEmpty() && !Texts.isUnicode(actor)) {
      throw new IllegalArgumentException("The actor must be valid Unicode.");
    }
    if (timeout.isNegative() || timeout.isZero() || timeout.compareTo(LONGEST_TIMEOUT) > 0) {
      throw new IllegalArgumentException("The timeout must be above zero and at most a year.");
    }
    if (lease.toMillis() < Limits.MIN_LEASE_MILLIS || lease.toMillis() > Limits.MAX_LEASE_MILLIS) {
      throw new IllegalArgumentException(
          "The lease must be from %d to %d ms."
              .formatted(Limits.MIN_LEASE_MILLIS, Limits.MAX_LEASE_MILLIS));
    }
  }

  public Options(Duration timeout, Duration lease, boolean autoRenew, boolean lockFirst) {
    this(timeout, lease, autoRenew, lockFirst, List.of(), null, "");
  }

  /**
   * Has {@code update} and {@code lock} get the lock only once those databases have applied all of
   * the entity's updates, so that a query under the lock sees them all. Such a caller gets no
   * preview and shares no turn. To wait for your own write, call {@link Fencepost#awaitDelivery}.
   */
  public Options withLockAfterDelivery(String... databases) {
    return new Options(timeout, lease, autoRenew, lockFirst, List.of(databases), only, actor);
  }

  /**
   * Has {@code update}, {@code lock}, {@code get} and {@code patch} fetch just those parts, so that
   * a large part costs nothing on the wire to those who do not need it. Asking the record for any
   * other part throws {@link UnknownPartException}. An update may still write any part.
   */
  public Options withOnly(String... databases) {
    return new Options(
        timeout, lease, autoRenew, lockFirst, lockAfterDelivery, List.of(databases), actor);
  }

  /**
   * Names the person for whom the call acts, in at most 256 bytes. The databases' statements get it
   * as {@code :actor}, and the nodes' access log notes it.
   */
  public Options withActor(String actor) {
    return new Options(timeout, lease, autoRenew, lockFirst, lockAfterDelivery, only, actor);
  }

  void ifOnly(Consumer<PartNames> setter) {
    if (only != null) {
      setter.accept(PartNames.newBuilder().addAllDatabases(only).build());
    }
  }

  public Options withTimeout(Duration timeout) {
    return new Options(timeout, lease, autoRenew, lockFirst, lockAfterDelivery, only, actor);
  }

  public Options withLease(Duration lease) {
    return new Options(timeout, lease, autoRenew, lockFirst, lockAfterDelivery, only, actor);
  }

  public Options withAutoRenew(boolean autoRenew) {
    return new Options(timeout, lease, autoRenew, lockFirst, lockAfterDelivery, only, actor);
  }

  /**
   * Turn it on for slow functions on busy entities, whose previews would lapse: their p99 was 114
   * to 161 ms with it, and 173 to 189 without. It is off because other updates lose by it: the
   * peak's p99 was 33 to 44 ms against 20 to 33. See journal/working-ahead.md.
   */
  public Options withLockFirst(boolean lockFirst) {
    return new Options(timeout, lease, autoRenew, lockFirst, lockAfterDelivery, only, actor);
  }
}
