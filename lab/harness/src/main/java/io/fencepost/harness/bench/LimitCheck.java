package io.fencepost.harness.bench;

import io.fencepost.harness.check.Rule;
import io.fencepost.harness.check.Verdict;
import io.fencepost.harness.workload.Limit;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds a run against its workload's limits.
 *
 * @param capacity in operations a second, if the run measured it
 */
record LimitCheck(
    Recording recording, Course course, List<Report.Fault> faults, @Nullable Long capacity) {

  Report.Stress report() {
    return new Report.Stress(
        capacity,
        course.spans(0, (int) Math.ceil(recording.workload().durationSeconds())),
        recording.workload().stress().limits().stream().map(this::judge).toList());
  }

  static Verdict addMisses(Report.Stress stress, Verdict verdict) {
    Verdict all = verdict;
    for (Report.Limit limit : stress.limits()) {
      if (!limit.held()) {
        all = all.and(Rule.LIMIT_MISSED, limit.toString());
      }
    }
    return all;
  }

  private Report.Limit judge(Limit limit) {
    double measured = measure(limit, (int) limit.fromSeconds(), (int) limit.untilSeconds());
    return new Report.Limit(
        limit.measure().label(),
        limit.fromSeconds(),
        limit.untilSeconds(),
        limit.bound(),
        measured,
        limit.isMetBy(measured));
  }

  private double measure(Limit limit, int from, int until) {
    Report.Span whole = course.between(from, until);
    List<Report.Span> spans = course.spans(from, until);
    return switch (limit.measure()) {
      case GOODPUT -> spans.stream().mapToDouble(this::goodput).min().orElseThrow();
      case STATUS -> secondsWithStatus(from, until) / (double) (until - from);
      case FAILED -> whole.failed() / (double) Math.max(1, whole.offered());
      case UNKNOWN -> whole.unknown() / (double) Math.max(1, whole.offered());
      case P99_MS -> spans.stream().mapToDouble(LimitCheck::p99Millis).max().orElseThrow();
      case P99_TIMES -> p99Millis(whole) / usualP99Millis();
      case UNAVAILABLE_MS ->
          faults.stream()
              .filter(fault -> from <= fault.at() && fault.at() < until)
              .mapToLong(Report.Fault::unavailableMs)
              .max()
              .orElse(0);
    };
  }

  private double goodput(Report.Span span) {
    long possible =
        capacity == null
            ? span.offered()
            : Math.min(span.offered(), capacity * (span.until() - span.from()));
    return possible == 0 ? 1 : span.answered() / (double) possible;
  }

  private long secondsWithStatus(int from, int until) {
    return recording.circumstances().samples().stream()
        .map(sample -> Math.floorDiv(sample.askedMicros() - recording.zeroMicros(), 1_000_000))
        .filter(second -> from <= second && second < until)
        .distinct()
        .count();
  }

  /** Before the first fault. A run that was failing even then has no usual wait, and misses. */
  private double usualP99Millis() {
    double firstFault = faults.stream().mapToDouble(Report.Fault::at).min().orElse(0);
    double millis = p99Millis(course.between(0, (int) firstFault));
    return millis > 0 && millis < Report.INFINITE_MILLIS ? millis : 1 / Report.INFINITE_MILLIS;
  }

  private static double p99Millis(Report.Span span) {
    return Objects.requireNonNullElse(span.p99Ms(), 0.0);
  }
}
