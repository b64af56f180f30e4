package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.await;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.lockAfter;
import static io.fencepost.core.Requests.part;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.DatabaseDelivery;
import io.fencepost.protocol.DatabaseDelivery.State;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.wire.RequestForms;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Locks and callers that wait for delivery. "records" is well, and "pharmacy" is down. */
class WaitingTest {
  private static final Duration MOMENT = Duration.ofMillis(50);
  private static final Duration LONG = Duration.ofSeconds(5);

  private final LoneShard shard = new LoneShard(Map.of());

  @BeforeEach
  void letTheDatabasesBeRead() {
    shard.showAppliedTokens();
  }

  @Test
  void theAnswerFollowsTheDatabasesAtOnceAndNoSooner() {
    shard.pass(LONG);
    write("records");
    shard.pass(LONG);
    shard.holdAnswers();
    long waiting = shard.send(await(write("records"), "records"));

    shard.pass(Duration.ofMillis(1_010));
    assertThat(shard.answerTo(waiting).hasDeliveries()).isFalse();
    shard.releaseAnswers();
    shard.pass(Duration.ofMillis(10));

    assertThat(statesIn(shard.answerTo(waiting))).containsExactly(State.APPLIED);
  }

  @Test
  void anUpdateInTheBacklogTimesOutUnderEveryLeaderUntilItHasArrived() {
    write("pharmacy");
    long version = write("records");
    Request.Builder await = await(version, "records", "pharmacy");
    long waiting = shard.send(await);
    shard.pass(Duration.ofSeconds(31));
    assertThat(statesIn(shard.answerTo(waiting))).containsExactly(State.APPLIED, State.TIMED_OUT);

    shard.restartWithFoundingList();
    assertThat(stateOf(version, "pharmacy")).as("An update on disk").isEqualTo(State.TIMED_OUT);
    waiting = shard.send(await);
    shard.bringPharmacyBack();
    shard.pass(LONG);

    assertThat(statesIn(shard.answerTo(waiting))).containsExactly(State.APPLIED, State.APPLIED);
  }

  @Test
  void aRejectionIsToldAndWhatIsGivenUpHoldsLocksBackUntilItIsAccepted() {
    long applied = write("records");
    shard.pass(LONG);
    shard.reject(PATIENT);
    long rejected = write("records");
    long later = write("records");
    long waiting = shard.send(await(later, "records"));
    shard.pass(LONG);

    assertThat(shard.answerTo(waiting).getDeliveries().getDatabasesList())
        .containsExactly(
            DatabaseDelivery.newBuilder()
                .setDatabase("records")
                .setState(State.PARKED)
                .setReason("REJECTED")
                .setParkedToken(rejected)
                .build());
    assertThat(stateOf(applied, "records")).isEqualTo(State.APPLIED);
    assertThat(whyNoLock("records")).contains("'records'", "REJECTED");

    shard.acceptAll();
    control(giveUp(rejected));
    shard.pass(LONG);
    assertThat(stateOf(later, "records")).isEqualTo(State.APPLIED);
    assertThat(whyNoLock("records")).as("A lock after a loss").contains("database lost");

    waiting = shard.send(lockAfter("records"));
    control(QueueControl.newBuilder().addForgottenLosses(loss(rejected)));
    assertThat(shard.answerTo(waiting).hasGranted()).isTrue();
    assertThat(stateOf(rejected, "records")).isEqualTo(State.GIVEN_UP);
  }

  @Test
  void aLossThatARepairHasListedIsNoDelivery() {
    long kept = write("records");
    long lost = write("records");
    shard.pass(LONG);

    control(QueueControl.newBuilder().addLosses(loss(lost)));

    assertThat(List.of(stateOf(kept, "records"), stateOf(lost, "records")))
        .containsExactly(State.APPLIED, State.LOST);
  }

