package io.fencepost.raft;

import static io.fencepost.raft.Stage.HISTORY;
import static io.fencepost.raft.Stage.bringing;
import static io.fencepost.raft.Stage.from;
import static io.fencepost.raft.Stage.ids;
import static io.fencepost.raft.Stage.of;
import static io.fencepost.raft.Stage.to;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.raft.Message.Accepted;
import io.fencepost.raft.Message.Answer;
import io.fencepost.raft.Message.Append;
import io.fencepost.raft.Message.PreVote;
import io.fencepost.raft.Message.PreVoted;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Moves, suspensions and tombstones, and restarts in the midst of them. */
class MembersTest extends Scene {
  private static final Predicate<Envelope> JOINT =
      bringing(entry -> entry.members() != null && entry.members().isJoint());

  @Test
  void aLeaderThatIsToLeaveHandsOverAndIsThenTombstoned() {
    stage.commit(a, "x");
    Goal goal = Goal.of(ids(b, c, d));
    stage.seek(a, goal);
    assertThat(a.status().latest().members().learners()).containsExactly(d.id);
    stage.seek(b, goal);
    a.replica.peerLeads(b.id, b.replica.leadOf(a.id));
    stage.pass(500);

    assertThat(b.status().settled().members()).isEqualTo(Members.of(ids(b, c, d)));
    assertThat(d.replayed).containsExactly("x");
    assertThat(a.role()).isEqualTo(Role.REMOVED);
    a.restart();
    assertThat(a.role()).isEqualTo(Role.REMOVED);
  }

  @Test
  void aSoleVoterGrowsToThreeAndMovesAwayAltogether() {
    begin(1);
    stage.commit(a, "x");
    Goal goal = Goal.of(ids(b, c, d));
    stage.seek(a, goal);
    stage.seek(b, goal);

    assertThat(b.status().settled().members()).isEqualTo(Members.of(ids(b, c, d)));
    assertThat(b.replayed).containsExactly("x");
  }

  @Test
  void aLearnerCountsForNothingUntilItHasCaughtUp() {
    a.takeSnapshot();
    d.fetchesStall = true;
    stage.seek(a, Goal.of(ids(a, b, d)));
    assertThat(a.status().latest().members().voters()).isEqualTo(ids(a, b, c));

    stage.lose(to(b, c));
    BooleanSupplier confirmed = a.confirm();
    stage.pass(200);
    assertThat(confirmed.getAsBoolean()).isFalse();
  }

  @Test
  void whileTheVotersChangeAConfirmationAndACommitNeedBothHalves() {
    stage.lose(JOINT);
    stage.seek(a, Goal.of(ids(a, b, d)));
    assertThat(a.status().latest().members().isJoint()).isTrue();

    for (Actor onlyPeer : List.of(c, d)) {
      stage.lose(from(a).and(to(onlyPeer).negate()));
      a.propose("x");
      BooleanSupplier confirmed = a.confirm();
      stage.lose(from(a).and(to(onlyPeer).negate()).or(of(Accepted.class).and(from(c))));
      stage.pass(200);
      assertThat(confirmed.getAsBoolean()).as("confirmed by A and %s", onlyPeer.id).isFalse();
      assertThat(a.replayed).isEmpty();
    }
  }

  @Test
  void aLearnerThatHasNotHeardOfItsPromotionStillVotes() {
    stage.lose(to(d).and(sent -> a.status().latest().members().isVoter(d.id)));
    stage.seek(a, Goal.of(ids(a, b, d)));
    stage.isolate(a);
    stage.isolate(c);
    stage.lose(of(Append.class));
    assertThat(d.status().latest().members().learners()).containsExactly(d.id);

    assertThat(stage.canElect(b)).isTrue();
  }

  @Test
  void aPreVoteGoesToACandidateOfWhichTheVoterHasNeverHeard() {
    stage.isolate(c);
    stage.deliver(
        new Envelope(
            d.id,
            c.id,
            HISTORY,
            Restarts.NONE,
            new PreVote(c.status().term(), new Position(2, 9))));

    assertThat(stage.sent(to(d).and(of(PreVoted.class))))
        .singleElement()
        .matches(sent -> ((PreVoted) sent.message()).granted());
  }

  @Test
  void aRestartWaitsForALearnerThatOnlyAnUncommittedEntryOfAnotherNames() {
    stage.lose(of(Append.class));
    stage.seek(a, Goal.of(ids(a, b, d)));
    stage.isolate(d);
    b.restart();
    stage.pass(200);

    assertThat(b.status().waitingFor()).containsExactly(d.id);
  }

