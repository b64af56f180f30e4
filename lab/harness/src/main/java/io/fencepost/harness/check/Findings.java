package io.fencepost.harness.check;

import io.fencepost.harness.check.Verdict.Violation;
import io.fencepost.harness.workload.Draws;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Counts the violations that any thread finds, and keeps the first few of each rule. */
public final class Findings {
  private static final int KEPT_FOR_EACH_RULE = 3;

  private final long[] counts = new long[Rule.values().length];
  private final List<Violation> kept = new ArrayList<>();
  private long unlisted;

  public void add(Rule rule, int entity, String detail, Object... evidence) {
    add(rule, Draws.key(entity) + ": " + detail, evidence);
  }

  synchronized void add(Rule rule, String detail, Object... evidence) {
    if (counts[rule.ordinal()]++ < KEPT_FOR_EACH_RULE) {
      kept.add(new Violation(rule, detail, Arrays.stream(evidence).map(Object::toString).toList()));
    }
  }

  /** Takes over what was found in one share of the entities. */
  synchronized void addAll(Verdict share) {
    for (Violation violation : share.violations()) {
      add(violation.rule(), violation.detail(), violation.evidence().toArray());
    }
    unlisted += share.violationCount() - share.violations().size();
  }

  public synchronized Verdict verdict(long checkedUpdates, long checkedOperations) {
    return new Verdict(
        checkedUpdates,
        checkedOperations,
        Arrays.stream(counts).sum() + unlisted,
        kept.stream().sorted(Comparator.comparing(Violation::rule)).toList());
  }
}
