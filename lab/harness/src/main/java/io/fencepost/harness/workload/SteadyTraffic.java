package io.fencepost.harness.workload;

/** A workload whose streams all run throughout at a rate, and so can be run at any other rate. */
public record SteadyTraffic(Workload workload) {
  /** So that the streams of all the steps of a search can be told apart in one history. */
  private static final int MOST_STREAMS = 8;

  private static final int BISECTIONS = 40;

  public SteadyTraffic {
    check(workload);
  }

  /** Throws {@link IllegalArgumentException} unless the workload is steady. */
  public static void check(Workload workload) {
    if (workload.stress().inCapacities() || !workload.stress().limits().isEmpty()) {
      throw new IllegalArgumentException("A highest rate needs no rate_unit and no limits");
    }
    if (!workload.faults().isEmpty()
        || workload.traffic().size() > MOST_STREAMS
        || !workload.traffic().stream().allMatch(stream -> isSteady(stream, workload))) {
      throw new IllegalArgumentException(
          "A highest rate needs a workload without faults, whose streams, at most %d, all have a \"rate\" from start to end"
              .formatted(MOST_STREAMS));
    }
  }

  /** Of all streams together. */
  public double rate() {
    return workload.traffic().stream().mapToDouble(TrafficStream::rate).sum();
  }

  /** The same mix at another rate, no stream's busiest entity being busier than in the file. */
  public Workload at(double rate, double warmupSeconds, double seconds) {
    double factor = rate / rate();
    return workload.withTraffic(
        warmupSeconds,
        seconds,
        workload.traffic().stream()
            .map(it -> it.varied(factor, flattened(it.keys(), factor), -warmupSeconds, seconds))
            .toList());
  }

  private Keys flattened(Keys keys, double factor) {
    if (factor <= 1) {
      return keys;
    }
    double wanted = busiestShare(keys, keys.zipf()) / factor;
    double flatEnough = 0;
    double tooSteep = keys.zipf();
    for (int i = 0; i < BISECTIONS; i++) {
      double middle = (flatEnough + tooSteep) / 2;
      if (busiestShare(keys, middle) > wanted) {
        tooSteep = middle;
      } else {
        flatEnough = middle;
      }
    }
    return new Keys(flatEnough, keys.hot(), keys.skip(), keys.shiftEverySeconds());
  }

  private double busiestShare(Keys keys, double exponent) {
    return new Zipf(exponent, keys.firstRank(), keys.lastRank(workload.entities()))
        .share(keys.firstRank());
  }

  private static boolean isSteady(TrafficStream stream, Workload workload) {
    return stream.rate() > 0
        && stream.fromSeconds() <= 0
        && stream.untilSeconds() >= workload.durationSeconds();
  }
}