  @Test
  void aDatabaseThatWentBackInTimeIsAskedWhatItStillHas() {
    long kept = write("records");
    long lost = write("records");
    shard.pass(LONG);

    shard.showToken(kept);
    shard.pass(LONG);

    assertThat(stateOf(lost, "records")).as("After a restore").isEqualTo(State.LOST);
    assertThat(stateOf(kept, "records")).isEqualTo(State.APPLIED);
    assertThat(whyNoLock("records")).contains("lost");
  }

  @Test
  void aLossThatNothingHasShownYetIsToldAtOnceAndRaisesTheAlarm() {
    long kept = write("records");
    long lost = write("records");
    shard.pass(LONG);

    shard.showToken(kept);
    long waiting = shard.send(await(lost, "records"));

    assertThat(statesIn(shard.answerTo(waiting))).containsExactly(State.LOST);
    assertThat(shard.report().getQueues(0).hasAlarm()).isTrue();
  }

  @Test
  void aRepairRaisesTheAlarmThoughItHealsEveryWitness() {
    long lost = write("records");
    shard.pass(LONG);

    control(
        QueueControl.newBuilder().addLosses(loss(lost).toBuilder().setCause(Loss.Cause.WENT_BACK)));
    shard.pass(LONG);

    assertThat(shard.report().getQueues(0).hasAlarm()).isTrue();
  }

  @Test
  void whileADatabaseIsAwayNothingIsAppliedAndItsLocksHoldNobodyUp() {
    shard.bringPharmacyBack();
    long version = write("pharmacy");
    shard.pass(LONG);
    shard.takePharmacyDown();

    assertThat(stateOf(version, "pharmacy")).isEqualTo(State.TIMED_OUT);
    long waiting = shard.send(lockAfter("pharmacy"));
    assertThat(write("records")).isPositive();
    shard.pass(LONG);
    assertThat(shard.answerTo(waiting).hasGranted()).isFalse();
    shard.bringPharmacyBack();
    shard.pass(Duration.ofSeconds(1));

    assertThat(shard.answerTo(waiting).hasGranted()).isTrue();
  }

  @Test
  void aLockIsGrantedThoughItsDatabasesAnswerLaterThanOthersWouldWait() {
    shard.bringPharmacyBack();
    write("records");
    write("pharmacy");
    shard.pass(LONG);
    shard.delayAnswers("records", Duration.ofMillis(2_300));
    shard.delayAnswers("pharmacy", Duration.ofMillis(600));

    long waiting = shard.send(lockAfter("records", "pharmacy"));
    shard.pass(Duration.ofSeconds(3));

    assertThat(shard.answerTo(waiting).hasGranted()).isTrue();
  }

  @Test
  void aLockForASlowDatabaseIsGrantedAtItsNextTurnHoweverLongOthersHoldTheirs() {
    write("records");
    shard.pass(LONG);
    shard.delayAnswers("records", Duration.ofMillis(600));
    long waiting = shard.send(lockAfter("records"));
    Request.Builder lock = lock(PATIENT);
    lock.getLockBuilder().setLeaseMs(20_000);
    long other = shard.send(lock);
    shard.pass(Duration.ofSeconds(10));
    shard.send(lock);

    shard.ask(commit(shard.answerTo(other).getGranted().getToken(), part("pharmacy", "1")));
    shard.pass(MOMENT);

    assertThat(shard.answerTo(waiting).hasGranted()).isTrue();
  }

  @Test
  void aLongWaitDoesNotEndOnWhatADatabaseSaidAtItsStart() {
    write("records");
    long waiting = shard.send(await(write("pharmacy"), "records", "pharmacy"));
    shard.pass(LONG);

    shard.showToken(0);
    shard.pass(Duration.ofSeconds(30));

    assertThat(statesIn(shard.answerTo(waiting))).containsExactly(State.LOST, State.TIMED_OUT);
  }

