package io.fencepost.harness.check;

import java.util.ArrayList;
import java.util.List;

/**
 * What the checker found.
 *
 * @param checkedUpdates acknowledged writes, each looked for in all its databases
 * @param violationCount how many there were in all
 * @param violations the first few of each rule
 */
public record Verdict(
    long checkedUpdates, long checkedOperations, long violationCount, List<Violation> violations) {

  /** A broken promise, with the few operations that show it. */
  public record Violation(Rule rule, String detail, List<String> evidence) {
    @Override
    public String toString() {
      StringBuilder text = new StringBuilder(rule.label() + ": " + detail);
      evidence.forEach(line -> text.append("\n    ").append(line));
      return text.toString();
    }
  }

  public boolean ok() {
    return violationCount == 0;
  }

  public Verdict and(Rule rule, String detail) {
    List<Violation> more = new ArrayList<>(violations);
    more.add(new Violation(rule, detail, List.of()));
    return new Verdict(checkedUpdates, checkedOperations, violationCount + 1, more);
  }

  @Override
  public String toString() {
    String checked =
        "%,d updates checked against the databases, %,d operations in all"
            .formatted(checkedUpdates, checkedOperations);
    if (ok()) {
      return "Verdict: clean. " + checked + ".";
    }
    StringBuilder text = new StringBuilder();
    violations.forEach(violation -> text.append(violation).append('\n'));
    return text + "Verdict: NOT CLEAN. Violations: %,d. %s.".formatted(violationCount, checked);
  }
}
