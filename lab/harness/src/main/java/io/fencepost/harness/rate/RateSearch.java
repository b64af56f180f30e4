package io.fencepost.harness.rate;

import io.fencepost.harness.workload.SteadyTraffic;
import io.fencepost.harness.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the highest rate that a system holds for 30 s. Short probes climb and then bisect; only a
 * full hold counts, so a lucky probe costs time but never raises the result.
 */
public final class RateSearch {
  public static final double HOLD_SECONDS = 30;

  private static final double MOST_P99_MILLIS = 20;
  private static final double MOST_LAG_P99_MILLIS = 250;
  private static final double MOST_FAILED_SHARE = 0.0001;
  private static final double SETTLE_SECONDS = 1;
  private static final double PROBE_SHARE_OF_HOLD = 0.1;
  private static final double CLIMB = 1.5;
  private static final double PRECISION = 1.06;
  private static final int MOST_PROBES = 20;

  /** Each hold's share of the best probe's rate, until one is held. */
  private static final double[] HOLDS = {1, 0.9, 0.8, 0.65, 0.5, 0.3};

  /** One probe or hold. The rate sums all streams. */
  public record Step(long rate, double seconds, boolean held, RateTrial.Outcome outcome) {
    @Override
    public String toString() {
      return "%,d/s for %.1f s: p50 %s ms, p99 %s ms, lag p99 %s ms, %,d failed: %s"
          .formatted(
              rate,
              seconds,
              millis(outcome.p50Ms()),
              millis(outcome.p99Ms()),
              millis(outcome.lagP99Ms()),
              outcome.failed(),
              held ? "held" : "not held");
    }

    private static String millis(double millis) {
      return millis >= 1e9 ? "inf" : "%.1f".formatted(millis);
    }
  }

  /** The last step is the hold that shows the highest rate, unless that is 0. */
  public record Result(long highestRate, List<Step> steps) {}

  private final SteadyTraffic traffic;
  private final RateTrial trial;
  private final double holdSeconds;
  private final Consumer<Step> observer;
  private final List<Step> steps = new ArrayList<>();

  private RateSearch(
      Workload workload, double holdSeconds, RateTrial trial, Consumer<Step> observer) {
    this.holdSeconds = holdSeconds;
    this.traffic = new SteadyTraffic(workload);
    this.trial = trial;
    this.observer = observer;
  }

  /** Begins with the workload's warm-up. Any preload must be over. */
  public static Result find(Workload workload, RateTrial trial, Consumer<Step> observer)
      throws InterruptedException {
    return find(workload, HOLD_SECONDS, 0, trial, observer);
  }

  /** The first probe is at {@code firstRate}, or if that is 0, at the workload's own. */
  public static Result find(
      Workload workload,
      double holdSeconds,
      double firstRate,
      RateTrial trial,
      Consumer<Step> observer)
      throws InterruptedException {
    RateSearch search = new RateSearch(workload, holdSeconds, trial, observer);
    double probed =
        search.probe(
            firstRate > 0 ? firstRate : search.traffic.rate(),
            Math.max(SETTLE_SECONDS, workload.warmupSeconds()));
    for (double share : HOLDS) {
      Step hold = search.take(probed * share, SETTLE_SECONDS, holdSeconds);
      if (hold.held()) {
        return new Result(hold.rate(), search.steps);
      }
    }
    return new Result(0, search.steps);
  }

  private double probe(double firstRate, double warmupSeconds) throws InterruptedException {
    double held = 0;
    double missed = Double.POSITIVE_INFINITY;
    double rate = firstRate;
    while (steps.size() < MOST_PROBES) {
      boolean holds = holdsBriefly(rate, steps.isEmpty() ? warmupSeconds : SETTLE_SECONDS);
      if (holds) {
        held = rate;
        missed = rate < missed ? missed : Double.POSITIVE_INFINITY;
      } else {
        missed = rate;
      }
      if (missed > held * PRECISION) {
        rate = held == 0 ? missed / CLIMB : Math.min(held * CLIMB, Math.sqrt(held * missed));
      } else if (holds) {
        // The system may have warmed up since that miss, which must not stay a ceiling.
        rate = missed;
      } else {
        break;
      }
    }
    return held == 0 ? rate : held;
  }

  /** One hiccup fills the tail of a probe, so a miss with a sound median is probed once more. */
  private boolean holdsBriefly(double rate, double warmupSeconds) throws InterruptedException {
    double seconds = holdSeconds * PROBE_SHARE_OF_HOLD;
    Step probe = take(rate, warmupSeconds, seconds);
    return probe.held()
        || (probe.outcome().p50Ms() <= MOST_P99_MILLIS / 2
            && take(rate, SETTLE_SECONDS, seconds).held());
  }

  private Step take(double rate, double warmupSeconds, double seconds) throws InterruptedException {
    long wholeRate = Math.max(1, Math.round(rate));
    RateTrial.Outcome outcome = trial.run(traffic.at((double) wholeRate, warmupSeconds, seconds));
    boolean held =
        outcome.p99Ms() <= MOST_P99_MILLIS
            && outcome.lagP99Ms() <= MOST_LAG_P99_MILLIS
            && outcome.failed() <= (outcome.completed() + outcome.failed()) * MOST_FAILED_SHARE;
    Step step = new Step(wholeRate, seconds, held, outcome);
    steps.add(step);
    observer.accept(step);
    return step;
  }
}