  @Test
  void nothingIsGivenUpThatATryUnderWayDelivers() {
    shard.answerAll(verdict(Answer.Verdict.FAILED));
    long version = write("records");
    shard.pass(Duration.ofSeconds(15));
    assertThat(stateOf(version, "records")).isEqualTo(State.PARKED);
    shard.answerAll(verdict(Answer.Verdict.APPLIED));
    shard.holdAnswers();
    shard.pass(LONG);

    List<Optional<Failure>> outcomes =
        shard.controls(List.of(giveUp(version).setDatabase("records").build()));
    assertThat(outcomes).isEmpty();
    shard.releaseAnswers();
    shard.pass(LONG);

    assertThat(outcomes.get(0).orElseThrow().getDetail()).contains("Nothing was given up");
    assertThat(stateOf(version, "records")).isEqualTo(State.APPLIED);
  }

  @Test
  void aGivenUpUpdateWhoseTokenTheDatabaseHasAlreadyMayHaveArrived() {
    shard.reject(PATIENT);
    long version = write("records");
    shard.pass(LONG);
    shard.acceptAll();
    shard.answerAll(verdict(Answer.Verdict.STALE));

    control(giveUp(version));
    shard.pass(LONG);

    assertThat(shard.report().getQueues(0).getPending()).isZero();
    assertThat(stateOf(version, "records")).isEqualTo(State.TIMED_OUT);
    assertThat(whyNoLock("records")).contains("database lost");
  }

  @Test
  void afterAMoveToAnEmptyTableTheTokenAloneIsNotEnough() {
    long version = write("records");
    shard.pass(LONG);
    shard.showValue("");
    shard.relist(1, Database.newBuilder().setId(1).setName("records").setMovedToEmptyTable(true));

    assertThat(stateOf(version, "records")).isEqualTo(State.TIMED_OUT);
    assertThat(whyNoLock("records")).contains("verify");
    shard.showValue("1");
    assertThat(stateOf(version, "records")).isEqualTo(State.APPLIED);
  }

  @Test
  void noRowIsAwaitedWhosePartWasGivenUp() {
    shard.showValue("");
    shard.relist(1, Database.newBuilder().setId(1).setName("records").setMovedToEmptyTable(true));
    shard.reject(PATIENT);
    long rejected = write("records");
    shard.pass(LONG);
    shard.acceptAll();
    control(giveUp(rejected));

    Request.Builder commit = commit(shard.ask(lock(PATIENT)).getGranted().getToken());
    commit
        .getCommitBuilder()
        .clearUpdates()
        .addUpdatesBuilder()
        .addEventsBuilder()
        .setDatabase("records")
        .setType("order")
        .setValue(ByteString.copyFromUtf8("1"));
    long event = shard.ask(commit).getSaved().getVersion();
    shard.pass(LONG);

    assertThat(event).isGreaterThan(rejected);
    assertThat(stateOf(event, "records")).isEqualTo(State.APPLIED);
  }

  @Test
  void nothingCountsAsDeliveredWhileADatabaseMayBeUnderRestore() {
    long lost = write("records");
    shard.pass(LONG);

    control(QueueControl.newBuilder().setPaused(true));
    shard.showToken(0);

    assertThat(stateOf(lost, "records")).as("During the pause").isEqualTo(State.TIMED_OUT);
    assertThat(whyNoLock("records")).contains("records");
    long waiting = shard.send(await(lost, "records"));
    control(QueueControl.newBuilder().setPaused(false));
    shard.pass(MOMENT);
    assertThat(statesIn(shard.answerTo(waiting))).containsExactly(State.LOST);
  }

  @Test
  void itIsAskedOnlyForWhatItHasConfirmed() {
    long confirmed = write("records");
    shard.showToken(0);
    shard.pass(LONG);
    shard.showToken(confirmed);
    shard.holdAnswers();

    long elsewhere = write("pharmacy");
    write("records");

    assertThat(stateOf(elsewhere, "records")).isEqualTo(State.APPLIED);
  }

