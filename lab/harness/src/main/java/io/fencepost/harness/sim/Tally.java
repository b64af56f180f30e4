package io.fencepost.harness.sim;

import java.util.HashMap;
import java.util.Map;

/** How often each sighting was made, and in how many runs. */
public final class Tally {
  private final Map<Enum<?>, Long> times = new HashMap<>();
  private final Map<Enum<?>, Long> runs = new HashMap<>();

  public long times(Enum<?> sighting) {
    return times.getOrDefault(sighting, 0L);
  }

  public long runs(Enum<?> sighting) {
    return runs.getOrDefault(sighting, 0L);
  }

  void add(Enum<?> sighting) {
    times.merge(sighting, 1L, Long::sum);
    runs.put(sighting, 1L);
  }

  void addAll(Tally other) {
    other.times.forEach((sighting, count) -> times.merge(sighting, count, Long::sum));
    other.runs.forEach((sighting, count) -> runs.merge(sighting, count, Long::sum));
  }
}
