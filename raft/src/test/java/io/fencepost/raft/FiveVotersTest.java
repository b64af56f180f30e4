package io.fencepost.raft;

import static io.fencepost.raft.Stage.from;
import static io.fencepost.raft.Stage.of;
import static io.fencepost.raft.Stage.to;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.raft.Message.Append;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restarted replica need not hear everyone, so those whom it missed must learn of its restart.
 */
class FiveVotersTest extends Scene {
  @BeforeEach
  void fiveVoters() {
    begin(5);
  }

  @Test
  void withOneDownTheOthersRestartInTurnAndTheShardServes() {
    stage.isolate(e);
    for (Actor actor : List.of(b, c, d)) {
      actor.restartEmpty();
      stage.pass(200);
      stage.commit(a, "x");
      assertThat(actor.status().sound()).isTrue();
    }
  }

  @Test
  void fourAnswersAreNotEnoughIfTwoOfThemAreInDoubt() {
    stage.isolate(e);
    b.restart();
    c.restart();
    stage.pass(500);

    assertThat(b.status().waitingFor()).containsExactly(e.id);
  }

  @Test
  void aReplicaThatWaitsSeldomAsksThoseWhoHaveAnswered() {
    stage.isolate(e);
    b.restart();
    c.restart();
    stage.pass(500);
    stage.sent.clear();

    stage.pass(1_000);

    assertThat(stage.sent)
        .filteredOn(from(b).and(to(d)).and(of(Message.Question.class)))
        .hasSizeBetween(1, 3);
  }

  @Test
  void afterAPowerCutFourGoOnWithoutTheFifthThoughOneHasAnOldDisk() {
    begin(5, SuspensionTest.IMPATIENT);
    List<LogRecord> old = b.copyOfDisk();
    commitOnlyOnABAndC();
    b.restartOn(old);
    List.of(c, d, e).forEach(Actor::restart);

    stage.pass(900);
    assertThat(c.status().waitingFor()).containsExactly(a.id);
    stage.pass(500);

    assertThat(stage.canElect(d)).isFalse();
    stage.elect(c);
    stage.pass(200);
    assertThat(b.replayed).containsExactly("x");
  }

  @Test
  void fourWaitForTheFifthIfOneHasLostItsDisk() {
    begin(5, SuspensionTest.IMPATIENT);
    List<LogRecord> old = b.copyOfDisk();
    commitOnlyOnABAndC();
    b.restartOn(old);
    c.restartEmpty();

    stage.pass(5_000);

    assertThat(stage.canElect(d)).isFalse();
  }

  @Test
  void threeNeverGoOnAfterAPowerCut() {
    begin(5, SuspensionTest.IMPATIENT);
    List<LogRecord> old = b.copyOfDisk();
    commitOnlyOnABAndC();
    stage.isolate(c);
    b.restartOn(old);

    stage.pass(5_000);

    assertThat(stage.canElect(d)).isFalse();
  }

  @Test
  void aMarkStopsFourOfWhomTwoHaveOldDisks() {
    begin(5, SuspensionTest.IMPATIENT);
    List<LogRecord> oldB = b.copyOfDisk();
    List<LogRecord> oldC = c.copyOfDisk();
    commitOnlyOnABAndC();
    b.mark = a.status().last();
    c.mark = b.mark;
    b.restartOn(oldB);
    c.restartOn(oldC);

    stage.pass(5_000);

    assertThat(stage.canElect(d)).isFalse();
  }

  /** And then A is lost. */
  private void commitOnlyOnABAndC() {
    stage.cut(a, d, e);
    stage.commit(a, "x");
    stage.isolate(a);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForgottenVoteDoesNotElectACandidateThatTheVoterMissed(boolean voteComesLate) {
    List<LogRecord> old = b.copyOfDisk();
    stage.cut(e, a, d);
    stage.hold(from(e).and(to(c)).or(from(b).and(to(e)).and(late -> voteComesLate)));
    stage.stand(e);
    stage.lose(from(b).and(to(e)).or(from(e).and(to(b))).or(of(Append.class)));
    b.restartOn(old);
    stage.pass(200);
    stage.cut(d, c);
    stage.elect(d);

    stage.hold(from(b).and(to(e)));
    stage.settle();
    stage.hold(envelope -> false);
    stage.settle();

    assertThat(e.status().term()).isEqualTo(d.status().term());
    assertThat(e.role()).isEqualTo(Role.CANDIDATE);
  }

  @Test
  void aForgottenAcknowledgementCommitsNothingAtALeaderThatTheReplicaMissed() {
    List<LogRecord> old = b.copyOfDisk();
    stage.lose(from(a).and(to(c, d, e)));
    a.propose("x");
    stage.settle();
    stage.cut(a, b, d, e);
    stage.join(a, d);
    stage.lose(from(a).or(to(a)));
    b.restartOn(old);
    stage.pass(200);
    assertThat(b.status().sound()).isTrue();

    stage.lose(from(a).and(to(d)));
    stage.pass(200);

    assertThat(c.status().last()).isEqualTo(a.status().last());
    assertThat(a.replayed).as("what only A and C hold").isEmpty();
  }
}
