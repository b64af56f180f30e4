package io.fencepost.harness.workload;

import java.util.random.RandomGenerator;

/**
 * Draws rank r from {@code first} to {@code last} in proportion to 1/r^s, exactly and with no
 * table, by rejection-inversion (Hörmann and Derflinger, 1996). Libraries that have it start at
 * rank 1, and so cannot skip.
 */
final class Zipf {
  private final double exponent;
  private final int first;
  private final int last;
  private final double lowestArea;
  private final double highestArea;

  Zipf(double exponent, int first, int last) {
    this.exponent = exponent;
    this.first = first;
    this.last = last;
    this.lowestArea = area(first + 0.5) - weight(first);
    this.highestArea = area(last + 0.5);
  }

  int draw(RandomGenerator random) {
    if (exponent == 0) {
      return random.nextInt(first, last + 1);
    }
    while (true) {
      double drawn = lowestArea + random.nextDouble() * (highestArea - lowestArea);
      int rank = (int) Math.max(first, Math.min(last, Math.round(rankWithArea(drawn))));
      if (drawn >= area(rank + 0.5) - weight(rank)) {
        return rank;
      }
    }
  }

  /** Roughly what share of the draws a rank gets. */
  double share(int rank) {
    return rank < first || rank > last ? 0 : weight(rank) / (highestArea - lowestArea);
  }

  // Measured in units of the first rank, so that a steep curve with a long skip does not underflow.
  private double weight(double rank) {
    return Math.pow(rank / first, -exponent);
  }

  private double area(double rank) {
    double log = Math.log(rank / first);
    return first * (exponent == 1 ? log : Math.expm1((1 - exponent) * log) / (1 - exponent));
  }

  private double rankWithArea(double area) {
    double units = area / first;
    double log =
        exponent == 1 ? units : Math.log1p(Math.max(-1, (1 - exponent) * units)) / (1 - exponent);
    return first * Math.exp(log);
  }
}
