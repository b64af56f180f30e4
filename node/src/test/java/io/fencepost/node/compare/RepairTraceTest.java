package io.fencepost.node.compare;

import static io.fencepost.node.compare.Run.ENTITIES;
import static io.fencepost.node.compare.Run.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fencepost.core.base.Settings;
import io.fencepost.core.request.KeyTraces;
import io.fencepost.protocol.Decision;
import io.fencepost.protocol.KeyTrace;
import io.fencepost.protocol.ParkedChain.Reason;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.ReconcileRequest.Step;
import io.fencepost.protocol.RepairTrace;
import io.fencepost.protocol.Write;
import io.fencepost.targets.FenceRule;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A repair that goes past updates tells the database so, since the cluster may forget it. */
class RepairTraceTest {
  private static final String ENTITY = ENTITIES.get(0);
  private static final KeyTrace ANY_KEY =
      new KeyTraces(Settings.DEFAULTS.idempotencyKeyMillis()).ofAnyKey(ENTITY);

  private final Run run = new Run(1);
  private final PaperDatabase database = run.shards.database;

  @BeforeEach
  void quieten() {
    run.drain();
    update(0, false);
    run.drain();
  }

  @Test
  void aResyncTracesAnEntityThatWentBack() {
    database.rows.remove(ENTITY);
    run.sweep(/* restore= */ true);

    assertThat(traces()).extracting(RepairTrace::getAnyKey).containsExactly(ANY_KEY);
    assertThat(traces().get(0).getLostList())
        .containsExactly(
            RepairTrace.Run.newBuilder().setThrough(database.row(ENTITY).getToken()).build());
  }

  @Test
  void aRowThatIsOnlyWrittenAgainLeavesNoTrace() {
    database.rows.put(ENTITY, database.row(ENTITY).toBuilder().setValue(json(7)).build());
    run.replacesChanged = true;
    run.sweep(/* restore= */ true);

    assertThat(database.restores).isOne();
    assertThat(traces()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"KEEP_PART", "PASS_OVER"})
  void reconcilingTracesTheEntityAndWhatItPassesOver(Step step) {
    database.rows.remove(ENTITY);
    long passed = update(1, false);
    update(2, false);

    RepairTest.reconcile(run, step, ENTITY, Reason.DATABASE_BEHIND);
    run.drain();

    assertThat(traces()).extracting(RepairTrace::getAnyKey).containsExactly(ANY_KEY);
    assertThat(traces().get(0).getLostList())
        .filteredOn(RepairTrace.Run::getPassedOver)
        .extracting(RepairTrace.Run::getThrough)
        .isEqualTo(step == Step.PASS_OVER ? List.of(passed) : List.of());
  }

  @Test
  void aTraceSaysWhichUpdatesHaveTheirEventsRunAndNoPartPassesForGivenUp() {
    database.rows.remove(ENTITY);
    long plain = update(1, false);
    long withEvent = update(2, true);
    update(3, false);
    Decision.Builder decision = Decision.newBuilder().setEntity(ENTITY).setToken(update(3, false));
    run.shards.control(QueueControl.newBuilder().addDecisions(decision));
    run.pass(1_000);

    RepairTest.reconcile(run, Step.KEEP_PART, ENTITY, Reason.DATABASE_BEHIND);
    run.drain();

    assertThat(traces().get(0).getLostList())
        .filteredOn(RepairTrace.Run::getPassedOver)
        .extracting(RepairTrace.Run::getThrough, RepairTrace.Run::getPartly)
        .containsExactlyInAnyOrder(tuple(plain, false), tuple(withEvent, true));
    assertThat(database.history).noneMatch(FenceRule::givesUp);
  }

  @Test
  void theFirstUpdateBringsTheTraceOfARepairThatWritesNothing() {
    database.refusesUpdates = true;
    update(1, true);
    long foreign = run.lapsedToken(ENTITY);
    long next = update(2, false);
    database.rows.put(ENTITY, database.row(ENTITY).toBuilder().setToken(foreign).build());
    database.refusesUpdates = false;
    run.pass(5_000);

    RepairTest.reconcile(run, Step.KEEP_PART, ENTITY, Reason.DATABASE_AHEAD);
    run.drain();

    assertThat(database.history)
        .filteredOn(Write::hasRepairTrace)
        .extracting(Write::getToken)
        .containsExactly(next);
  }

  private List<RepairTrace> traces() {
    return database.history.stream()
        .filter(Write::hasRepairTrace)
        .map(Write::getRepairTrace)
        .toList();
  }

  private long update(int value, boolean hasEvent) {
    int before = run.saved.get(ENTITY).size();
    while (run.saved.get(ENTITY).size() == before) {
      run.update(ENTITY, json(value), hasEvent);
      run.pass(1_000);
    }
    return List.copyOf(run.saved.get(ENTITY)).get(before);
  }
}
