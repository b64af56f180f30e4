package io.fencepost.raft;

import static io.fencepost.raft.Stage.HISTORY;
import static io.fencepost.raft.Stage.from;
import static io.fencepost.raft.Stage.of;
import static io.fencepost.raft.Stage.to;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.raft.Message.Append;
import io.fencepost.raft.Message.Checked;
import io.fencepost.raft.Message.PreVote;
import io.fencepost.raft.Message.VoteRequest;
import io.fencepost.raft.Message.Voted;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ElectionTest extends Scene {
  @Test
  void aReplicaThatWasCutOffRaisesNoTermAndDeposesNobody() {
    begin(3, RaftSettings.DEFAULTS);
    long term = a.ledTerm;
    stage.cut(c, a);
    stage.pass(3_000);
    stage.heal();

    assertThat(stage.sent(from(c).and(of(PreVote.class)))).isNotEmpty();
    assertThat(a.ledTerm).isEqualTo(term);
    assertThat(c.status().leader()).isEqualTo(a.id);
  }

  @Test
  void aLeaderWithoutAQuorumStepsDownAndTheOthersElectTheBetterLog() {
    begin(3, RaftSettings.DEFAULTS);
    stage.lose(to(b));
    stage.commit(a, "x");
    stage.lose(envelope -> false);

    stage.isolate(a);
    stage.pass(100);

    assertThat(a.ledTerm).isZero();
    assertThat(c.ledTerm).isPositive();
  }

  @Test
  void theHeirIsElectedThoughTheOtherVoterMissesTheLeaderSoonerOrLater() {
    for (int scene = 0; scene < 4; scene++) {
      begin(3, RaftSettings.DEFAULTS);
      Actor heir = scene < 2 ? b : c;
      Actor other = scene < 2 ? c : b;
      lineUp(a, heir, other);

      stage.cut(a, scene % 2 == 0 ? heir : other);
      stage.pass(10);
      stage.lose(of(PreVote.class));
      stage.pass(60);
      stage.lose(envelope -> false);
      stage.isolate(a);
      stage.pass(60);

      assertThat(heir.ledTerm).as("the heir's term in scene %d", scene).isPositive();
    }
  }

  @Test
  void aRefusedPreCandidateAsksToBeWokenForItsNextTry() {
    begin(3, RaftSettings.DEFAULTS);
    lineUp(a, b, c);
    stage.cut(a, b);
    stage.pass(30);

    assertThat(b.role()).isEqualTo(Role.PRE_CANDIDATE);
    assertThat(b.nanosToNextTick).isLessThanOrEqualTo(stage.settings.retryNanos());
  }

  @Test
  void nobodyWaitsForAnHeirThatCannotWin() {
    begin(3, RaftSettings.DEFAULTS);
    lineUp(a, b, c);
    stage.lose(to(b));
    stage.commit(a, "x");
    stage.lose(envelope -> false);

    stage.isolate(a);
    stage.pass(50);

    assertThat(c.ledTerm).isPositive();
  }

  @Test
  void afterAPowerCutTheFirstInLineWaitsForNoTimeOut() {
    begin(3, RaftSettings.DEFAULTS);
    stage.commit(a, "x");
    List.of(a, b, c).forEach(Actor::restart);
    lineUp(b, c, a);

    stage.pass(30);

    assertThat(b.ledTerm).isPositive();
  }

  @Test
  void theFirstInLineThatRestartsAloneDeposesNobody() {
    begin(3, RaftSettings.DEFAULTS);
    long term = a.ledTerm;
    b.restart();
    lineUp(b, c, a);
    stage.hold(of(Append.class));
    stage.pass(100);
    stage.heal();

    assertThat(stage.sent(from(b).and(of(PreVote.class)))).isNotEmpty();
    assertThat(a.ledTerm).isEqualTo(term);
  }

  private void lineUp(Actor... succession) {
    for (Actor actor : succession) {
      actor.replica.lineUp(Stream.of(succession).map(it -> it.id).toList());
    }
  }

  @Test
  void aFollowerThatAsksGetsTheLeadButNotWhileAnotherCopiesASnapshot() {
    stage.isolate(c);
    stage.commit(a, "x", "y");
    a.takeSnapshot();
    c.fetchesStall = true;
    stage.heal();
    b.replica.askForLead();
    stage.pass(100);
    assertThat(a.ledTerm).isPositive();

    c.fetchesStall = false;
    stage.pass(100);
    b.replica.askForLead();
    stage.pass(100);

    assertThat(b.ledTerm).isPositive();
  }

  @Test
  void aHigherTermWithAWorseLogDoesNotKeepItsReplicaOut() {
    begin(3, RaftSettings.DEFAULTS);
    stage.isolate(c);
    stage.commit(a, "x");
    IntStream.range(0, 5).forEach(times -> stage.stand(c));

    stage.heal();

    assertThat(c.replayed).containsExactly("x");
  }

  @Test
  void theDigestShowsALeaderThatNoLongerLeads() {
    begin(3, RaftSettings.DEFAULTS);
    stage.pass(100);
    stage.lose(from(a));
    a.restart();
    stage.pass(1_000);
    assertThat(b.status().leader()).isEqualTo(a.id);

    List.of(b, c).forEach(actor -> actor.replica.peerLeads(a.id, a.replica.leadOf(actor.id)));
    stage.pass(500);

    assertThat(b.ledTerm + c.ledTerm).isPositive();
  }

  @Test
  void aVoteAndItsRequestWaitForTheSync() {
    stage.sent.clear();
    stage.isolate(a);
    b.diskStalls = true;
    c.diskStalls = true;
    stage.stand(b);
    assertThat(stage.sent(of(VoteRequest.class))).isEmpty();

    b.diskStalls = false;
    stage.settle();
    assertThat(stage.sent(of(Voted.class))).isEmpty();

    c.diskStalls = false;
    stage.settle();
    assertThat(b.role()).isEqualTo(Role.LEADER);
  }

  @Test
  void timeOutsGrowUntilVerySlowDisksCanElectAndCommit() {
    begin(3, RaftSettings.DEFAULTS);
    stage.isolate(a);
    b.diskStalls = true;
    c.diskStalls = true;
    for (int syncs = 0; syncs < 100 && b.ledTerm + c.ledTerm == 0; syncs++) {
      int[] begun = {b.recordsStored(), c.recordsStored()};
      stage.pass(3_000);
      b.syncThrough(begun[0]);
      c.syncThrough(begun[1]);
      stage.settle();
    }

    assertThat(b.ledTerm + c.ledTerm).isPositive();
  }

  @Test
  void aLeaderThatCommitsNothingStepsDownThoughItIsConfirmed() {
    begin(3, RaftSettings.DEFAULTS);
    b.diskStalls = true;
    c.diskStalls = true;
    a.propose("x");
    stage.pass(1_900);
    BooleanSupplier confirmed = a.confirm();
    stage.settle();
    assertThat(confirmed.getAsBoolean()).isTrue();

    stage.pass(200);

    assertThat(a.ledTerm).isZero();
  }

  @Test
  void aRequestIsNotConfirmedByARoundThatBeganBeforeIt() {
    stage.hold(of(Checked.class));
    BooleanSupplier first = a.confirm();
    stage.settle();
    stage.lose(from(a).or(to(a)));
    stage.elect(b);
    BooleanSupplier second = a.confirm();

    stage.hold(envelope -> false);
    stage.pass(200);

    assertThat(first.getAsBoolean()).isTrue();
    assertThat(second.getAsBoolean()).isFalse();
  }

  @Test
  void aNewLeaderServesOnlyOnceItHasReplayedAllThatWasCommitted() {
    stage.commit(a, "x");
    stage.lose(of(Append.class));
    stage.elect(b);
    assertThat(b.replayed).isEmpty();
    assertThat(b.replica.confirm(b.status().term(), () -> {})).isFalse();

    stage.heal();

    assertThat(b.replayed).containsExactly("x");
    assertThat(b.ledTerm).isPositive();
  }

  @Test
  void aTransferWaitsForTheSuccessorAndLosesNothingThatWasProposed() {
    stage.lose(to(c));
    IntStream.range(0, 50).forEach(number -> stage.commit(a, "x"));
    a.replica.transferTo(c.id);
    stage.commit(a, "meanwhile");
    a.propose("last");

    stage.heal();

    assertThat(c.ledTerm).isPositive();
    assertThat(c.replayed).endsWith("meanwhile", "last");
  }

  @Test
  void aLeaderThatHasYetToServeHandsOverWithoutReplaying() {
    b.replayStalls = true;
    stage.commit(a, "x");
    a.replica.transferTo(b.id);
    stage.pass(10);
    assertThat(b.role()).isEqualTo(Role.LEADER);

    b.replica.transferTo(c.id);
    stage.pass(10);

    assertThat(c.ledTerm).isPositive();
    assertThat(c.replayed).endsWith("x");
    assertThat(b.replayed).doesNotContain("x");
  }

  @Test
  void aTransferToADeadVoterIsGivenUpAndTheReignGoesOn() {
    begin(3, RaftSettings.DEFAULTS);
    long term = a.ledTerm;
    stage.isolate(c);
    a.replica.transferTo(c.id);
    stage.pass(3_000);
    stage.heal();

    assertThat(a.ledTerm).isEqualTo(term);
  }

  @Test
  void aReplicaThatStandsAsideLetsTheOtherLeadButLeadsIfOnlyItCan() {
    begin(3, RaftSettings.DEFAULTS);
    b.replica.standAside(true);
    stage.isolate(a);
    stage.pass(500);
    assertThat(c.ledTerm).isPositive();

    stage.commit(c, "x");
    stage.isolate(c);
    stage.join(a, b);
    stage.pass(5_000);
    assertThat(b.ledTerm).isPositive();
  }

  @Test
  void aReplicaThatNoLongerStandsAsideDoesNotWaitOutItsLongTimeOut() {
    begin(3, RaftSettings.DEFAULTS);
    b.replica.standAside(true);
    c.replica.standAside(true);
    stage.isolate(a);
    stage.pass(300);
    assertThat(b.ledTerm).isZero();

    b.replica.standAside(false);
    stage.pass(400);

    assertThat(b.ledTerm).isPositive();
  }

  @Test
  void messagesOfAnotherHistoryOrForAnotherNodeAreIgnored() {
    Message request = new VoteRequest(99, new Position(98, 98));
    b.replica.step(new Envelope(c.id, b.id, HISTORY + 1, Restarts.NONE, request));
    b.replica.step(new Envelope(c.id, a.id, HISTORY, Restarts.NONE, request));

    assertThat(b.status().term()).isEqualTo(a.ledTerm);
  }
}