  @Test
  void aLockKeepsItsPlaceWhileTheDatabaseIsWellAndGetsNoPreviewOrSharedTurn() {
    shard.delayAnswers("records", Duration.ofMillis(100));
    write("records");
    Request.Builder lock = lockAfter("records");
    lock.getLockBuilder().setAhead(true).setCallers(5);
    long first = shard.send(lock);
    long second = shard.send(lock(PATIENT));

    shard.pass(MOMENT);
    assertThat(shard.answerTo(first).hasGranted()).isFalse();
    shard.pass(Duration.ofSeconds(1));

    assertThat(shard.answerTo(first).getGranted())
        .extracting(Granted::getTokens, Granted::getPreview)
        .containsExactly(1, false);
    assertThat(shard.answerTo(second).hasGranted()).isFalse();
  }

  @Test
  void locksThatWaitForAHangingDatabaseHoldOthersUpOnlyOnceAndThenSeeTheirUpdatesToo() {
    shard.holdAnswers();
    write("records");
    long first = shard.send(lockAfter("records"));
    shard.send(lockAfter("records"), lockAfter("records"));
    long other = shard.send(lock(PATIENT));

    shard.pass(Duration.ofMillis(550));
    long version =
        shard
            .ask(commit(shard.answerTo(other).getGranted().getToken(), part("records", "2")))
            .getSaved()
            .getVersion();
    assertThat(version).isPositive();
    shard.pass(LONG);
    assertThat(shard.answerTo(first).hasGranted()).isFalse();
    shard.releaseAnswers();
    shard.pass(Duration.ofSeconds(1));

    assertThat(shard.answerTo(first).getGranted().getRecord().getVersion()).isEqualTo(version);
    assertThat(shard.delivered()).hasSize(2);
  }

  @Test
  void whoeverWaitsIsAnsweredAtItsTimeAtACancelAndAtTheEndOfTheReign() {
    long version = write("pharmacy");
    shard.pass(LONG);
    long patient = shard.send(lockAfter("pharmacy"));
    long cancelled = shard.send(lockAfter("pharmacy"));
    assertThat(shard.report().getLockedEntities()).isZero();

    shard.cancel(cancelled, PATIENT);
    assertThat(shard.answerTo(cancelled).getFailure().getCode()).isEqualTo(Code.LOCK_TIMEOUT);
    shard.pass(Duration.ofSeconds(29));
    assertThat(shard.answerTo(patient).hasFailure()).isFalse();
    shard.pass(LONG);
    assertThat(shard.answerTo(patient).getFailure().getDetail()).contains("'pharmacy'");

    List<Long> open =
        List.of(shard.send(lockAfter("pharmacy")), shard.send(await(version, "pharmacy")));
    shard.beginAnotherReign();
    assertThat(open)
        .extracting(id -> shard.answerTo(id).getFailure().getCode())
        .containsOnly(Code.NOT_LEADER);
  }

  @Test
  void whatIsFromBeforeALeapOfTheTokensMayHaveGoneWithTheDisks() {
    long kept = write("records");
    long lost = shard.ask(lock(PATIENT)).getGranted().getToken();
    shard.pass(LONG);

    shard.skipTokens(Shard.FORGOTTEN_TOKENS);
    assertThat(stateOf(kept, "records")).isEqualTo(State.APPLIED);
    long later = write("records");
    assertThat(codeOf(await(lost, "records"))).isEqualTo(Code.TOO_OLD);

    Database.Builder takenOver = Database.newBuilder().setId(1).setName("records");
    shard.relist(1, takenOver.setTokensAbove(later + Shard.FORGOTTEN_TOKENS));
    assertThat(codeOf(await(lost, "records"))).isEqualTo(Code.TOO_OLD);
    assertThat(codeOf(await(later + 1, "records"))).isEqualTo(Code.TOO_OLD);
  }

