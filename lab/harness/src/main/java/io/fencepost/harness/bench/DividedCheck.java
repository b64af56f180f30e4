package io.fencepost.harness.bench;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.harness.check.Backlog;
import io.fencepost.harness.check.Checker;
import io.fencepost.harness.check.Circumstances;
import io.fencepost.harness.check.ClockMap;
import io.fencepost.harness.check.Evidence;
import io.fencepost.harness.check.Verdict;
import io.fencepost.harness.crew.Crew;
import io.fencepost.harness.crew.Question;
import io.fencepost.harness.crew.TimedFault;
import io.fencepost.harness.workload.Workload;
import io.fencepost.protocol.Charter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A run's verdict and figures, added up from what each machine finds in its share of entities. */
record DividedCheck(Verdict verdict, Figures figures, Map<String, Report.Database> databases) {

  /** Checks a share, and sums up its operations. */
  record CheckQuestion(
      Workload workload,
      long zeroMicros,
      Circumstances circumstances,
      List<TimedFault> faults,
      byte[] charter)
      implements Question<CheckAnswer> {
    @Override
    public CheckAnswer answer(Evidence evidence) {
      var injected = faults.stream().map(fault -> fault.injected(ClockMap.SAME)).toList();
      var recording = new Recording(workload, zeroMicros, circumstances, injected);
      return new CheckAnswer(
          Checker.checkShare(workload, evidence, circumstances),
          new Figures(recording, parsedCharter()).measure(evidence.history()).sums());
    }

    @Override
    public Class<CheckAnswer> answerType() {
      return CheckAnswer.class;
    }

    private Charter parsedCharter() {
      try {
        return Charter.parseFrom(charter);
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException("run the same version on every machine", e);
      }
    }
  }

  record CheckAnswer(Checker.Partial checked, Figures.Sums figures) {}

  /**
   * Comes second: the checker notes when each write was acknowledged, and only all the shares
   * together show when a database had caught up.
   */
  record LagQuestion(long zeroMicros, List<List<Lags.CatchUp>> catchUpsByDatabase)
      implements Question<LagAnswer> {
    @Override
    public LagAnswer answer(Evidence evidence) {
      List<Lags> lags = catchUpsByDatabase.stream().map(it -> new Lags(zeroMicros, it)).toList();
      evidence.stores().forEachApplied(write -> lags.get(write.database()).add(write));
      return new LagAnswer(lags.parallelStream().map(Lags::sums).toList());
    }

    @Override
    public Class<LagAnswer> answerType() {
      return LagAnswer.class;
    }
  }

  record LagAnswer(List<Lags.Sums> databases) {}

  /** The crew must have divided all the evidence. */
  static DividedCheck of(Crew crew, Recording recording, Charter charter) {
    List<CheckAnswer> answers =
        crew.ask(
            new CheckQuestion(
                recording.workload(),
                recording.zeroMicros(),
                recording.circumstances(),
                recording.faults().stream().map(TimedFault::of).toList(),
                charter.toByteArray()));
    Checker.Result checked =
        Checker.conclude(
            recording.workload(),
            answers.stream().map(CheckAnswer::checked).toList(),
            recording.circumstances());
    Figures figures = new Figures(recording, charter);
    answers.forEach(answer -> figures.add(answer.figures()));
    return new DividedCheck(
        figures.judgeFailures(checked.verdict()),
        figures,
        databases(crew, recording, checked.backlogs()));
  }

  private static Map<String, Report.Database> databases(
      Crew crew, Recording recording, List<Backlog> backlogs) {
    List<String> names = recording.workload().databaseNames();
    List<DatabaseFigures> databases =
        IntStream.range(0, names.size())
            .mapToObj(at -> new DatabaseFigures(names.get(at), recording, backlogs.get(at)))
            .toList();
    var catchUps = databases.stream().map(DatabaseFigures::catchUps).toList();
    List<LagAnswer> answers = crew.ask(new LagQuestion(recording.zeroMicros(), catchUps));
    List<Report.Database> reports =
        IntStream.range(0, names.size())
            .parallel()
            .mapToObj(
                at ->
                    databases
                        .get(at)
                        .report(answers.stream().map(it -> it.databases().get(at)).toList()))
            .toList();
    Map<String, Report.Database> byName = new LinkedHashMap<>();
    for (int i = 0; i < names.size(); i++) {
      byName.put(names.get(i), reports.get(i));
    }
    return byName;
  }
}