  @Test
  void aRemovalThatIsNotCommittedReleasesNobodyAndDeletesNothing() {
    stage.lose(bringing(entry -> entry.members() != null && !entry.members().lists(c.id)));
    stage.seek(a, Goal.of(ids(a, b, d)));
    assertThat(a.status().latest().members().lists(c.id)).isFalse();
    c.replica.peerLeads(a.id, Lead.NONE);
    stage.pass(1_000);
    assertThat(c.role()).isEqualTo(Role.FOLLOWER);

    stage.isolate(c);
    b.restart();
    stage.pass(200);
    assertThat(b.status().waitingFor()).containsExactly(c.id);
  }

  @Test
  void anOldDiskDoesNotWaitForAMemberWhoseRemovalIsSettled() {
    List<LogRecord> old = b.copyOfDisk();
    stage.seek(a, Goal.of(ids(a, b, d)));
    stage.isolate(c);
    b.restartOn(old);
    stage.pass(200);

    assertThat(b.status().sound()).isTrue();
  }

  @Test
  void aTombstoneSendsAnOldDiskOnToThePresentMembers() {
    List<LogRecord> old = b.copyOfDisk();
    stage.isolate(c);
    stage.seek(a, Goal.of(ids(a, b, d)));
    stage.elect(d);
    stage.seek(d, Goal.of(ids(b, d, e)));
    a.replica.peerLeads(d.id, Lead.NONE);
    stage.pass(500);
    assertThat(a.role()).isEqualTo(Role.REMOVED);
    stage.commit(d, "x");

    stage.cut(b, d, e);
    stage.join(c, a, b);
    stage.lose(from(c).and(to(a)));
    b.restartOn(old);
    stage.pass(100);

    assertThat(b.status().waitingFor()).isEqualTo(ids(d, e));
  }

  @Test
  void withADeadVoterSuspendedEitherSurvivorMayComeBackOnAnEmptyDisk() {
    stage.isolate(c);
    stage.seek(a, Goal.of(ids(a, b, c)).suspending(ids(c)));
    stage.commit(a, "x");
    b.restartEmpty();
    stage.pass(500);
    a.restartEmpty();
    stage.pass(500);
    stage.elect(b);
    stage.pass(500);
    assertThat(a.replayed).containsExactly("x");

    stage.heal();
    assertThat(c.role()).as("it keeps its data").isEqualTo(Role.FOLLOWER);
    stage.seek(b, Goal.of(ids(a, b, c)));
    assertThat(c.status().settled().members()).isEqualTo(Members.of(ids(a, b, c)));
  }

  @Test
  void twoSurvivorsThatAreBothInDoubtMustHearTheSuspendedOne() {
    stage.isolate(c);
    stage.seek(a, Goal.of(ids(a, b, c)).suspending(ids(c)));
    a.restart();
    b.restart();
    stage.pass(500);

    assertThat(a.status().waitingFor()).containsExactly(c.id);
  }

  @Test
  void aSuspendedReplicaIsTombstonedOnlyOnceItsReplacementVotes() {
    stage.isolate(c);
    a.takeSnapshot();
    d.fetchesStall = true;
    stage.seek(a, Goal.of(ids(a, b, d)));
    stage.heal();
    assertThat(c.role()).isEqualTo(Role.FOLLOWER);

    d.fetchesStall = false;
    stage.pass(1_000);

    assertThat(a.status().settled().members()).isEqualTo(Members.of(ids(a, b, d)));
    assertThat(c.role()).isEqualTo(Role.REMOVED);
  }

  @Test
  void aLearnerThatOnlyAReplacedEntryNamedDeletesItsData() {
    stage.lose(of(Append.class).and(to(b, c)));
    stage.seek(a, Goal.of(ids(a, b, d)));
    assertThat(d.status().latest().members().learners()).containsExactly(d.id);
    stage.cut(a, d);
    stage.lose(from(a));
    stage.elect(b);

    stage.heal();

    assertThat(d.role()).isEqualTo(Role.REMOVED);
  }

  @Test
  void statusNamesTheLostDisksIfOnlyALearnerStillHasTheData() {
    stage.lose(from(d).and(sent -> sent.message() instanceof Accepted reply && reply.sound()));
    stage.seek(a, Goal.of(ids(a, b, d)));
    assertThat(d.status().sound()).isTrue();
    for (Actor voter : List.of(a, b, c)) {
      voter.open(List.of(), Actor.read(voter.copyOfDisk()).damaged(), Start.GUARDED);
    }
    stage.pass(1_000);

    assertThat(a.status().lostDisks()).isEqualTo(ids(a, b, c));
  }

  @Test
  void aRemovedReplicaThatIsWantedAgainWaitsForSlowAnswersAndJoins() {
    stage.seek(a, Goal.of(ids(a, b, d)));
    c.replica.peerLeads(a.id, Lead.NONE);
    stage.pass(500);
    stage.hold(of(Answer.class));
    stage.seek(a, Goal.of(ids(a, b, c)));
    stage.lose(to(c));

    stage.hold(envelope -> false);
    stage.settle();

    assertThat(c.role()).isEqualTo(Role.FOLLOWER);
  }
}
