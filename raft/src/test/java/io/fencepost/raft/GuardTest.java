package io.fencepost.raft;

import static io.fencepost.raft.Stage.HISTORY;
import static io.fencepost.raft.Stage.from;
import static io.fencepost.raft.Stage.ids;
import static io.fencepost.raft.Stage.of;
import static io.fencepost.raft.Stage.to;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.raft.Message.Answer;
import io.fencepost.raft.Message.Append;
import io.fencepost.raft.Message.Voted;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts among fixed members. Each scene goes wrong without one of the guard's rules. */
class GuardTest extends Scene {
  @Test
  void aRestartedReplicaWaitsForEveryoneAndSaysForWhom() {
    stage.isolate(c);
    List<LogRecord> old = b.copyOfDisk();
    stage.commit(a, "x");
    stage.isolate(a);
    b.restartOn(old);
    stage.join(b, c);
    stage.pass(500);

    assertThat(b.status().waitingFor()).containsExactly(a.id);
    assertThat(stage.canElect(c)).isFalse();
  }

  @Test
  void itAsksEvenAPeerThatIsTooSickToTakePart() {
    b.sickPeers.add(c.id);
    b.restart();
    stage.pass(500);

    assertThat(b.role()).isEqualTo(Role.FOLLOWER);
  }

  @Test
  void itDoesNotVoteAgainInATermWhoseVoteItForgot() {
    List<LogRecord> old = b.copyOfDisk();
    a.restart();
    stage.settle();
    stage.cut(a, c);
    stage.hold(of(Voted.class));
    stage.stand(a);
    b.restartOn(old);
    stage.pass(100);
    assertThat(b.role()).isEqualTo(Role.FOLLOWER);
    stage.stand(c);

    stage.hold(envelope -> false);
    stage.lose(of(Append.class));
    stage.settle();

    assertThat(List.of(a.role(), c.role())).containsOnlyOnce(Role.LEADER);
  }

  @Test
  void itNeitherAcknowledgesNorConfirmsALeaderThatItHelpedToDepose() {
    List<LogRecord> old = b.copyOfDisk();
    stage.lose(to(a).and(of(Message.InTerm.class)));
    stage.elect(c);
    stage.commit(c, "x");
    b.restartOn(old);
    stage.lose(of(Message.InTerm.class).and(from(c).or(to(c))));
    stage.hold(of(Answer.class));

    a.propose("y");
    BooleanSupplier confirmed = a.confirm();
    stage.pass(200);
    stage.hold(envelope -> false);
    stage.pass(200);

    assertThat(a.replayed).isEmpty();
    assertThat(confirmed.getAsBoolean()).isFalse();
  }

  @Test
  void anAnswerFromBeforeTheStartDoesNotCount() {
    b.restart();
    stage.settle();
    List<Envelope> answers = stage.sent(of(Answer.class).and(to(b)));
    stage.isolate(b);
    b.restart();

    answers.forEach(stage::deliver);
    stage.settle();

    assertThat(b.role()).isEqualTo(Role.RECOVERING);
  }

  @Test
  void anAnswerWaitsUntilAllThatItTellsOfIsSynced() {
    a.diskStalls = true;
    stage.commit(a, "x");
    b.restartEmpty();
    stage.pass(200);

    assertThat(b.status().waitingFor()).containsExactly(a.id);
  }

