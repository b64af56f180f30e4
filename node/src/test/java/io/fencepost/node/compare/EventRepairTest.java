package io.fencepost.node.compare;

import static io.fencepost.node.compare.PaperShards.DATABASE;
import static io.fencepost.node.compare.RepairTest.ask;
import static io.fencepost.node.compare.RepairTest.isListed;
import static io.fencepost.node.compare.RepairTest.losses;
import static io.fencepost.node.compare.RepairTest.reconcile;
import static io.fencepost.node.compare.Run.ENTITIES;
import static io.fencepost.node.compare.Run.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.ParkedChain.Reason;
import io.fencepost.protocol.ReconcileRequest;
import io.fencepost.protocol.ReconcileRequest.Step;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** No later state stands for an event, so no repair goes past one without running or listing it. */
class EventRepairTest {
  private static final String ENTITY = ENTITIES.get(0);

  static IntStream seeds() {
    return ComparerTest.seeds();
  }

  @Test
  void anUpdateWhoseValueADecisionDeliversIsNotListedAndOneWhoseEventsRunIsMarked() {
    Run run = quiet(1);
    run.shards.database.rejects = write -> write.getValue().equals(json(1));
    long wrong = update(run, json(1), false);
    long order = update(run, json(1), true);
    update(run, json(9), false);

    decide(run, json(9).concat(ByteString.copyFromUtf8(" ")), Reason.REJECTED);
    reconcile(run, Step.FINISH, ENTITY, Reason.REJECTED);
    run.drain();

    assertThat(losses(run))
        .extracting(Loss::getThrough, Loss::getUpdates, Loss::getPartly)
        .containsExactlyInAnyOrder(tuple(wrong, 1L, false), tuple(order, 1L, true));
  }

  @Test
  void aRejectedPartIsSettledWithItsEventsIntact() {
    Run run = quiet(1);
    PaperDatabase database = run.shards.database;
    database.rejects = write -> write.getValue().equals(json(1));
    long wrong = update(run, json(1), false);
    long order = update(run, json(1), true);
    update(run, json(2), false);
    assertThat(reconcile(run, Step.LOOK, ENTITY, Reason.REJECTED).getReason())
        .isEqualTo(Reason.REJECTED);

    assertThat(decide(run, json(9), Reason.REJECTED)).isTrue();
    reconcile(run, Step.FINISH, ENTITY, Reason.REJECTED);
    run.drain();

    assertOnlyTheDecisionWasWritten(database);
    assertThat(eventsOf(ENTITY, database.history)).containsExactly(order);
    assertThat(isListed(ENTITY, wrong, losses(run))).isTrue();
  }

