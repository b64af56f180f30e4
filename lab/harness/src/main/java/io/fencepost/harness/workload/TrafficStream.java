package io.fencepost.harness.workload;

/**
 * One stream of a workload. Exactly one of {@code rate}, {@code writers} and {@code burst} is above
 * 0. Times are seconds from the end of the warm-up, so a stream that runs in it starts below 0.
 *
 * @param only whether its updates ask for just the parts that they write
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
    boolean only,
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

  /** The same operations in a closed loop. */
  public TrafficStream byWriters(int count, double from, double until) {
    return with(0, count, 0, keys, from, until);
  }

  TrafficStream varied(double factor, Keys otherKeys, double from, double until) {
    return with(rate * factor, writers, burst, otherKeys, from, until);
  }

  private TrafficStream with(
      double otherRate,
      int otherWriters,
      int otherBurst,
      Keys otherKeys,
      double from,
      double until) {
    return new TrafficStream(
        name,
        op,
        otherRate,
        otherWriters,
        otherBurst,
        otherKeys,
        touches,
        bytes,
        events,
        only,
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
