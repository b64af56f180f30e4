package io.fencepost.raft;

import static io.fencepost.raft.Stage.bringing;
import static io.fencepost.raft.Stage.from;
import static io.fencepost.raft.Stage.of;
import static io.fencepost.raft.Stage.to;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.raft.Message.Accepted;
import io.fencepost.raft.Message.Voted;
import java.util.List;
import org.junit.jupiter.api.Test;

class UselessLeaderTest extends Scene {
  @Test
  void aLeaderThatCommitsNothingIsNotItsOwnSuccessor() {
    begin(3, RaftSettings.DEFAULTS);
    stage.lose(from(a).and(bringing(entry -> true)));
    a.propose("x");

    stage.pass(3_000);

    assertThat(a.role()).isEqualTo(Role.FOLLOWER);
    assertThat(b.ledTerm + c.ledTerm).isPositive();
  }

  @Test
  void anHeirThatLacksACommittedEntryLosesToTheVoterThatHasIt() {
    begin(3, RaftSettings.DEFAULTS);
    stage.lose(from(a).and(to(b)).and(bringing(entry -> true)));
    stage.commit(a, "x");

    a.replica.standAside(true);
    a.replica.abdicate(b.id);
    assertThat(a.ledTerm).isZero();
    stage.pass(500);

    assertThat(c.ledTerm).isPositive();
    assertThat(b.replayed).contains("x");
  }

  @Test
  void anElectionWaitsForVotesAsLongAsRoundsAreMeasuredToTake() {
    begin(3, RaftSettings.DEFAULTS);
    long term = a.ledTerm;
    List.of(a, b, c).forEach(actor -> actor.roundNanos = 250 * Stage.MILLISECOND);
    stage.hold(of(Voted.class));

    a.replica.abdicate(b.id);
    stage.pass(1_000);
    stage.heal();

    assertThat(b.ledTerm).isEqualTo(term + 1);
  }

  @Test
  void aLeaderOfASlowMajorityStays() {
    begin(3, RaftSettings.DEFAULTS);
    long term = a.ledTerm;
    a.roundNanos = 1_500 * Stage.MILLISECOND;
    stage.hold(of(Accepted.class));

    a.propose("x");
    stage.pass(3_000);
    stage.heal();

    assertThat(a.ledTerm).isEqualTo(term);
    assertThat(a.replayed).contains("x");
  }
}
