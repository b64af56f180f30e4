package io.fencepost.harness.bench;

import io.fencepost.harness.check.Backlog;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.check.Rule;
import io.fencepost.harness.check.StoreContents;
import io.fencepost.harness.check.Verdict;
import io.fencepost.harness.fault.Fault;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.WriteIds;
import io.fencepost.protocol.Charter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Works out a report's figures from a recording. */
final class Figures {
  private static final double MOST_FAILED_SHARE = 0.0001;

  private final Recording recording;
  private final Map<String, Report.Stream> streamReports = new LinkedHashMap<>();
  private final List<StreamFigures> streams = new ArrayList<>();
  private final FaultFigures faults;
  private final Waits lateness = new Waits();
  private long untimedFailures;

  Figures(Recording recording, Charter charter) {
    this.recording = recording;
    this.faults = new FaultFigures(recording, charter);
    Draws draws = new Draws(recording.workload());
    for (var stream : recording.workload().traffic()) {
      streams.add(new StreamFigures(stream, recording, draws));
    }
    recording.history().forEach(this::add);
    Handoffs handoffs = new Handoffs(recording, streams);
    recording.history().forEachEntity(recording.workload().entities(), handoffs::measure);
    // The rounds of a rate search repeat the names, and the last round's streams are what is left.
    for (int i = 0; i < streams.size(); i++) {
      streamReports.put(recording.workload().traffic().get(i).name(), streams.get(i).report());
    }
  }

  Map<String, Report.Stream> streams() {
    return streamReports;
  }

  List<Report.Fault> faults() {
    return faults.report();
  }

  Report.Generator generator(double cores, double busiestThread) {
    return new Report.Generator(
        cores, busiestThread, lateness.millisAt(99), lateness.millisAt(100), untimedFailures);
  }

  /**
   * The stores must have been through the checker, which notes when each write was acknowledged.
   */
  Map<String, Report.Database> databases(StoreContents stores, List<Backlog> backlogs) {
    List<String> names = recording.workload().databaseNames();
    List<DatabaseFigures> databases = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      databases.add(new DatabaseFigures(names.get(i), recording, backlogs.get(i)));
    }
    stores.forEachApplied(write -> databases.get(write.database()).add(write));
    Map<String, Report.Database> reports = new LinkedHashMap<>();
    for (int i = 0; i < names.size(); i++) {
      reports.put(names.get(i), databases.get(i).report());
    }
    return reports;
  }

  long completed() {
    return streamReports.values().stream().mapToLong(Report.Stream::completed).sum();
  }

  /** Without faults, a system that keeps its promises by refusing work is not clean either. */
  Verdict judgeFailures(Verdict verdict) {
    long failed = streamReports.values().stream().mapToLong(Report.Stream::failed).sum();
    long all = failed + completed();
    if (!recording.workload().faults().stream().allMatch(Fault::addsNode)
        || failed <= all * MOST_FAILED_SHARE) {
      return verdict;
    }
    return verdict.and(
        Rule.TOO_MANY_FAILURES,
        "%,d of %,d operations failed, which is over 0.01%%".formatted(failed, all));
  }

  private void add(Operation operation) {
    faults.add(operation);
    if (recording.isTimed(operation)) {
      streams.get(WriteIds.stream(operation.id())).add(operation);
      if (operation.run() == 0) {
        lateness.add(operation.beganMicros() - operation.dueMicros());
      }
    } else if (operation.outcome() != Outcome.SUCCEEDED
        && Recording.isLastRun(operation)
        && !StreamFigures.isCountedApart(operation)) {
      untimedFailures++;
    }
  }
}