  @Test
  void anEventThatIsItselfRejectedIsNotCalledSettled() {
    Run run = quiet(1);
    run.shards.database.rejects = write -> write.getEventsCount() > 0;
    update(run, null, true);

    assertThat(reconcile(run, Step.PASS_OVER, ENTITY, Reason.REJECTED).getStanding())
        .isEqualTo(Standing.LEFT);
    assertThat(losses(run)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void rivalResyncsRunEveryQueuedEventOnceAndListThoseThatTheDatabaseLost(int seed) {
    Run run = new Run(seed);
    run.withEvents = true;
    PaperDatabase database = run.shards.database;
    Map<String, HeldRow> backup = seed % 2 == 0 ? Map.copyOf(database.rows) : Map.of();
    run.pass(1_000);
    List<Write> undone = List.copyOf(database.history);
    database.history.clear();
    database.rows.clear();
    database.rows.putAll(backup);
    run.pass(seed % 4 < 2 ? 100 : 4_000);

    Sweep rival = new Sweep(run, /* restore= */ true);
    Sweep own = new Sweep(run, /* restore= */ true);
    run.until(own::isDone);
    run.until(rival::isDone);
    run.busy = false;
    run.pass(3_000);
    run.shards.retryParked();
    run.pass(5_000);
    assertEachEventFoundItsOwnPart(run, backup);
    assertThat(Sets.union(own.left, rival.left)).as("Entities that were left").isEmpty();
    run.drain();

    List<Loss> losses = losses(run);
    for (String entity : ENTITIES) {
      List<Long> arrived = eventsOf(entity, database.history);
      List<Long> missing = new ArrayList<>(run.savedEvents.get(entity));
      missing.removeAll(arrived);
      assertThat(arrived).isSorted().doesNotHaveDuplicates();
      assertThat(missing).as("Events that were dropped").isSubsetOf(eventsOf(entity, undone));
      assertThat(missing).allMatch(it -> isListed(entity, it, losses));
      assertThat(database.row(entity).getValue()).isEqualTo(run.partOf(entity));
    }
    assertThat(losses).extracting(Loss::getCause).containsOnly(Loss.Cause.WENT_BACK);
    assertThat(run.sweep(/* restore= */ false)).containsOnly(Standing.IN_STEP);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void passingOverStopsAtAPartWhoseUpdateHasEvents(int seed) {
    Run run = quiet(seed);
    PaperDatabase database = run.shards.database;
    database.rows.remove(ENTITY);
    long passed = update(run, json(1), false);
    long alone = update(run, null, true);
    long withPart = update(run, json(2), true);
    long last = update(run, json(3), false);

    reconcile(run, Step.PASS_OVER, ENTITY, Reason.DATABASE_BEHIND);
    run.drain();

    assertThat(database.history)
        .filteredOn(it -> it.getKind() == Write.Kind.UPDATE && !it.getDecision())
        .extracting(Write::getToken)
        .containsExactly(withPart, last);
    assertThat(database.history)
        .as("The part that was passed over is not written in any manner")
        .filteredOn(it -> it.getKind() != Write.Kind.TOKEN_ONLY)
        .extracting(Write::getKind, Write::getValue)
        .containsExactly(
            tuple(Write.Kind.UPDATE, json(2)),
            tuple(Write.Kind.UPDATE, json(2)),
            tuple(Write.Kind.UPDATE, json(3)));
    assertThat(eventsOf(ENTITY, database.history)).containsExactly(alone, withPart);
    assertPassedOver(run, 1, passed, 0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aDecisionRunsTheEventsAboveTheDatabasesTokenAndListsThoseBelow(int seed) {
    Run run = quiet(seed);
    PaperDatabase database = run.shards.database;
    database.refusesUpdates = true;
    update(run, null, true);
    long foreign = run.lapsedToken(ENTITY);
    long withPart = update(run, json(2), true);
    long alone = update(run, null, true);
    database.rows.put(ENTITY, database.row(ENTITY).toBuilder().setToken(foreign).build());
    database.refusesUpdates = false;

    decide(run, json(9));
    reconcile(run, Step.FINISH, ENTITY, Reason.DATABASE_AHEAD);
    reconcile(run, Step.FINISH, ENTITY, Reason.DATABASE_AHEAD);
    run.drain();

    assertOnlyTheDecisionWasWritten(database);
    assertThat(eventsOf(ENTITY, database.history))
        .as("Events before a decision")
        .containsExactly(withPart, alone);
    assertPassedOver(run, 2, withPart, 1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aBridgeBeginsWithTheOldestUpdateThoughItHasOnlyEvents(int seed) {
    Run run = quiet(seed);
    PaperDatabase database = run.shards.database;
    database.rows.put(
        ENTITY, database.row(ENTITY).toBuilder().setToken(run.lapsedToken(ENTITY)).build());
    List<Long> queued = List.of(update(run, null, true), update(run, json(2), true));

    reconcile(run, Step.BRIDGE, ENTITY, Reason.DATABASE_AHEAD);
    run.drain();

    assertThat(eventsOf(ENTITY, database.history)).isEqualTo(queued);
    assertThat(losses(run)).isEmpty();
  }

  @Test
  void eventsThatDoNotFitOneBatchFollowTheDecisionsState() {
    Run run = quiet(1);
    PaperDatabase database = run.shards.database;
    List<Long> queued = parkLargeEvents(run, n -> n == 0);

    decide(run, json(9));
    reconcile(run, Step.FINISH, ENTITY, Reason.DATABASE_AHEAD);
    run.drain();

    assertOnlyTheDecisionWasWritten(database);
    assertThat(eventsOf(ENTITY, database.history)).isEqualTo(queued);
    assertThat(database.row(ENTITY).getValue()).isEqualTo(json(9));
    assertPassedOver(run, 1, queued.get(0), 0);
  }

  @Test
  void noPartThatADecisionPassesOverFollowsIt() {
    Run run = quiet(1);
    List<Long> queued = parkLargeEvents(run, n -> n % 2 == 0);

    assertThat(decide(run, json(9))).isTrue();
    reconcile(run, Step.FINISH, ENTITY, Reason.DATABASE_AHEAD);
    run.drain();

    assertOnlyTheDecisionWasWritten(run.shards.database);
    assertThat(eventsOf(ENTITY, run.shards.database.history)).isEqualTo(queued);
    List<Loss> losses = losses(run);
    assertThat(queued)
        .map(it -> isListed(ENTITY, it, losses))
        .containsExactly(true, false, true, false, true);
    assertThat(losses)
        .extracting(Loss::getCause, Loss::getUpdates, Loss::getEvents)
        .hasSize(3)
        .containsOnly(tuple(Loss.Cause.PASSED_OVER, 1L, 0L));
  }

  @Test
  void keepingThePartBesideLargeEventsLosesNothing() {
    Run run = quiet(1);
    PaperDatabase database = run.shards.database;
    List<Long> queued = parkLargeEvents(run, n -> n % 2 == 0);

    reconcile(run, Step.KEEP_PART, ENTITY, Reason.DATABASE_AHEAD);
    run.drain();

    assertThat(eventsOf(ENTITY, database.history)).isEqualTo(queued);
    assertThat(queued)
        .flatMap(database.foundByEvents::get)
        .containsExactly(json(0), json(0), json(2), json(2), json(4));
    assertThat(database.row(ENTITY).getValue()).isEqualTo(json(4));
    assertThat(losses(run)).isEmpty();
  }

  @Test
  void anEventThatArrivesBetweenPartsThatArePassedOverIsNotListed() {
    Run run = quiet(1);
    PaperDatabase database = run.shards.database;
    database.rows.put(
        ENTITY, database.row(ENTITY).toBuilder().setToken(run.lapsedToken(ENTITY)).build());
    List<Long> queued =
        List.of(update(run, json(1), false), update(run, null, true), update(run, json(2), false));

    decide(run, json(9));
    reconcile(run, Step.FINISH, ENTITY, Reason.DATABASE_AHEAD);

    List<Loss> losses = losses(run);
    assertThat(queued).map(it -> isListed(ENTITY, it, losses)).containsExactly(true, false, true);
  }

  @ParameterizedTest
  @CsvSource({"0, UNADOPTED_ROW", "1125899906842624, DATABASE_AHEAD"})
  void keepingAPartThatNoUpdateEverWroteDeletesNoRow(long token, Reason reason) {
    Run run = quiet(1);
    HeldRow row =
        HeldRow.newBuilder().setEntity("charged").setToken(token).setValue(json(7)).build();
    run.shards.database.rows.put("charged", row);
    run.update("charged", null, true);
    run.pass(3_000);

    assertThat(reconcile(run, Step.KEEP_PART, "charged", reason).getStanding())
        .isEqualTo(Standing.LEFT);
    assertThat(run.shards.database.row("charged")).isEqualTo(row);
  }

  /** A department's {@code delete} may take the rows of all earlier events with it. */
  @Test
  void aResyncWritesNoDeletionForAnEntityThatHasHadOnlyEvents() {
    Run run = quiet(1);
    PaperDatabase database = run.shards.database;
    run.update("charged", null, true);
    run.drain();
    database.rows.remove("charged");
    database.history.clear();
    run.pass(1_000);
    database.refusesUpdates = true;

    run.sweep(/* restore= */ true);

    assertThat(database.history)
        .extracting(Write::getKind, Write::getEventsCount)
        .containsExactly(tuple(Write.Kind.TOKEN_ONLY, 0));
    assertThat(losses(run)).extracting(Loss::getEntity).containsExactly("charged");
  }

  @Test
  void theEventsOfAQueuedDeletionFindThePartThatTheDatabaseHasLost() {
    Run run = quiet(1);
    PaperDatabase database = run.shards.database;
    update(run, json(1), false);
    Map<String, HeldRow> backup = Map.copyOf(database.rows);
    update(run, json(2), false);
    database.history.clear();
    database.rows.putAll(backup);
    long deletion = update(run, ByteString.EMPTY, true);

    run.sweep(/* restore= */ true);
    run.shards.retryParked();
    run.drain();

    assertThat(eventsOf(ENTITY, database.history)).containsExactly(deletion);
    assertEachEventFoundItsOwnPart(run, backup);
    assertThat(database.row(ENTITY).getValue()).isEmpty();
  }

  private static Run quiet(int seed) {
    Run run = new Run(seed);
    run.drain();
    run.shards.database.history.clear();
    return run;
  }

  private static long update(Run run, @Nullable ByteString value, boolean hasEvent) {
    int before = run.saved.get(ENTITY).size();
    while (run.saved.get(ENTITY).size() == before) {
      run.update(ENTITY, value, hasEvent);
      run.pass(1_000);
    }
    return List.copyOf(run.saved.get(ENTITY)).get(before);
  }

  private static boolean decide(Run run, ByteString value) {
    return decide(run, value, Reason.DATABASE_AHEAD);
  }

  /** Returns whether the decision could be committed. */
  private static boolean decide(Run run, ByteString value, Reason reason) {
    List<Response> answers = new ArrayList<>();
    run.shards.send(
        Run.request(ENTITY).setLock(Lock.newBuilder().setLeaseMs(60_000)), answers::add);
    run.until(() -> !answers.isEmpty());
    long token = answers.get(0).getGranted().getToken();
    ReconcileRequest prepare =
        ReconcileRequest.newBuilder()
            .setDatabase(DATABASE)
            .setStep(Step.PREPARE)
            .addEntities(RepairTest.asShown(run, ENTITY).setToken(token))
            .addReasons(reason)
            .build();
    if (!ask(run, KeyHash.of(ENTITY), it -> it.reconcile(prepare)).getEntities(0).getPrepared()) {
      return false;
    }
    run.commit(ENTITY, token, value, false);
    run.until(() -> run.saved.containsEntry(ENTITY, token));
    return true;
  }

  private static void assertOnlyTheDecisionWasWritten(PaperDatabase database) {
    assertThat(database.history)
        .filteredOn(it -> it.getKind() != Write.Kind.TOKEN_ONLY)
        .extracting(Write::getValue, Write::getDecision)
        .hasSizeBetween(1, 2)
        .containsOnly(tuple(json(9), true));
    assertThat(database.foundByEvents.values())
        .as("Events before a decision")
        .containsOnly(json(9));
  }

  private static void assertEachEventFoundItsOwnPart(Run run, Map<String, HeldRow> backup) {
    Map<String, ByteString> rows = new HashMap<>(Maps.transformValues(backup, HeldRow::getValue));
    for (Write write : run.shards.database.history) {
      String entity = write.getEntity();
      boolean hasPart = write.getKind() != Write.Kind.TOKEN_ONLY;
      boolean deletes = hasPart && write.getValue().isEmpty();
      ByteString found =
          hasPart && !deletes ? write.getValue() : rows.getOrDefault(entity, ByteString.EMPTY);
      for (long event : eventsOf(entity, List.of(write))) {
        assertThat(found)
            .as("The row that an event found")
            .isEqualTo((deletes ? run.partsBefore : run.parts).get(entity, event));
      }
      if (hasPart) {
        rows.put(entity, write.getValue());
      }
    }
  }

  /** Five updates with events, of which only two fit one batch, find the database ahead. */
  private static List<Long> parkLargeEvents(Run run, IntPredicate hasPart) {
    run.eventPadding = 600_000;
    PaperDatabase database = run.shards.database;
    database.rows.put(
        ENTITY, database.row(ENTITY).toBuilder().setToken(run.lapsedToken(ENTITY)).build());
    return IntStream.range(0, 5)
        .mapToObj(n -> update(run, hasPart.test(n) ? json(n) : null, true))
        .toList();
  }

  private static void assertPassedOver(Run run, long updates, long through, long events) {
    assertThat(losses(run))
        .filteredOn(it -> it.getCause() == Loss.Cause.PASSED_OVER)
        .extracting(Loss::getUpdates, Loss::getThrough, Loss::getEvents)
        .containsExactly(tuple(updates, through, events));
  }

  private static List<Long> eventsOf(String entity, List<Write> history) {
    return history.stream()
        .filter(write -> write.getEntity().equals(entity))
        .flatMap(write -> write.getEventsList().stream())
        .map(event -> Long.valueOf(event.getValue().toStringUtf8().strip()))
        .toList();
  }
}
