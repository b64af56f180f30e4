package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.base.Settings;
import io.fencepost.core.request.KeyTraces;
import io.fencepost.core.state.Restored;
import io.fencepost.protocol.Await;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Database.RestoreStage;
import io.fencepost.protocol.DatabaseDelivery.State;
import io.fencepost.protocol.EntityRecord;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.WriteId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The backup has one update of the patient. The old cluster went on for a while after it. */
final class RestoredTest {
  private static final Database RECORDS = Database.newBuilder().setId(1).setName("records").build();
  private static final Database PHARMACY =
      Database.newBuilder().setId(2).setName("pharmacy").build();

  private final SeededShards world = new SeededShards(1);
  private final SeededTables tables = new SeededTables(world);
  private long backedUp;
  private long ceiling;

  @BeforeEach
  void found() {
    world.found(List.of(RECORDS, PHARMACY), tables);
    world.pass(20);
    backedUp = world.ask(patch("first", increment("records"))).getSaved().getVersion();
    world.pass(500);
    ceiling = world.leaderOf(PATIENT).tokenCeiling();
  }

  @Test
  void nothingIsServedUntilItIsResumedAndADrillServesOnlyReads() {
    reach(1, RestoreStage.WAITING);
    assertThat(world.ask(read().setAllowUnknownParts(true)).getFailure())
        .isEqualTo(Restored.WAITING);

    reach(2, RestoreStage.DRILL);
    assertThat(world.ask(read()).getRecord().getVersion()).isEqualTo(backedUp);
    assertThat(world.ask(lock(PATIENT)).getFailure()).isEqualTo(Restored.DRILL);
    assertThat(world.ask(patch("next", increment("records"))).getFailure())
        .isEqualTo(Restored.DRILL);
    assertThat(world.leaderOf(PATIENT).confirm(() -> {})).contains(Restored.DRILL);
  }

  @Test
  void aRowThatIsAheadReplacesThePartAndTheNextUpdateFollowsIt() {
    tables.put("records", PATIENT, backedUp + 5, "{\"n\":7}");
    restore();

    EntityRecord shown = world.ask(read()).getRecord();
    assertThat(shown.getPartsList())
        .as("the part of a row that is ahead")
        .containsExactly(part("records", "{\"n\":7}"));
    assertThat(shown.getVersion()).isGreaterThan(ceiling);
    assertThat(rowAfterAnIncrement()).isEqualTo("{\"n\":8}");
  }

