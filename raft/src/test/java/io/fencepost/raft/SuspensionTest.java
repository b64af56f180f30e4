package io.fencepost.raft;

import static io.fencepost.raft.Stage.MILLISECOND;
import static io.fencepost.raft.Stage.ids;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What leaders do about silent peers, when nobody tells them to. */
class SuspensionTest extends Scene {
  static final RaftSettings IMPATIENT =
      Stage.BY_HAND.with(
          new Tolerance(2_000 * MILLISECOND, 100 * MILLISECOND, 1_000 * MILLISECOND));

  @BeforeEach
  void threeVoters() {
    begin(3, IMPATIENT);
  }

  @Test
  void aSilentVoterIsSuspendedInTimeAndTheNextLeaderTakesItBack() {
    stage.isolate(c);
    stage.pass(1_900);
    assertThat(membersOf(a)).isEqualTo(Members.of(ids(a, b, c)));
    stage.pass(300);
    assertThat(membersOf(b)).isEqualTo(without(c, a, b));
    stage.commit(a, "x");
    a.restartEmpty();
    stage.pass(200);
    stage.elect(b);

    stage.heal();

    assertThat(membersOf(c)).isEqualTo(Members.of(ids(a, b, c)));
    assertThat(c.replayed).containsExactly("x");
  }

  @Test
  void aChangeOfLeaderDoesNotBeginTheWaitAnew() {
    stage.isolate(c);
    stage.pass(1_500);
    stage.elect(b);

    stage.pass(700);

    assertThat(membersOf(b)).isEqualTo(without(c, a, b));
  }

  @Test
  void aNewLeaderThatWasCutOffItselfGivesItsPeersAMoment() {
    stage.cut(b, c);
    stage.pass(3_000);

    stage.elect(b);
    stage.pass(50);

    assertThat(b.status().latest().members()).isEqualTo(Members.of(ids(a, b, c)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderlyStopSuspendsAfterABriefSilence(boolean leads) {
    Actor stopping = leads ? a : b;
    assertThat(stopping.replica.prepareToStop()).isTrue();
    stage.isolate(c);

    int millis = 0;
    for (; millis < 1_000 && !stopping.replica.prepareToStop(); millis += 20) {
      stage.pass(20);
    }
    stopping.restart();
    stage.pass(100);

    assertThat(millis).isBetween(100, 300);
    assertThat(stopping.status().sound()).isTrue();
  }

  @Test
  void aStopWaitsForOneThatIsOnItsWayBack() {
    suspend(c);
    stage.join(c, a, b);
    assertThat(b.replica.prepareToStop()).isFalse();

    stage.pass(200);

    assertThat(b.replica.prepareToStop()).isTrue();
  }

  @Test
  void aStopWaitsForNothingWithoutAMajority() {
    stage.isolate(b);

    assertThat(b.replica.prepareToStop()).isTrue();
  }

  @Test
  void oneThatDiesAgainOnItsWayBackHoldsUpNoRestart() {
    suspend(c);
    stage.commit(a, "x");
    a.takeSnapshot();
    b.takeSnapshot();
    c.fetchesStall = true;
    stage.heal();
    assertThat(membersOf(a).learners()).containsExactly(c.id);

    stage.elect(b);
    stage.isolate(c);
    stage.pass(200);

    assertThat(membersOf(a)).isEqualTo(without(c, a, b));
  }

  @Test
  void aLeaderThatKnowsOfNoMoveLeavesItsLearnerAloneUntilThatFallsSilent() {
    a.takeSnapshot();
    b.takeSnapshot();
    d.fetchesStall = true;
    stage.seek(a, Goal.of(ids(a, b, d)));
    stage.elect(b);

    stage.pass(3_000);
    assertThat(membersOf(b).learners()).containsExactly(d.id);
    stage.isolate(d);
    stage.pass(2_200);

    assertThat(membersOf(b)).isEqualTo(Members.of(ids(a, b, c)));
  }

  @Test
  void aMoveBesideASuspendedVoterKeepsItsSeat() {
    suspend(c);

    stage.seek(a, Goal.of(ids(a, c, d)));
    assertThat(membersOf(a)).isEqualTo(without(c, a, d));
    stage.heal();

    assertThat(membersOf(a)).isEqualTo(Members.of(ids(a, c, d)));
  }

  @Test
  void aSuspendedVoterReturnsIfItsReplacementIsSilent() {
    suspend(c);
    stage.isolate(d);
    stage.seek(a, Goal.of(ids(a, b, d)));

    stage.join(c, a, b);
    stage.pass(500);

    assertThat(membersOf(a)).isEqualTo(Members.of(ids(a, b, c)));
  }

  @Test
  void twoCopiesFromTheTimeOfASuspensionLoseNothingThatCameAfterIt() {
    suspend(c);
    List<LogRecord> oldA = a.copyOfDisk();
    List<LogRecord> oldB = b.copyOfDisk();
    stage.heal();
    stage.commit(a, "x");
    stage.isolate(c);

    a.restartOn(oldA);
    b.restartOn(oldB);
    stage.pass(5_000);

    assertThat(stage.canElect(a)).isFalse();
    stage.heal();
    stage.elect(c);
    stage.pass(500);
    assertThat(a.replayed).containsExactly("x");
  }

  @Test
  void aRestartAsksTheDatabasesSinceItMayHaveEndedTheHistoryWithTheSuspendedOne() {
    suspend(c);
    b.mark = null;

    b.restartEmpty();
    stage.pass(500);
    assertThat(b.role()).isEqualTo(Role.RECOVERING);
    b.mark = Position.NONE;
    stage.pass(500);

    assertThat(b.status().sound()).isTrue();
  }

  @Test
  void ofFiveOnlyOneIsSuspendedAndYetAThirdMayRestart() {
    begin(5, IMPATIENT);
    suspend(e);
    stage.isolate(d);
    stage.pass(3_000);
    assertThat(membersOf(a)).isEqualTo(without(e, a, b, c, d));
    stage.commit(a, "x");

    c.restartEmpty();
    stage.pass(500);

    stage.commit(a, "y");
    assertThat(c.replayed).startsWith("x");
  }

  @Test
  void aSecondSilentVoterThatIsToLeaveStaysUntilItsReplacementVotes() {
    begin(5, IMPATIENT);
    suspend(e);
    stage.isolate(d);
    NodeId newcomer = new NodeId("F");
    stage.lose(envelope -> envelope.to().equals(newcomer));

    stage.seek(a, Goal.of(Set.of(a.id, b.id, c.id, e.id, newcomer)));

    assertThat(membersOf(a).voters()).as("a commit still takes three").isEqualTo(ids(a, b, c, d));
  }

  @Test
  void threeGrowToFiveBesideASuspendedVoter() {
    suspend(c);

    stage.seek(a, Goal.of(ids(a, b, c, d)));
    stage.seek(a, Goal.of(ids(a, b, c, d, e)));

    assertThat(membersOf(a)).isEqualTo(without(c, a, b, d, e));
  }

  private void suspend(Actor silent) {
    stage.isolate(silent);
    stage.pass(2_200);
    assertThat(membersOf(a).suspended()).containsExactly(silent.id);
  }

  private static Members membersOf(Actor actor) {
    return actor.status().settled().members();
  }

  private static Members without(Actor suspended, Actor... voters) {
    return Members.of(ids(voters), Set.of(), Set.of(), ids(suspended));
  }
}
