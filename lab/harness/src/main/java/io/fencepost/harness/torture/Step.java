package io.fencepost.harness.torture;

import java.util.Locale;

/**
 * One fault of a plan.
 *
 * @param peer another node, for the faults that need two
 * @param seed fixes the details: how long a delay, which bits, which blocks survive
 */
record Step(
    double atSeconds, double forSeconds, Mischief mischief, String victim, String peer, long seed) {

  @Override
  public String toString() {
    String link =
        mischief == Mischief.CUT_PAIR || mischief == Mischief.CUT_PAIR_ONE_WAY ? " to " : " and ";
    return String.format(
            Locale.ROOT,
            "at %5.1f s for %4.1f s  %s %s",
            atSeconds,
            forSeconds,
            mischief.label(),
            mischief.hitsAPair() ? victim + link + peer : victim)
        .stripTrailing();
  }
}