  @Test
  void anUpdateThatALeapHasLostDoesNotShareTheFateOfTheOneBefore() {
    long missing = write("records");
    shard.pass(LONG);
    control(QueueControl.newBuilder().addLosses(loss(missing)));
    long lost = shard.ask(lock(PATIENT)).getGranted().getToken();

    shard.skipTokens(Shard.FORGOTTEN_TOKENS);
    write("records");

    assertThat(stateOf(missing, "records")).isEqualTo(State.LOST);
    assertThat(codeOf(await(lost, "records"))).isEqualTo(Code.TOO_OLD);
  }

  @Test
  void whatCannotBeWaitedForIsRefused() {
    long version = write("records");

    assertThat(codeOf(await(version + 1, "records"))).isEqualTo(Code.INVALID);
    assertThat(codeOf(await(version, "morgue"))).isEqualTo(Code.UNKNOWN_DATABASE);
    assertThat(codeOf(lockAfter("morgue"))).isEqualTo(Code.UNKNOWN_DATABASE);
    assertThat(RequestForms.toSend(lockAfter("records")).hasLockV2()).isTrue();

    shard.relist(1, Database.newBuilder().setId(3).setName("records"));
    assertThat(codeOf(await(version, "records"))).as("In its namesake").isEqualTo(Code.INVALID);
  }

  @Test
  void theNamesThatAWriteWillWaitForAreJudgedOnlyIfItHasNoReceipt() {
    Request.Builder patch =
        Requests.patch("key", Requests.increment("records")).addThenWaitsFor("pharmacy");
    long patched = shard.ask(patch).getSaved().getVersion();
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    Request.Builder commit = commit(token, part("records", "{}")).addThenWaitsFor("pharmacy");
    assertThat(codeOf(commit.clone().addThenWaitsFor("morgue"))).isEqualTo(Code.UNKNOWN_DATABASE);
    shard.ask(commit);

    shard.relist(1, Database.newBuilder().setId(1).setName("records"));

    assertThat(shard.ask(patch).getSaved().getVersion()).isPositive().isEqualTo(patched);
    assertThat(shard.ask(commit).getSaved().getVersion()).isEqualTo(token);
    patch.getPatchBuilder().setIdempotencyKey("another");
    assertThat(codeOf(patch)).isEqualTo(Code.UNKNOWN_DATABASE);
    shard.cutOff();
    assertThat(shard.ask(patch).hasFailure()).as("A leader that may be deposed refuses").isFalse();
  }

  private long write(String database) {
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    return shard.ask(commit(token, part(database, "1"))).getSaved().getVersion();
  }

  private State stateOf(long version, String database) {
    Request.Builder look = await(version, database);
    look.getAwaitBuilder().setWaitMs(10);
    return statesIn(answerSoon(look)).get(0);
  }

  private String whyNoLock(String database) {
    Request.Builder lock = lockAfter(database);
    lock.getLockBuilder().setWaitMs(10);
    return answerSoon(lock).getFailure().getDetail();
  }

  private Response answerSoon(Request.Builder request) {
    long id = shard.send(request);
    shard.pass(MOMENT);
    return shard.answerTo(id);
  }

  private Code codeOf(Request.Builder request) {
    return shard.ask(request).getFailure().getCode();
  }

  private void control(QueueControl.Builder control) {
    assertThat(shard.control(control.setDatabase("records"))).isEmpty();
  }

  private static QueueControl.Builder giveUp(long token) {
    GiveUp.Builder wish = GiveUp.newBuilder().setEntity(PATIENT).setToken(token);
    return QueueControl.newBuilder().setGiveUp(wish.setBy("me").setReason("typo"));
  }

  private static Answer.Builder verdict(Answer.Verdict verdict) {
    return Answer.newBuilder().setVerdict(verdict);
  }

  private static Loss loss(long token) {
    return Loss.newBuilder().setEntity(PATIENT).setAfter(token - 1).setThrough(token).build();
  }

  private static List<State> statesIn(Response response) {
    return response.getDeliveries().getDatabasesList().stream()
        .map(DatabaseDelivery::getState)
        .toList();
  }
}
