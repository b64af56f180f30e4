package io.fencepost.harness.workload;

/**
 * One stream of a workload. Exactly one of {@code rate}, {@code writers} and {@code burst} is above
 * 0. Times are seconds from the end of the warm-up, so a stream that runs in it starts below 0.
 *
 * @param leaseMillis 0 for the client's default
 */
public record TrafficStream(
    String name,
    Op op,
    double rate,
    int writers,
    int burst,
    Keys keys,
    Range touches,
    Range bytes,
    Range events,
    Range thinkMillis,
    int leaseMillis,
    int timeoutMillis,
    double stallShare,
    double stallSeconds,
    double abandonShare,
    double unchangedShare,
    double throwShare,
    double fromSeconds,
    double untilSeconds) {

  /** What a caller does. */
  public enum Op {
    UPDATE,
    PATCH,
    READ
  }

  public boolean runsAt(double seconds) {
    return fromSeconds <= seconds && seconds < untilSeconds;
  }

  TrafficStream scaled(double factor) {
    return varied(factor, keys, fromSeconds, untilSeconds);
  }

  TrafficStream varied(double factor, Keys otherKeys, double from, double until) {
    return new TrafficStream(
        name,
        op,
        rate * factor,
        writers,
        burst,
        otherKeys,
        touches,
        bytes,
        events,
        thinkMillis,
        leaseMillis,
        timeoutMillis,
        stallShare,
        stallSeconds,
        abandonShare,
        unchangedShare,
        throwShare,
        from,
        until);
  }
}
