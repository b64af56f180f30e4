package io.fencepost.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.fencepost.harness.check.Circumstances;
import io.fencepost.harness.check.History;
import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Call;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.check.Verdict;
import io.fencepost.harness.crew.StolenTime;
import io.fencepost.harness.fault.Fault;
import io.fencepost.harness.fault.InjectedFault;
import io.fencepost.harness.workload.Draws.Conduct;
import io.fencepost.harness.workload.TrafficStream.Op;
import io.fencepost.harness.workload.Variants;
import io.fencepost.harness.workload.Workload;
import io.fencepost.harness.workload.WriteIds;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.ShardLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times here are milliseconds from the end of the warm-up. */
class FiguresTest {
  private static final String FILE =
      """
          {"name": "w", "seed": 1, "entities": 1, "clients": 1000, "warmup": 1, "duration": 10,
           "databases": [{"name": "records"}],
           "traffic": [{"name": "s", "op": "update", "rate": 10, "keys": {"hot": 1},
                        "touches": [1, 1], "bytes": [1, 1], "lease_ms": 500}]}
          """;
  private static final Workload WORKLOAD = Workload.parse(FILE);
  private static final Charter ONE_SHARD =
      Charter.newBuilder()
          .addShards(
              ShardLayout.newBuilder()
                  .addAllReplicas(List.of("node-1", "node-2", "node-3"))
                  .setRange(HashRange.newBuilder().setUntil(KeyHash.SPACE)))
          .build();
  private static final long ZERO_MICROS = HistoryClock.nowMicros();

  private final History history = History.inMemory();
  private final List<InjectedFault> faults = new ArrayList<>();
  private Workload workload = WORKLOAD;
  private int calls;

  @Test
  void aWaitCountsFromWhenItWasDueAndTheWarmUpDoesNotCount() {
    save(begin(Conduct.NORMAL, -500, -500), -400, 900);
    save(begin(Conduct.NORMAL, 1250, 1290), 1295, 1300);

    assertThat(stream().completed()).isEqualTo(1);
    assertThat(stream().maxMs()).isCloseTo(50, withinPercentage(0.1));
    assertThat(stream().windows()).last().extracting(Report.StreamWindow::at).isEqualTo(1.2);
  }

  @Test
  void aFailureIsAnInfiniteWaitAndSpoilsARunWithoutFaults() {
    for (int due = 0; due < 99; due++) {
      save(begin(Conduct.NORMAL, due, due), due, due + 1);
    }
    begin(Conduct.NORMAL, 99, 99).recordEnded(Outcome.REFUSED, Code.BUSY, micros(99));

    assertThat(stream().p99Ms()).isEqualTo(1);
    assertThat(stream().p999Ms()).isEqualTo(Report.INFINITE_MILLIS);
    assertThat(figures().judgeFailures(new Verdict(0, 0, 0, List.of())).ok()).isFalse();
  }

  @Test
  void oneFailedWriteOfThePreloadSpoilsTheRun() {
    Verdict clean = new Verdict(0, 0, 0, List.of());
    begin(Conduct.NORMAL, -500, -500).recordEnded(Outcome.REFUSED, Code.BUSY, micros(-499));
    assertThat(figures().judgeFailures(clean).ok()).as("but not one of the warm-up").isTrue();

    long id = WriteIds.of(WriteIds.PRELOAD, 0);
    history
        .begin(new Call(id, Op.UPDATE, Conduct.NORMAL, 0, 0, micros(-900)), 0, micros(-900))
        .recordEnded(Outcome.REFUSED, Code.BUSY, micros(-899));
    assertThat(figures().judgeFailures(clean).ok()).isFalse();
  }

  @Test
  void handoffsRunFromTheCommitOrTheLeasesEndToTheNextWaitersGrant() {
    Operation abandoning = begin(Conduct.ABANDON, 0, 0);
    hold(abandoning, 10);
    abandoning.recordEnded(Outcome.ABANDONED, Code.CODE_UNSPECIFIED, micros(10));
    save(begin(Conduct.NORMAL, 20, 20), 540, 545);
    save(begin(Conduct.NORMAL, 30, 30), 547, 550);
    save(begin(Conduct.NORMAL, 2000, 2000), 2001, 2002);

    assertThat(stream().abandoned()).isEqualTo(1);
    assertThat(stream().failed()).isZero();
    assertThat(stream().expiryHandoffMaxMs()).isCloseTo(30, withinPercentage(0.1));
    assertThat(stream().handoffP99Ms()).isCloseTo(7, withinPercentage(0.1));
  }