  @Test
  void aPowerCutOfAllNeedsNoOperator() {
    stage.commit(a, "x");
    List.of(a, b, c).forEach(Actor::restart);
    stage.pass(200);

    stage.elect(b);

    assertThat(b.replayed).containsExactly("x");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostDiskBesideOneThatMayBeOldOrLostMakesTheShardWait(boolean bothLost) {
    stage.isolate(c);
    List<LogRecord> old = b.copyOfDisk();
    stage.commit(a, "x");
    a.restartEmpty();
    b.restartOn(bothLost ? List.of(ReplicaState.empty(HISTORY)) : old);
    stage.heal();

    assertThat(b.status().lostDisks()).isEqualTo(bothLost ? ids(a, b) : ids(a));
    assertThat(stage.canElect(c)).isFalse();
  }

  @Test
  void aLostDiskStaysLostUntilItHasCaughtUpAlsoAcrossARestart() {
    stage.isolate(c);
    List<LogRecord> old = a.copyOfDisk();
    stage.commit(a, "x");
    stage.lose(of(Message.InTerm.class));
    stage.join(b, c);
    b.restartEmpty();
    stage.pass(100);
    assertThat(b.role()).isEqualTo(Role.FOLLOWER);

    b.restart();
    a.restartOn(old);
    stage.heal();

    assertThat(stage.canElect(c)).isFalse();
  }

  @Test
  void twoDamagedDisksGoOnIfTheThirdHasAllThatTheyRecall() {
    stage.commit(a, "x");
    for (Actor damaged : List.of(a, b)) {
      damaged.open(List.of(), Actor.read(damaged.copyOfDisk()).damaged(), Start.GUARDED);
    }
    stage.pass(200);
    stage.elect(c);
    stage.pass(200);

    assertThat(a.replayed).containsExactly("x");
  }

  @Test
  void aFloorThatWasNeverCommittedAndIsGoneIsLowered() {
    stage.lose(of(Append.class));
    a.propose("x");
    List<LogRecord> old = a.copyOfDisk();
    stage.settle();
    b.restart();
    stage.pass(100);
    c.restart();
    stage.pass(100);
    a.restartOn(old);

    stage.heal();

    assertThat(stage.canElect(b)).isTrue();
  }

  @Test
  void aNoteLetsAReplicaGoOnWhileAnotherIsDown() {
    stage.isolate(c);
    stage.commit(a, "x");
    assertThat(requireNonNull(b.note).sound()).isTrue();
    b.open(b.copyOfDisk(), Actor.read(b.copyOfDisk()), Start.TRUSTED);

    stage.commit(a, "y");
  }

  @Test
  void aNoteDoesNotVouchForAFloorThatIsReachedOnlyInMemory() {
    List<LogRecord> old = b.copyOfDisk();
    stage.commit(a, "x");
    stage.lose(of(Append.class));
    b.restartOn(old);
    stage.settle();
    b.diskStalls = true;
    stage.heal();
    assertThat(b.status().sound()).isTrue();

    b.syncThrough(b.copyOfDisk().size());
    assertThat(requireNonNull(b.note).sound()).isFalse();
    b.syncThrough(b.recordsStored());
    assertThat(requireNonNull(b.note).sound()).isTrue();
  }

  @Test
  void twoOldDisksThatTheirNotesShowMakeTheShardWait() {
    stage.isolate(c);
    Map<Actor, List<LogRecord>> old = Map.of(a, a.copyOfDisk(), b, b.copyOfDisk());
    stage.commit(a, "x");
    old.forEach(
        (actor, disk) ->
            actor.open(disk, Actor.read(disk).behind(requireNonNull(actor.note)), Start.GUARDED));
    stage.heal();

    assertThat(a.status().lostDisks()).isEqualTo(ids(a, b));
  }

  @Test
  void whenAMajorityHasRestartedItWaitsForADatabaseWhoseMarkIsAFloor() {
    stage.isolate(c);
    Map<Actor, List<LogRecord>> old = Map.of(a, a.copyOfDisk(), b, b.copyOfDisk());
    stage.commit(a, "x");
    Position committed = a.status().last();
    old.forEach(Actor::restartOn);
    old.keySet().forEach(actor -> actor.mark = null);
    stage.heal();
    assertThat(a.status().waitsForMarks()).isTrue();

    old.keySet().forEach(actor -> actor.mark = committed);
    stage.pass(100);
    old.keySet().forEach(actor -> actor.mark = null);
    stage.pass(2_000);

    assertThat(List.of(a, b, c)).noneMatch(stage::canElect);
  }

  @Test
  void aFloorWhoseHolderComesBackOnAnOldDiskIsLoweredOnlyOnceTheMarksAllowIt() {
    stage.lose(Stage.of(Message.Append.class).and(Stage.to(c)));
    Map<Actor, List<LogRecord>> old = Map.of(a, a.copyOfDisk(), b, b.copyOfDisk());
    stage.commit(a, "x");
    stage.lose(Stage.of(Message.Append.class));
    List.of(a, b, c).forEach(actor -> actor.mark = null);
    b.restartOn(requireNonNull(old.get(b)));
    stage.pass(100);
    a.restartOn(requireNonNull(old.get(a)));
    stage.heal();

    assertThat(List.of(a, b, c)).noneMatch(stage::canElect);

    List.of(a, b, c).forEach(actor -> actor.mark = Position.NONE);
    stage.pass(1_000);
    stage.elect(b);
  }

  @Test
  void aPeerThatStopsDuringTheWaitForTheMarksMustBeHeardAgain() {
    stage.isolate(c);
    Map<Actor, List<LogRecord>> old = Map.of(a, a.copyOfDisk(), b, b.copyOfDisk());
    stage.commit(a, "x");
    List<LogRecord> latest = a.copyOfDisk();
    old.forEach(Actor::restartOn);
    old.keySet().forEach(actor -> actor.mark = null);
    stage.heal();

    stage.isolate(a);
    a.restartOn(latest);
    old.keySet().forEach(actor -> actor.mark = Position.NONE);
    stage.pass(100);
    assertThat(List.of(b, c)).noneMatch(stage::canElect);

    stage.heal();
    stage.elect(a);
  }

  @Test
  void oneRestartAsksNoDatabase() {
    b.mark = null;
    b.restart();
    stage.pass(100);

    assertThat(b.status().sound()).isTrue();
  }

  @Test
  void aProcessThatIsShownToHaveGoneBackStopsLeadingAndAsksAgain() {
    stage.isolate(c);

    a.replica.wentBack();
    stage.pass(200);

    assertThat(a.ledTerm).isZero();
    assertThat(a.status().waitingFor()).containsExactly(c.id);
    assertThat(requireNonNull(a.note).sound()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(Start.class)
  void foundersThatLackTheFirstSnapshotElectNobodyAndNameItsLostHolder(Start start) {
    Snapshot first = Snapshot.founding(new Position(1, 1), Members.of(ids(a, b, c)));
    ReplicaState founder = ReplicaState.founder(HISTORY, first, /* holdsIt= */ false);
    a.restartEmpty();
    List.of(b, c).forEach(it -> it.open(List.of(founder), StoredReplica.of(founder), start));
    stage.pass(1_000);

    assertThat(List.of(a, b, c)).noneMatch(stage::canElect);
    assertThat(a.status().lostDisks()).containsExactly(a.id);
  }

  @Test
  void aChildIsTrustedOnlyIfNoEarlierStartCanHaveFoundedIt() {
    ReplicaState child =
        ReplicaState.founder(
            HISTORY, Snapshot.founding(new Position(1, 1), Members.of(ids(a, b, c))), true);
    stage.commit(a, "split");
    long split = a.status().last().index();
    assertThat(b.replica.foundChild(child, split))
        .isEqualTo(new Founding(StoredReplica.of(child), Start.TRUSTED));

    b.restart();
    stage.pass(100);
    assertThat(b.replica.foundChild(child, split))
        .isEqualTo(new Founding(StoredReplica.of(child), Start.GUARDED));
    assertThat(b.replica.foundChild(child, split + 1).start()).isEqualTo(Start.TRUSTED);

    b.restartEmpty();
    stage.pass(200);
    b.restart();
    stage.pass(200);
    assertThat(b.replica.foundChild(child, split).stored().state().loss())
        .as("the child's loss")
        .isNotNull();
  }
}
