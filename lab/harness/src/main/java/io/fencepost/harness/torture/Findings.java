package io.fencepost.harness.torture;

import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** What a run has done and found so far. Any thread may add to it. */
final class Findings {
  private static final int MOST_VIOLATIONS = 20;

  private final Consumer<String> out;
  private final List<String> violations = new ArrayList<>();
  private int faults;
  private int probes;

  Findings(Consumer<String> out) {
    this.out = out;
  }

  /** With the time of day, to set beside the nodes' logs. */
  synchronized void note(String event) {
    out.accept("%-12s  %s".formatted(LocalTime.now().truncatedTo(ChronoUnit.MILLIS), event));
  }

  synchronized void began(Step step) {
    faults++;
    note("now:  " + step);
  }

  /** A step that has begun found nothing to damage. */
  synchronized void missed(Step step) {
    faults--;
    note("nothing to damage, so the node only restarts and no fault is counted: " + step);
  }

  synchronized void probed(int requests) {
    probes += requests;
  }

  synchronized void violation(String what) {
    if (violations.size() < MOST_VIOLATIONS) {
      violations.add(what);
    }
  }

  synchronized Outcome outcome(long checkedUpdates, int halts) {
    return new Outcome(List.copyOf(violations), faults, checkedUpdates, probes, halts);
  }
}
