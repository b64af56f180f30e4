package io.fencepost.core;

import static io.fencepost.core.TiedTable.BED;
import static io.fencepost.core.TiedTable.NOWHERE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.Rewind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** However a database with ties goes back in time, no tied update passes one that it has lost. */
class BarrierTest {
  private static final int SEEDS = Integer.getInteger("seeds", 24);

  private static final long RESYNC = 7;

  private Wards wards = new Wards(1, 3, 0);
  private long rewinds;

  static IntStream seeds() {
    return IntStream.range(0, SEEDS);
  }

  /** The server shows no timeline, and the operator comes after any time. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aDatabaseThatGoesBackAtRandomMomentsNeverHasALaterMoveBeforeAnEarlierOne(int seed) {
    wards = new Wards(seed, 1 + seed % 4, 0);
    SeededShards world = wards.world;
    wards.admit(0, 2_000);
    wards.visit("visitor/", 50, seed % 2 == 0 ? 1 : 2_500);
    for (int loss = 0; loss < 3; loss++) {
      world.pass(world.random.nextInt(2_000));
      Runnable restore = wards.table.copy();
      world.pass(1 + world.random.nextInt(seed % 3 == 0 ? 100 : 2_500));
      boolean isPaused = world.random.nextInt(3) == 0;
      wards.control(QueueControl.newBuilder().setPaused(isPaused));
      world.pass(isPaused ? 200 : 0);
      restore.run();
      wards.control(QueueControl.newBuilder().setPaused(false));
      for (int i = 0; i < seed % 3; i++) {
        world.within(3_000, i == 0 ? world::electSomewhere : world::splitSomewhere);
      }
      world.pass(world.random.nextInt(6_000));
      assertInOrder();
      rewind();
    }

    wards.awaitAllDelivered(60_000);
    assertInOrder();
    assertThat(wards.table.conflicts).isZero();
  }

  @Test
  void untiedUpdatesGoOnUnderTheAlarmAndStatusSaysWhatTheOthersWaitFor() {
    loseAStay();

    wards.move("second", BED + 1);
    wards.move("visitor", NOWHERE);
    wards.world.pass(8_000);

    assertThat(wards.table.places).containsOnlyKeys("before", "visitor");
    assertThat(wards.lastErrors()).anyMatch(it -> it.contains("database rewind"));
    assertThat(reports()).noneMatch(it -> it.getState() == QueueReport.State.DOWN);
    rewind();
    wards.awaitAllDelivered(10_000);
    assertInOrder();
  }

  @Test
  void aResyncLetsTiedUpdatesGoOnThoughItsAlarmStays() {
    loseAStay();
    wards.move("second", BED + 1);
    wards.world.pass(5_000);

    beginResync();
    endResync();
    wards.world.pass(5_000);

    assertThat(wards.table.placeOf("second")).isEqualTo(BED + 1);
    assertThat(reports()).anyMatch(QueueReport::hasAlarm);
  }

  @Test
  void whatAnIncompleteRewindHasFoundArrivesInOrderAfterTheResync() {
    wards.move("before", BED + 9);
    wards.awaitAllDelivered(5_000);
    Runnable restore = wards.table.copy();
    wards.move("forgotten", BED + 8);
    wards.awaitAllDelivered(5_000);
    wards.world.pass(500);
    wards.world.kept.expireAll();
    wards.run("w", 40);
    wards.awaitAllDelivered(5_000);
    wards.world.pass(500);
    restore.run();
    wards.world.pass(3_000);

    rewind();
    wards.world.pass(5_000);
    assertInOrder();
    beginResync();
    endResync();
    wards.world.pass(5_000);

    assertThat(reports()).anyMatch(QueueReport::hasAlarm);
    wards.moves.remove("forgotten");
    assertThat(wards.table.moves).isEqualTo(wards.moves);
  }

  /** The first patient lacks an update that is no longer kept, and then takes a bed. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noMovePassesOneThatAnIncompleteRewindHasLeftBehindAGap(int seed) {
    wards = new Wards(seed, 1 + seed % 4, 0);
    deliver("before", BED + 9);
    Runnable restore = wards.table.copy();
    deliver("first", NOWHERE);
    wards.world.kept.expireAll();
    wards.control(QueueControl.newBuilder().setPaused(seed % 2 == 0));
    wards.world.pass(200);
    restore.run();
    wards.move("first", BED + 1);
    wards.move("second", BED + 2);
    wards.world.pass(wards.world.random.nextInt(4_000));

    for (int i = 0; i <= seed % 3; i++) {
      rewind();
    }
    wards.control(QueueControl.newBuilder().setPaused(false));
    wards.world.pass(5_000);

    assertInOrder();
  }

  @Test
  void aResyncInAPauseFreesTiedUpdatesThoughItLeavesAWitness() {
    deliver("before", BED + 9);
    Runnable restore = wards.table.copy();
    deliver("left", NOWHERE);
    wards.control(QueueControl.newBuilder().setPaused(true));
    wards.world.pass(200);
    restore.run();

    beginResync();
    assertThat(isUndisturbed()).isTrue();
    endResync();
    wards.control(QueueControl.newBuilder().setPaused(false));
    wards.move("second", BED + 1);
    wards.world.pass(8_000);

    assertThat(wards.table.placeOf("second")).isEqualTo(BED + 1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aResyncAnswersForNoLossThatCameAfterItsBeginning(int seed) {
    wards = new Wards(seed, 1 + seed % 4, 0);
    deliver("before", BED + 9);
    Runnable restore = wards.table.copy();
    deliver("first", BED + 1);
    beginResync();
    wards.world.splitSomewhere();
    wards.world.electSomewhere();
    wards.world.pass(1_000);
    assertThat(isUndisturbed()).isTrue();

    restore.run();
    wards.move("second", BED + 2);
    wards.world.pass(wards.world.random.nextInt(4_000));
    if (seed % 2 == 0) {
      assertThat(isUndisturbed()).isFalse();
    }
    endResync();
    wards.world.pass(5_000);

    assertInOrder();
    rewind();
    wards.awaitAllDelivered(20_000);
    assertInOrder();
  }

  @Test
  void whatAResyncHasLeftDoesNotComeAfterLaterMoves() {
    loseAStay();
    beginResync();
    endResync();
    wards.move("second", BED + 2);
    wards.world.pass(5_000);

    rewind();
    rewind();
    wards.move("third", BED + 3);
    wards.world.pass(5_000);

    assertThat(wards.table.moves).containsExactly("before", "second", "third");
  }

  private void deliver(String patient, String place) {
    wards.move(patient, place);
    wards.awaitAllDelivered(10_000);
    wards.world.pass(500);
  }

  private void beginResync() {
    for (Shard leader : wards.world.leaders()) {
      long hash = leader.range().getFrom();
      await(leader.expectations().orElseThrow().beginResync(Wards.DATABASE, hash, RESYNC));
    }
  }

  private boolean isUndisturbed() {
    return wards.world.leaders().stream()
        .allMatch(
            it -> await(it.expectations().orElseThrow().isUndisturbed(Wards.DATABASE, RESYNC)));
  }

  private void endResync() {
    wards.control(QueueControl.newBuilder().setResyncEnds(RESYNC));
    wards.world.pass(200);
  }

  private <T> T await(CompletableFuture<T> answer) {
    wards.passUntil(5_000, answer::isDone);
    assertThat(answer).isDone();
    return answer.join();
  }

  private void loseAStay() {
    wards.move("before", BED + 9);
    wards.awaitAllDelivered(5_000);
    Runnable restore = wards.table.copy();
    wards.move("first", BED + 1);
    wards.move("first", NOWHERE);
    wards.awaitAllDelivered(5_000);
    restore.run();
  }

  /** One move may have arrived before its clerk has heard that it is saved. */
  private void assertInOrder() {
    int known = Math.min(wards.table.moves.size(), wards.moves.size());
    assertThat(wards.table.moves.subList(0, known)).isEqualTo(wards.moves.subList(0, known));
  }

  private void rewind() {
    Rewind.Builder wish = Rewind.newBuilder().setId(++rewinds);
    for (int tries = 0; tries < 100 && !haveAllEnded(); tries++) {
      wards.control(QueueControl.newBuilder().setRewind(wish));
      wards.passUntil(500, this::haveAllEnded);
    }
    assertThat(haveAllEnded()).isTrue();
  }

  private boolean haveAllEnded() {
    return reports().stream().filter(it -> it.getPastRewindsList().contains(rewinds)).count()
        == wards.world.leaders().size();
  }

  private List<QueueReport> reports() {
    return wards.world.leaders().stream()
        .flatMap(it -> it.report().stream())
        .map(it -> it.getQueues(0))
        .toList();
  }
}
