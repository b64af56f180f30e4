package io.fencepost.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.fencepost.harness.check.Circumstances;
import io.fencepost.harness.check.History;
import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Call;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.check.Verdict;
import io.fencepost.harness.fault.Fault;
import io.fencepost.harness.fault.InjectedFault;
import io.fencepost.harness.workload.Draws.Conduct;
import io.fencepost.harness.workload.TrafficStream.Op;
import io.fencepost.harness.workload.Workload;
import io.fencepost.harness.workload.WriteIds;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.ShardLayout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Times here are milliseconds from the end of the warm-up. */
class FiguresTest {
  private static final Workload WORKLOAD =
      Workload.parse(
          """
          {"name": "w", "seed": 1, "entities": 1, "clients": 1000, "warmup": 1, "duration": 10,
           "databases": [{"name": "records"}],
           "traffic": [{"name": "s", "op": "update", "rate": 10, "keys": {"hot": 1},
                        "touches": [1, 1], "bytes": [1, 1], "lease_ms": 500}]}
          """);
  private static final Charter ONE_SHARD =
      Charter.newBuilder()
          .addShards(
              ShardLayout.newBuilder().setRange(HashRange.newBuilder().setUntil(KeyHash.SPACE)))
          .build();
  private static final long ZERO_MICROS = HistoryClock.nowMicros();

  private final History history = History.inMemory();
  private final List<InjectedFault> faults = new ArrayList<>();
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
    Recording recording = new Recording(WORKLOAD, ZERO_MICROS, circumstances, faults);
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
