package io.fencepost.harness.bench;

import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What became of all the streams' timed operations together, second by second. For one thread. */
final class Course {
  /** What one share of the entities adds. */
  record Sums(List<Waits.Packed> waits, Map<Integer, Long> answered, Map<Integer, Long> unknown) {}

  private final Recording recording;

  // The answers count by when they came, and the others by when the operation was due.
  private final List<Waits> waits = new ArrayList<>();
  private final TreeMap<Integer, Long> answered = new TreeMap<>();
  private final TreeMap<Integer, Long> unknown = new TreeMap<>();

  Course(Recording recording) {
    this.recording = recording;
  }

  void add(Operation operation) {
    int due = second(operation.dueMicros());
    StreamFigures.addWait(operation, Waits.window(waits, due));
    if (operation.outcome() == Outcome.SUCCEEDED) {
      answered.merge(second(operation.endedMicros()), 1L, Long::sum);
    } else if (operation.outcome() == Outcome.UNKNOWN) {
      unknown.merge(due, 1L, Long::sum);
    }
  }

  Sums sums() {
    return new Sums(waits.stream().map(Waits::packed).toList(), answered, unknown);
  }

  void add(Sums share) {
    Waits.addWindows(waits, share.waits());
    share.answered().forEach((second, count) -> answered.merge(second, count, Long::sum));
    share.unknown().forEach((second, count) -> unknown.merge(second, count, Long::sum));
  }

  Report.Span between(int from, int until) {
    Waits all = new Waits();
    for (int second = from; second < Math.min(until, waits.size()); second++) {
      all.add(waits.get(second).packed());
    }
    return new Report.Span(
        from,
        until,
        all.finite() + all.infinite(),
        sum(answered.subMap(from, until)),
        all.infinite(),
        sum(unknown.subMap(from, until)),
        all.millisAt(99));
  }

  /** Spans of about four seconds, which is long enough for a change of leader to even out. */
  List<Report.Span> spans(int from, int until) {
    int count = Math.max(1, (until - from) / 4);
    List<Report.Span> spans = new ArrayList<>();
    for (int span = 0; span < count; span++) {
      int length = until - from;
      spans.add(between(from + span * length / count, from + (span + 1) * length / count));
    }
    return spans;
  }

  private int second(long micros) {
    return (int) ((micros - recording.zeroMicros()) / 1_000_000);
  }

  private static long sum(Map<Integer, Long> counts) {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }
}
