package io.fencepost.harness.sim;

/** How often each {@link Sighting} was made, and in how many runs. */
public final class Tally {
  private final long[] times = new long[Sighting.values().length];
  private final long[] runs = new long[times.length];

  public long times(Sighting sighting) {
    return times[sighting.ordinal()];
  }

  public long runs(Sighting sighting) {
    return runs[sighting.ordinal()];
  }

  void add(Sighting sighting) {
    times[sighting.ordinal()]++;
    runs[sighting.ordinal()] = 1;
  }

  void addAll(Tally other) {
    for (int i = 0; i < times.length; i++) {
      times[i] += other.times[i];
      runs[i] += other.runs[i];
    }
  }
}
