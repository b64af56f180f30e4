package io.fencepost.harness.torture;

import io.fencepost.harness.Words;
import java.util.List;

/**
 * How a torture run ended.
 *
 * @param violations the first few broken promises, unexplained halts, and signs of being stuck
 * @param probes the requests sent to nodes that were cut off
 * @param halts how often the supervisor found that a process had ended by itself
 */
public record Outcome(
    List<String> violations, int faults, long checkedUpdates, int probes, int halts) {

  public boolean isClean() {
    return violations.isEmpty();
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    violations.forEach(violation -> text.append(violation).append('\n'));
    return text
        + "Verdict: %s. %s, %s, %,d updates checked, %,d requests to cut-off nodes."
            .formatted(
                isClean() ? "clean" : "NOT CLEAN",
                Words.count(faults, "fault"),
                Words.count(halts, "halt"),
                checkedUpdates,
                probes);
  }
}