  @ParameterizedTest
  @CsvSource({"true, '{\"n\":0}'", "true, ''", "false, '{\"n\":0}'", "false, not JSON"})
  void aRowWithOlderDataGivesThePartOnlyItsToken(boolean restores, String row) {
    tables.put("records", PATIENT, backedUp + 5, row);
    tables.setDataToken("records", PATIENT, backedUp - 1);
    if (restores) {
      restore();
    } else {
      override();
    }

    EntityRecord shown = world.ask(read()).getRecord();
    assertThat(shown.getPartsList()).containsExactly(part("records", "{\"n\":1}"));
    world.electSomewhere();
    world.pass(2_000);
    assertThat(world.ask(read()).getRecord()).isEqualTo(shown);
    assertThat(rowAfterAnIncrement()).isEqualTo("{\"n\":2}");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRowWhoseDataIsNoOlderIsAdoptedDespiteALaterGiveUp(int ahead) {
    tables.put("records", PATIENT, backedUp + 5, "{\"n\":7}");
    tables.setDataToken("records", PATIENT, backedUp + ahead);
    restore();

    assertThat(rowAfterAnIncrement()).isEqualTo("{\"n\":8}");
  }

  @Test
  void aRowThatWasDeletedSinceDeletesThePart() {
    tables.put("records", PATIENT, backedUp + 5, "");
    restore();

    assertThat(world.ask(read()).getRecord().getPartsList()).isEmpty();
    assertThat(rowAfterAnIncrement()).isEqualTo("{\"n\":1}");
  }

  @Test
  void aPartWhoseRowIsInStepKeepsItsVersionAndIsReadWithoutTheLock() {
    restore();
    int intents = world.intents();
    long token = world.ask(lock(PATIENT)).getGranted().getToken();

    assertThat(world.ask(read()).getRecord().getVersion()).isEqualTo(backedUp);
    assertThat(world.intents()).isEqualTo(intents);
    assertThat(world.ask(commit(token, part("records", "2"))).hasSaved()).isTrue();
  }

  @Test
  void aPartFromTheBackupIsNeitherShownNorWrittenWhileItsDatabaseIsAway() {
    tables.down.add("records");
    restore();

    Granted granted = world.ask(lock(PATIENT).setAllowUnknownParts(true)).getGranted();
    assertThat(granted.getRecord().getPartsList())
        .as("the parts that may be out of date")
        .isEmpty();
    assertThat(granted.getRecord().getUnknownPartsList()).containsExactly("records");
    assertThat(codeOf(commit(granted.getToken(), part("records", "2"))))
        .isEqualTo(Code.UNKNOWN_PART);
    assertThat(world.ask(commit(granted.getToken(), part("pharmacy", "{}"))).hasSaved()).isTrue();
    assertThat(codeOf(read())).isEqualTo(Code.BUSY);
    assertThat(
            world
                .ask(patch("other", increment("pharmacy")).setAllowUnknownParts(true))
                .getSaved()
                .getUnknownPartsList())
        .containsExactly("records");
  }

  @Test
  void aPartThatWasWrittenSinceNeedsNoDatabase() {
    restore();
    rowAfterAnIncrement();
    tables.down.add("records");

    assertThat(world.ask(read()).getRecord().getPartsList())
        .containsExactly(part("records", "{\"n\":2}"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void queuedUpdatesArriveOnceHoweverFarTheOldClusterCame(int delivered) {
    tables.down.add("records");
    for (String key : List.of("second", "third")) {
      world.ask(patch(key, increment("records")));
    }
    tables.put("records", PATIENT, backedUp + delivered, "{\"n\":" + (1 + delivered) + "}");
    tables.applied.clear();
    restore();
    tables.down.clear();

    assertThat(rowAfterAnIncrement())
        .as("the row behind the backup's queue")
        .isEqualTo(delivered < 3 ? "{\"n\":4}" : "{\"n\":5}");
    assertThat(tables.applied).hasSize(Math.max(1, 3 - delivered));
  }

  @Test
  void aQueuedUpdateIsKeptIfALaterHistoryMayHaveGoneOnWithoutIt() {
    tables.down.add("records");
    world.ask(patch("second", increment("records")));
    tables.put("records", PATIENT, Shard.FORGOTTEN_TOKENS, "{}");
    restore();
    tables.down.clear();
    world.pass(5_000);

    QueueReport queue = world.leaderOf(PATIENT).report().orElseThrow().getQueues(0);
    assertThat(queue.getPending()).isOne();
    assertThat(queue.getParked()).isOne();
  }

  @Test
  void aCommitThatTheBackupMayHaveMissedIsUnknownAndOneThatItHasIsSaved() {
    long kept = world.ask(lock(PATIENT)).getGranted().getToken();
    world.ask(commit(kept, part("pharmacy", "1")));
    restore();
    long lapsed = world.ask(lock(PATIENT)).getGranted().getToken();
    world.splitSomewhere();
    world.pass(50);

    assertThat(world.ask(commit(kept, part("pharmacy", "1"))).hasSaved()).isTrue();
    assertThat(codeOf(commit(kept + 1, part("pharmacy", "2"))))
        .as("a commit whose receipt may be lost")
        .isEqualTo(Code.TOO_OLD);
    assertThat(codeOf(commit(lapsed, part("pharmacy", "2")))).isEqualTo(Code.FENCED);
  }

  @Test
  void anUpdateThatTheBackupMayHaveMissedIsNeverCalledDelivered() {
    restore();
    assertThat(world.ask(await(backedUp)).hasDeliveries()).isTrue();
    assertThat(codeOf(await(backedUp + 1))).isEqualTo(Code.TOO_OLD);

    long since = world.ask(patch("next", increment("records"))).getSaved().getVersion();
    assertThat(world.ask(await(since)).hasDeliveries()).isTrue();
    assertThat(codeOf(await(backedUp + 1))).isEqualTo(Code.TOO_OLD);
  }

  @Test
  void queuedUpdatesThatTheOldClusterFoundLostAreLostAndEarlierOnesAreNot() {
    tables.down.add("records");
    List<Long> versions = new ArrayList<>();
    for (String key : List.of("second", "third", "fourth")) {
      versions.add(world.ask(patch(key, increment("records"))).getSaved().getVersion());
    }
    tables.put("records", PATIENT, versions.get(2), "{\"n\":4}");
    tables.setLost("records", PATIENT, versions.get(0));
    restore();
    tables.down.clear();
    world.pass(3_000);
    endImport();
    tables.put("records", PATIENT, versions.get(2), "{\"n\":4}");

    assertThat(versions).map(this::stateOf).containsExactly(State.APPLIED, State.LOST, State.LOST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aConfirmedUpdateThatALostPastFoundLostIsLostDuringTheImportAndAfterIt(boolean restores) {
    tables.setLost("records", PATIENT, 0);
    if (restores) {
      restore();
    } else {
      override();
    }
    assertThat(stateOf(backedUp)).isEqualTo(State.LOST);

    world.ask(read());
    endImport();
    // Only the import is told of the run.
    tables.put("records", PATIENT, backedUp, "{\"n\":1}");
    assertThat(stateOf(backedUp)).isEqualTo(State.LOST);
  }

  private State stateOf(long version) {
    return world.ask(await(version)).getDeliveries().getDatabases(0).getState();
  }

  @Test
  void aDeposedLeaderGivesNoBackup() {
    Shard deposed = world.leaderOf(PATIENT);
    List<String> copies = new ArrayList<>();
    deposed.confirm(() -> copies.add("while it led"));
    world.pass(20);
    world.electSomewhere();
    deposed.confirm(() -> copies.add("afterwards"));
    world.pass(200);

    assertThat(copies).as("the copies for backups").containsExactly("while it led");
  }

  @Test
  void afterAnOverrideAPartIsUnknownUntilItsRowHasBeenCompared() {
    tables.put("records", PATIENT, backedUp + 5, "{\"n\":7}");
    tables.down.add("records");
    override();
    assertThat(codeOf(read())).isEqualTo(Code.BUSY);

    tables.down.clear();
    world.pass(1_000);
    assertThat(rowAfterAnIncrement()).isEqualTo("{\"n\":8}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterAnOverrideACommitIsRefusedOnlyIfItsDatabaseIsKnownToLackIt(boolean delivered) {
    long token = world.ask(lock(PATIENT)).getGranted().getToken();
    if (delivered) {
      tables.put("records", PATIENT, token, "2");
    }
    tables.down.add("records");
    override();
    assertThat(codeOf(commit(token, part("records", "2")))).isEqualTo(Code.TOO_OLD);

    tables.down.clear();
    world.pass(1_000);
    assertThat(codeOf(commit(token, part("records", "2"))))
        .isEqualTo(delivered ? Code.TOO_OLD : Code.FENCED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restore", "override", "override that keeps the parts"})
  void aKeyWhoseReceiptIsLostNeverRunsAgainAndANewOneIsSaved(String loss) {
    deliverInALostPast("lost");
    if (loss.equals("restore")) {
      restore();
    } else {
      override();
    }
    if (loss.endsWith("parts")) {
      world.relist(2, List.of(RECORDS.toBuilder().setImporting(true).build(), PHARMACY));
      world.pass(20);
    }
    assertThat(codeOf(patch("lost", increment("records")))).isEqualTo(Code.OUTCOME_UNKNOWN);

    endImport();
    world.splitSomewhere();
    world.pass(50);
    assertThat(codeOf(patch("lost", increment("records")))).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(world.ask(patch("first", increment("records"))).getSaved().getVersion())
        .isEqualTo(backedUp);
    assertThat(world.ask(patch("new", increment("records"))).hasSaved()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAnEntityThatHasLostReceiptsNeedsItsDatabaseForANewKey(boolean hangs) {
    deliverInALostPast("lost");
    restore();
    world.ask(read());
    endImport();
    Set<String> away = hangs ? tables.hung : tables.down;
    away.add("records");

    assertThat(codeOf(patch("new", increment("records")))).isEqualTo(Code.BUSY);
    assertThat(world.ask(patch("new", increment("records")).setEntity("other")).hasSaved())
        .isTrue();
    assertThat(world.ask(patch("new", increment("pharmacy"))).hasSaved()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true, 30000", "true, 0", "false, 30000", "false, 0"})
  void noWriteIdOfALostPastRunsHoweverShortTheOutageSeems(boolean restores, int outageMillis) {
    long bornMillis = world.leaderOf(PATIENT).timeMillis() + 20_000;
    tables.put("records", PATIENT, backedUp + 1, "{\"n\":2}");
    world.loseTime(outageMillis);
    if (restores) {
      restore();
    } else {
      override();
    }

    Response repeat = world.ask(patchBornAt(bornMillis));
    assertThat(repeat.getFailure().getCode()).isEqualTo(Code.TOO_OLD);
    assertThat(world.ask(patchBornAt(repeat.getLogTimeMs())).hasSaved()).isTrue();
  }

  @Test
  void aWriteIdWhoseReceiptOutlastsAnOverrideGetsItsAnswerAgain() {
    Request.Builder patch = patchBornAt(world.leaderOf(PATIENT).timeMillis());
    long version = world.ask(patch).getSaved().getVersion();
    override();
    world.pass(5_000);

    assertThat(world.ask(patch).getSaved().getVersion()).isEqualTo(version);
  }

  @ParameterizedTest
  @ValueSource(strings = {"own", "another's", "own since a take-over", "own, but overridden"})
  void anImportDoubtsKeysUnlessThisLogKnowsAllThatTheFenceHad(String fence) {
    Database.Builder importing =
        RECORDS.toBuilder().setImporting(true).setTokensAbove(Shard.FORGOTTEN_TOKENS);
    if (fence.endsWith("take-over")) {
      world.relist(1, List.of(importing.build(), PHARMACY));
    } else if (fence.endsWith("overridden")) {
      override();
    }
    world.pass(20);
    world.relist(2, List.of(PHARMACY));
    world.pass(20);
    world.relist(
        3, List.of(importing.setId(3).setTakenBack(fence.startsWith("own")).build(), PHARMACY));
    world.pass(20);
    assertThat(world.ask(read()).getRecord().getPartsList()).hasSize(1);
    tables.down.add("records");

    Response answer = world.ask(patch("new", increment("records")));
    assertThat(answer.hasSaved()).isEqualTo(fence.equals("own"));
    assertThat(answer.getFailure().getCode() == Code.BUSY).isEqualTo(!fence.equals("own"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void noWriteIdOfAClusterThatWasTakenOverRuns(int earlierTakeOvers) {
    RestoredTest old = new RestoredTest();
    old.found();
    if (earlierTakeOvers > 0) {
      old.takeOver(earlierTakeOvers * Shard.FORGOTTEN_TOKENS);
    }
    long bornMillis = old.world.leaderOf(PATIENT).timeMillis();
    long token = old.world.ask(patchBornAt(bornMillis)).getSaved().getVersion();
    assertThat(token).isPositive();
    takeOver(token + Shard.FORGOTTEN_TOKENS);

    Response repeat = world.ask(patchBornAt(bornMillis));
    assertThat(repeat.getFailure().getCode()).isEqualTo(Code.TOO_OLD);
    assertThat(world.ask(patchBornAt(repeat.getLogTimeMs())).hasSaved()).isTrue();
  }

  @Test
  void aKeyThatARepairHasGonePastNeverRunsAgain() {
    tables.put("records", PATIENT, backedUp + 5, "{\"n\":2}");
    tables.keys.add(new KeyTraces(Settings.DEFAULTS.idempotencyKeyMillis()).ofAnyKey(PATIENT));
    restore();

    Failure answer = world.ask(patch("lost", increment("records"))).getFailure();
    assertThat(answer.getCode()).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(answer.getDetail()).contains("'records'", "repair", "`update`");
    assertThat(world.ask(patchBornAt(world.leaderOf(PATIENT).timeMillis())).hasSaved()).isTrue();
  }

  @Test
  void aDoubtOutlastsALaterUpdateAndTheRemovalOfItsDatabase() {
    deliverInALostPast("lost");
    restore();
    rowAfterAnIncrement();
    world.relist(3, List.of(PHARMACY));
    world.pass(20);
    Database.Builder back = RECORDS.toBuilder().setId(3).setImporting(true).setTakenBack(true);
    world.relist(4, List.of(back.setTokensAbove(4 * Shard.FORGOTTEN_TOKENS).build(), PHARMACY));
    world.pass(20);

    assertThat(codeOf(patch("lost", increment("records")))).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(world.ask(patch("new", increment("records"))).hasSaved()).isTrue();
  }

  @Test
  void aTakeOverAgesNeitherReceiptsNorQueuedUpdates() {
    tables.down.add("pharmacy");
    long token = world.ask(lock(PATIENT)).getGranted().getToken();
    world.ask(commit(token, part("pharmacy", "{}")));
    world.pass(6_000);
    Request.Builder patch = patchBornAt(world.leaderOf(PATIENT).timeMillis());
    long version = world.ask(patch).getSaved().getVersion();
    takeOver(Shard.FORGOTTEN_TOKENS);
    world.pass(5_000);

    assertThat(world.ask(patch).getSaved().getVersion()).isEqualTo(version);
    assertThat(world.ask(commit(token, part("pharmacy", "{}"))).hasSaved()).isTrue();
    assertThat(world.ask(patch("first", increment("records"))).getSaved().getVersion())
        .isEqualTo(backedUp);
    QueueReport queue = world.leaderOf(PATIENT).report().orElseThrow().getQueues(1);
    assertThat(queue.getOldestMs()).isBetween(11_000L, 60_000L);
  }

  private void takeOver(long tokensAbove) {
    Database.Builder billing = Database.newBuilder().setId(3).setName("billing");
    world.relist(1, List.of(RECORDS, PHARMACY, billing.setTokensAbove(tokensAbove).build()));
    world.pass(20);
  }

  private static Request.Builder patchBornAt(long millis) {
    Request.Builder patch = patch("", increment("records"));
    patch.getPatchBuilder().setWriteId(WriteId.newBuilder().setClient(1).setBornMs(millis));
    return patch;
  }

  /** The same seed makes the same past, which then goes further. */
  private void deliverInALostPast(String key) {
    RestoredTest past = new RestoredTest();
    past.found();
    past.world.ask(patch(key, increment("records")));
    past.world.pass(500);
    tables.goOnFrom(past.tables);
  }

  private void endImport() {
    world.relist(3, List.of(RECORDS, PHARMACY));
    world.pass(20);
  }

  private void override() {
    Database.Builder records =
        RECORDS.toBuilder()
            .setImporting(true)
            .setOverriddenThrough(Shard.FORGOTTEN_TOKENS / 2)
            .setTokensAbove(Shard.FORGOTTEN_TOKENS);
    world.relist(1, List.of(records.build(), PHARMACY));
    world.pass(20);
  }

  private void restore() {
    reach(1, RestoreStage.WAITING);
    reach(2, RestoreStage.COMPARING);
  }

  private void reach(int version, RestoreStage stage) {
    Database.Builder records =
        RECORDS.toBuilder()
            .setRestoreStage(stage)
            .setRestoredThrough(ceiling)
            .setTokensAbove(2 * Shard.FORGOTTEN_TOKENS);
    world.relist(
        version, List.of(records.setImporting(stage != RestoreStage.DRILL).build(), PHARMACY));
    world.pass(20);
  }

  private String rowAfterAnIncrement() {
    assertThat(world.ask(patch("next", increment("records"))).hasSaved()).isTrue();
    world.pass(2_000);
    return tables.row("records", PATIENT).getValue().toStringUtf8();
  }

  private Code codeOf(Request.Builder request) {
    return world.ask(request).getFailure().getCode();
  }

  private static Request.Builder read() {
    return Request.newBuilder().setEntity(PATIENT).setRead(Read.getDefaultInstance());
  }

  private static Request.Builder await(long version) {
    return Request.newBuilder()
        .setEntity(PATIENT)
        .setAwait(Await.newBuilder().setVersion(version).addWaitFor("records"));
  }
}
