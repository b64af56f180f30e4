package io.fencepost.core.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Settings;
import io.fencepost.core.request.KeyTraces;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.HeldRow.Since;
import io.fencepost.protocol.KeyTrace;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Resumption;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a resync writes for an entity whose database once confirmed the token 5, and now has 4. */
class ResyncPlanTest {
  private static final ByteString HELD = ByteString.copyFromUtf8("1");
  private static final ByteString CONFIRMED = ByteString.copyFromUtf8("2");
  private static final ByteString QUEUED = ByteString.copyFromUtf8("3");

  private final HeldRow.Builder row =
      HeldRow.newBuilder().setEntity("a").setToken(4).setValue(HELD);
  private final CompareRequest.Builder word = CompareRequest.newBuilder();
  private final Database.Builder database = Database.newBuilder();
  private Expected expected = expecting(5, 5, CONFIRMED);
  private NextUpdate next = NextUpdate.NONE;

  @Test
  void aLostEventDoesNotHaveThePartWrittenAgain() {
    expected = expecting(5, 4, HELD);

    assertWritesOnly(Write.Kind.TOKEN_ONLY, ByteString.EMPTY);
  }

  @Test
  void aLossIsCertainOnlyIfTheOperatorOrTheRowSaysThatTheDataWentBack() {
    database.setAddress("jdbc:postgresql://billing/charges");
    row.setSince(Since.UNCHANGED);
    assertThat(lossOfRepair().getUnsure()).as("Beside an older row").isFalse();

    expected = expecting(5, 4, HELD);
    assertThat(lossOfRepair().getUnsure()).as("Of an event, which no row shows").isTrue();

    word.setDataWentBack(true);
    assertThat(lossOfRepair().getUnsure()).as("At the operator's word").isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"CHANGED", "UNRECORDED"})
  void aRowThatMayBeAnothersIsReplacedOnlyIfAsked(Since since) {
    row.setSince(since);
    assertLeft();

    word.setReplaceChanged(true);
    assertWritesOnly(Write.Kind.RESTORE, CONFIRMED);
  }

  @Test
  void aColumnThatWasMappedAfterTheBackupIsAnothersOnlyIfThePartLacksItsValue() {
    ByteString part = ByteString.copyFromUtf8("{\"old\":2,\"new\":5}");
    database.getJdbcBuilder().getColumnsBuilder().putFields("old", "old").putFields("new", "new");
    expected = expecting(5, 5, part);
    row.setSince(Since.CHANGED).addUnwrittenColumns("new");

    row.setValue(ByteString.copyFromUtf8("{\"old\":1,\"new\":6}"));
    assertLeft();

    row.setValue(ByteString.copyFromUtf8("{\"old\":1,\"new\":5}"));
    assertWritesOnly(Write.Kind.RESTORE, part);
  }

  @Test
  void anImportedRowThatHasLostItsTokenMayBeAnothers() {
    expected =
        new Expected(
            "a",
            5,
            5,
            CONFIRMED,
            true,
            5,
            false,
            Optional.empty(),
            Optional.empty(),
            ByteString.EMPTY,
            false);
    row.setToken(0);
    word.setOnlyFenceLost(true);

    assertLeft();
  }

  @Test
  void noOptionDeletesTheRowOfAnEntityThatHasHadOnlyEvents() {
    expected = expecting(5, 0, ByteString.EMPTY);
    word.setReplaceUnadopted(true).setReplaceChanged(true);

    assertLeft();
  }

  @Test
  void aLostFenceLetsNoLaterPartOvertakeAnEvent() {
    queueAnEventAndAPart(/* replaces= */ null);
    row.setToken(0);
    word.setOnlyFenceLost(true);

    assertWritesOnly(Write.Kind.TOKEN_ONLY, ByteString.EMPTY);
  }

  @Test
  void anEventWhosePartIsGoneWaitsForADecision() {
    queueAnEventAndAPart(/* replaces= */ null);
    assertLeft();

    row.setToken(5).setValue(ByteString.EMPTY);
    assertLeft();
  }

  @Test
  void anEventThatRemembersItsPartGetsItBack() {
    queueAnEventAndAPart(CONFIRMED);
    assertWritesOnly(Write.Kind.RESTORE, CONFIRMED);

    row.setToken(5).setValue(ByteString.EMPTY);
    assertWritesOnly(Write.Kind.RESTORE, CONFIRMED);
  }

  @Test
  void aQueuedPartIsLeftToItsCourierAndOwesTheRestore() {
    queue(part(6), List.of());

    assertWritesOnly(Write.Kind.TOKEN_ONLY, ByteString.EMPTY);
    assertThat(plan(pair()).flatMap(Repair::resumptionBeforeWrite).orElseThrow())
        .extracting(Resumption::getPart, Resumption::getManner)
        .containsExactly(6L, Resumption.Manner.RESTORES);
  }

  /** A restore of the queued part would take its token, and the {@code write} would never run. */
  @Test
  void aWriteThatDiffersFromTheRestoreStillGetsItsQueuedUpdate() {
    database.getJdbcBuilder().getStatementsBuilder().setWrite("add").setRestore("set");

    aQueuedPartIsLeftToItsCourierAndOwesTheRestore();
    assertThat(plan(pair()).orElseThrow().losses())
        .extracting(Loss::getCause, Loss::getAfter, Loss::getThrough)
        .containsExactly(tuple(Loss.Cause.WENT_BACK, 4L, 5L));
  }

  @Test
  void theWordThatOnlyTheFenceWasLostCountsForAnOlderTokenUnlessTheRowIsOlderToo() {
    word.setOnlyFenceLost(true);
    row.setSince(Since.UNCHANGED);
    assertThat(plan(pair()).orElseThrow().losses()).hasSize(1);

    expected = expecting(5, 4, HELD);
    assertThat(plan(pair()).orElseThrow().losses()).isEmpty();
  }

  @Test
  void whatMayHaveArrivedBeforeAnOverrideIsNotLostForSure() {
    row.setToken(7);
    queue(part(11), List.of());
    var passed = NextUpdate.Passed.NONE.andBelowHeld(part(6)).and(part(10));
    next = new NextUpdate(next.update(), true, passed, Optional.empty(), 0);

    assertThat(new RepairPlan(pair(), next, database.build(), word.build()).deciding().losses())
        .extracting(Loss::getThrough, Loss::getUnsure)
        .containsExactly(tuple(10L, false), tuple(6L, true));
  }

  @Test
  void aRepairThatWritesAQueuedPartBringsItsKey() {
    KeyTrace key = new KeyTraces(Settings.DEFAULTS.idempotencyKeyMillis()).ofAnyKey("a");
    row.setToken(5);
    queue(
        new QueueEntry(1, "a", 6, 5, false, 0, 0, 0, QUEUED, null, List.of(), false, key, null),
        List.of());

    Repair repair = new RepairPlan(pair(), next, database.build(), word.build()).deciding();

    assertThat(repair.write().orElseThrow())
        .extracting(Write::getToken, Write::getKey)
        .containsExactly(6L, key);
  }

  private void queueAnEventAndAPart(@Nullable ByteString replaces) {
    List<QueuedEvent> charge = List.of(QueuedEvent.newBuilder().setType("charge").build());
    queue(
        part(7),
        List.of(
            new QueueEntry(
                0,
                "a",
                6,
                5,
                false,
                0,
                0,
                0,
                ByteString.EMPTY,
                replaces,
                charge,
                true,
                null,
                null)));
  }

  private void queue(QueueEntry part, List<QueueEntry> eventsBefore) {
    expected = expecting(part.token(), part.token(), QUEUED);
    next =
        new NextUpdate(
            Optional.of(part), false, NextUpdate.Passed.NONE, eventsBefore.stream().findFirst(), 0);
  }

  private static QueueEntry part(long token) {
    return new QueueEntry(
        1, "a", token, token - 1, false, 0, 0, 0, QUEUED, null, List.of(), false, null, null);
  }

  private static Expected expecting(long token, long valueToken, ByteString value) {
    return new Expected(
        "a",
        token,
        valueToken,
        value,
        false,
        5,
        token > 5,
        Optional.empty(),
        Optional.empty(),
        ByteString.EMPTY,
        false);
  }

  private void assertWritesOnly(Write.Kind kind, ByteString value) {
    assertThat(plan(pair()).flatMap(Repair::write).orElseThrow())
        .extracting(Write::getKind, Write::getToken, Write::getValue, Write::getEventsCount)
        .containsExactly(kind, 5L, value, 0);
  }

  private Loss lossOfRepair() {
    return plan(pair()).orElseThrow().losses().get(0);
  }

  private void assertLeft() {
    Pair pair = pair();
    assertThat(plan(pair)).isEmpty();
    assertThat(pair.result().getStanding()).isEqualTo(Standing.LEFT);
  }

  private Pair pair() {
    return new Pair(expected, row.build(), ByteString::equals);
  }

  private Optional<Repair> plan(Pair pair) {
    return new Resync(word.build(), database.build()).plan(pair, next);
  }
}
