package io.fencepost.harness.workload;

import java.util.random.RandomGenerator;

/** A workload's {@code [min, max]}, both ends included. */
public record Range(double min, double max) {
  public static final Range ZERO = new Range(0, 0);

  int drawWhole(RandomGenerator random) {
    return random.nextInt((int) min, (int) max + 1);
  }

  double draw(RandomGenerator random) {
    return min + random.nextDouble() * (max - min);
  }
}