  @Test
  void aShardIsUnavailableWhileWritesWaitAndNoneIsSaved() {
    Fault kill = new Fault(1, Fault.Kind.KILL, "leader", 1.0, false, 0, 0);
    faults.add(new InjectedFault(kill, List.of("node-1"), nanos(1000), nanos(1000), nanos(2000)));
    save(begin(Conduct.NORMAL, 990, 990), 1690, 1700);
    save(begin(Conduct.NORMAL, 9000, 9000), 9001, 9002);

    assertThat(figures().faults().get(0).unavailableMs()).isEqualTo(700);
  }

  @Test
  void aQuietTimeAfterAFailedOrVanishedWriterIsNotUnavailability() {
    inject(Fault.Kind.KILL, "node:1", 1000, 2000);
    fail(Code.NO_QUORUM, 1000, 1100);
    fail(Code.NO_QUORUM, 1300, 1400);
    save(begin(Conduct.NORMAL, 5000, 5000), 5001, 5002);
    Operation abandoning = begin(Conduct.ABANDON, 6000, 6000);
    hold(abandoning, 6001);
    abandoning.recordEnded(Outcome.ABANDONED, Code.CODE_UNSPECIFIED, micros(6001));
    save(begin(Conduct.NORMAL, 9000, 9000), 9001, 9002);

    assertThat(figures().faults().get(0).unavailableMs()).isEqualTo(400);
  }

