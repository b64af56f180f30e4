package io.fencepost.harness.bench;

import io.fencepost.harness.check.History;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.check.Rule;
import io.fencepost.harness.check.Verdict;
import io.fencepost.harness.crew.StolenTime;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Stress;
import io.fencepost.harness.workload.WriteIds;
import io.fencepost.protocol.Charter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Works out a report's figures from a recording. */
final class Figures {
  private static final double MOST_FAILED_SHARE = 0.0001;

  /** What one share of the entities adds. */
  record Sums(
      List<StreamFigures.Sums> streams,
      List<FaultFigures.Sums> faults,
      Course.Sums course,
      Waits.Packed lateness,
      long untimedFailures,
      long preloadFailures) {}

  private final Recording recording;
  private final List<StreamFigures> streams = new ArrayList<>();
  private final FaultFigures faults;
  private final Course course;
  private final Waits lateness = new Waits();
  private long untimedFailures;
  private long preloadFailures;

  /** Empty, until it is given a history or other figures' sums. */
  Figures(Recording recording, Charter charter) {
    this.recording = recording;
    this.faults = new FaultFigures(recording, charter);
    this.course = new Course(recording);
    Draws draws = new Draws(recording.workload());
    for (var stream : recording.workload().traffic()) {
      streams.add(new StreamFigures(stream, recording, draws, charter));
    }
  }

  /** The history must have all the operations of its entities. */
  Figures measure(History history) {
    history.forEach(this::add);
    history.forEachEntity(
        recording.workload().entities(), new Handoffs(recording, streams)::measure);
    return this;
  }

  Sums sums() {
    return new Sums(
        streams.stream().map(StreamFigures::sums).toList(),
        faults.sums(),
        course.sums(),
        lateness.packed(),
        untimedFailures,
        preloadFailures);
  }

  void add(Sums share) {
    for (int i = 0; i < streams.size(); i++) {
      streams.get(i).add(share.streams().get(i));
    }
    share.faults().forEach(faults::add);
    course.add(share.course());
    lateness.add(share.lateness());
    untimedFailures += share.untimedFailures();
    preloadFailures += share.preloadFailures();
  }

  Map<String, Report.Stream> streams() {
    return streams(StolenTime.NONE);
  }

  Map<String, Report.Stream> streams(StolenTime stolen) {
    Map<String, Report.Stream> reports = new LinkedHashMap<>();
    // The rounds of a rate search repeat the names, and the last round's streams are what is left.
    for (int i = 0; i < streams.size(); i++) {
      reports.put(recording.workload().traffic().get(i).name(), streams.get(i).report(stolen));
    }
    return reports;
  }

  List<Report.Fault> faults() {
    return faults.report();
  }

  /** Null for a workload that neither measures its capacity nor has limits. */
  Report.@Nullable Stress stress(@Nullable Long capacity) {
    return isStressed() ? new LimitCheck(recording, course, faults(), capacity).report() : null;
  }

  private boolean isStressed() {
    Stress stress = recording.workload().stress();
    return stress.inCapacities() || !stress.limits().isEmpty();
  }

  Report.Generator generator(double cores, double busiestThread) {
    return new Report.Generator(
        cores, busiestThread, lateness.millisAt(99), lateness.millisAt(100), untimedFailures);
  }

  long completed() {
    return streams().values().stream().mapToLong(Report.Stream::completed).sum();
  }

  /** A system that keeps its promises by refusing work is not clean either. */
  Verdict judgeFailures(Verdict verdict) {
    if (preloadFailures > 0) {
      return verdict.and(
          Rule.TOO_MANY_FAILURES,
          "%,d writes of the preload failed, and were tried again".formatted(preloadFailures));
    }
    long failed = streams().values().stream().mapToLong(Report.Stream::failed).sum();
    long unexcused = failed - streams().values().stream().mapToLong(Report.Stream::excused).sum();
    long all = failed + completed();
    if (unexcused <= all * MOST_FAILED_SHARE) {
      return verdict;
    }
    return verdict.and(
        Rule.TOO_MANY_FAILURES,
        "%,d of %,d operations failed with no fault to excuse it, which is over 0.01%%"
            .formatted(unexcused, all));
  }

  private void add(Operation operation) {
    faults.add(operation);
    if (recording.isTimed(operation)) {
      streams.get(WriteIds.stream(operation.id())).add(operation);
      if (isStressed()
          && Recording.isLastRun(operation)
          && !StreamFigures.isCountedApart(operation)) {
        course.add(operation);
      }
      if (operation.run() == 0) {
        lateness.add(operation.beganMicros() - operation.dueMicros());
      }
    } else if (operation.outcome() != Outcome.SUCCEEDED
        && Recording.isLastRun(operation)
        && !StreamFigures.isCountedApart(operation)) {
      untimedFailures++;
      preloadFailures += WriteIds.stream(operation.id()) == WriteIds.PRELOAD ? 1 : 0;
    }
  }
}
