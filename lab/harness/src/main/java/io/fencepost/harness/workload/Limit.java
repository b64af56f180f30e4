package io.fencepost.harness.workload;

import java.util.Locale;

/** What a run must achieve between two of its times: see {@code workloads/FORMAT.md}. */
public record Limit(Measure measure, double bound, double fromSeconds, double untilSeconds) {
  /** What is bounded. */
  public enum Measure {
    GOODPUT,
    STATUS,
    FAILED,
    UNKNOWN,
    P99_MS,
    P99_TIMES,
    UNAVAILABLE_MS;

    /** The name in workload files and reports. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    /** Whether more is better. */
    public boolean isFloor() {
      return this == GOODPUT || this == STATUS;
    }
  }

  public boolean isMetBy(double measured) {
    return measure.isFloor() ? measured >= bound : measured <= bound;
  }
}