  @Test
  void aWindowShowsTheWaitBehindUnavailabilityEvenIfItsPercentileDoesNot() {
    inject(Fault.Kind.KILL, "node:1", 1000, 2000);
    for (int i = 0; i < 200; i++) {
      save(begin(Conduct.NORMAL, 1000, 1000), 1000, 1001);
    }
    save(begin(Conduct.NORMAL, 1050, 1050), 1740, 1750);

    assertThat(figures().faults().get(0).unavailableMs()).isEqualTo(700);
    assertThat(stream().windows().get(10).p99Ms()).isCloseTo(1, withinPercentage(1));
    assertThat(stream().windows().get(10).maxMs()).isCloseTo(700, withinPercentage(0.1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PAUSE | database:records | NO_QUORUM    |  1500 |  1600 | false
          PAUSE | database:records | BACKLOG_FULL |  1500 |  1600 | true
          KILL  | node:1           | BACKLOG_FULL |  1500 |  1600 | false
          KILL  | node:1           | NO_QUORUM    |   500 |   600 | false
          KILL  | node:1           | NO_QUORUM    |  1500 |  1600 | true
          KILL  | node:1           | NO_QUORUM    |  1500 | 31500 | false
          KILL  | node:1           | BUSY         | 20000 | 20001 | false
          KILL  | node:1           | BUSY         | 61000 | 61001 | true
          SLOW  | all              | BUSY         |  1500 |  1600 | false
          KILL  | all              | NO_QUORUM    | 20000 | 50000 | true
          KILL  | all              | NO_QUORUM    | 95000 | 95001 | false
          """)
  void aFaultExcusesOnlyTheFailuresThatItCanHaveCaused(
      Fault.Kind kind, String target, Code code, int due, int ended, boolean excused) {
    inject(kind, target, 1000, 60_000);
    fail(code, due, ended);

    assertThat(figures().judgeFailures(new Verdict(0, 0, 0, List.of())).ok()).isEqualTo(excused);
  }

  @Test
  void aRestartWhileAnotherNodeIsDownExcusesFailuresUntilBothAreBack() {
    inject(Fault.Kind.KILL, "node:1", 1000, 60_000);
    inject(Fault.Kind.RESTART, "node:2", 5000, 6000);
    fail(Code.NO_QUORUM, 40_000, 50_000);

    assertThat(stream().excused()).isOne();
  }

  @Test
  void variantsTakeTurnsAndTheStartOfATurnCountsForNeither() {
    workload = WORKLOAD.withVariants(new Variants(Variants.Locking.AHEAD, 1, ""));
    for (int due : List.of(500, 3500)) {
      save(begin(Conduct.NORMAL, due, due), due, due + 1);
    }
    for (int due : List.of(1100, 1500, 2500, 4500)) {
      save(begin(Conduct.NORMAL, due, due), due, due + 2);
    }
    StolenTime duringTheSecondTurn =
        StolenTime.of(IntStream.range(0, 20).mapToObj(window -> window < 10 ? 0.0 : 3.0).toList());

    Report.Stream stream = figures().streams(duringTheSecondTurn).values().iterator().next();

    assertThat(stream.variants().values())
        .extracting(Report.Variant::completed, Report.Variant::p99Ms, Report.Variant::stolenCores)
        .containsExactly(tuple(2L, 1.0, 0.0), tuple(3L, 2.0, 3.0));
    assertThat(stream.windows().get(15).stolenCores()).isEqualTo(3);
    assertThat(new Report.Machine(1, 0, 0, 0, 0, false).with(duringTheSecondTurn).comparable())
        .isFalse();
  }

  @Test
  void theDiskThatThePeakNeedsIsNearWhatItWasMeasuredToTake() throws IOException {
    DiskNeed peak = DiskNeed.of(Workload.read(Path.of("../../workloads/peak.json")));

    assertThat(peak.replicaBytes()).isCloseTo(18e9, withinPercentage(25));
    assertThat(DiskNeed.warning("It", peak.replicaBytes(), 8L << 30)).isPresent();
    assertThat(DiskNeed.warning("It", DiskNeed.of(WORKLOAD).replicaBytes(), 1 << 20)).isEmpty();
  }

  /**
   * Ten operations a second take 10 ms until the fault at 4 s. From then on they take 5 s, but for
   * one that is refused and one whose outcome is unknown.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "until": 4, "goodput": 1                 | 20 | 1      | true
          "goodput": 0.8                           | 20 | 0.2    | false
          "from": 9, "goodput": 0.8                | 5  | 2      | true
          "until": 4, "failed": 0                  | 20 | 0      | true
          "failed": 0.01                           | 20 | 0.02   | false
          "unknown": 0.01                          | 20 | 0.01   | true
          "from": 4, "until": 9, "p99_ms": 1000    | 20 | 5000   | false
          "from": 4, "until": 9, "p99_times": 1.5  | 20 | 500    | false
          "unavailable_ms": 6000                   | 20 | 5000   | true
          "status": 0.95                           | 20 | 0      | false
          """)
  void aLimitIsJudgedInItsOwnTime(String limit, long capacity, double measured, boolean held) {
    workload = Workload.parse(FILE.replace("\"seed\"", "\"limits\": [{" + limit + "}], \"seed\""));
    inject(Fault.Kind.KILL, "all", 4000, 9000);
    for (int due = 0; due < 9800; due += 100) {
      save(begin(Conduct.NORMAL, due, due), due, due + (due < 4000 ? 10 : 5000));
    }
    fail(Code.BUSY, 9800, 9801);
    begin(Conduct.NORMAL, 9900, 9900);

    Report.Stress stress = Objects.requireNonNull(figures().stress(capacity));

    assertThat(stress.limits().get(0).measured()).isCloseTo(measured, withinPercentage(1));
    assertThat(LimitCheck.addMisses(stress, new Verdict(0, 0, 0, List.of())).ok()).isEqualTo(held);
  }

  private void inject(Fault.Kind kind, String target, int from, int until) {
    Fault fault = new Fault(from / 1000.0, kind, target, (until - from) / 1000.0, false, 50, 0);
    List<String> victims =
        target.equals("all") ? List.of("node-1", "node-2", "node-3") : List.of(target);
    faults.add(new InjectedFault(fault, victims, nanos(from), nanos(from), nanos(until)));
  }

  private void fail(Code code, int due, int ended) {
    begin(Conduct.NORMAL, due, due).recordEnded(Outcome.REFUSED, code, micros(ended));
  }

  private Operation begin(Conduct conduct, int due, int began) {
    calls++;
    Call call = new Call(WriteIds.of(0, calls), Op.UPDATE, conduct, 0, calls, micros(due));
    return history.begin(call, 0, micros(began));
  }

  private void hold(Operation operation, int granted) {
    operation.recordShown(0, 0, micros(granted));
    operation.recordToken(calls);
  }

  private void save(Operation operation, int granted, int acknowledged) {
    hold(operation, granted);
    operation.recordSent(micros(granted));
    operation.recordEnded(Outcome.SUCCEEDED, Code.CODE_UNSPECIFIED, micros(acknowledged));
  }

  private Report.Stream stream() {
    return figures().streams().values().iterator().next();
  }

  private Figures figures() {
    var circumstances =
        new Circumstances(micros(-1000), micros(12_000), List.of(), List.of(), true, 0);
    Recording recording = new Recording(workload, ZERO_MICROS, circumstances, faults);
    // As on several machines, one of which has nothing to add.
    Figures merged = new Figures(recording, ONE_SHARD);
    merged.add(new Figures(recording, ONE_SHARD).measure(history).sums());
    merged.add(new Figures(recording, ONE_SHARD).measure(History.inMemory()).sums());
    return merged;
  }

  private static long micros(int millis) {
    return ZERO_MICROS + 1000L * millis;
  }

  private static long nanos(int millis) {
    return HistoryClock.toNanoTime(micros(millis));
  }
}
