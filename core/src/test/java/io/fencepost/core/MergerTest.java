package io.fencepost.core;

import static io.fencepost.core.TiedTable.BED;
import static io.fencepost.core.TiedTable.NOWHERE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.port.Storage.Table;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueReport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pace and the cost of delivery in the order of commits, by the simulated clock. */
final class MergerTest {
  private static final int SEEDS = Integer.getInteger("seeds", 3);

  @Test
  void manyShardsThatAllHaveWorkSoonAgreeOnOneMergerThoughCallsAreSlow() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Wards wards = calm(seed, 24);
      wards.world.callMillis = 200;
      for (int burst = 0; burst < 3; burst++) {
        wards.world.pass(1_500);
        for (int i = 0; i < 40; i++) {
          wards.move("p" + burst + "/" + i, BED + burst + "/" + i);
        }
        wards.world.pass(1_200);
        assertThat(wards.table.places).as("seed %d", seed).hasSameSizeAs(wards.places);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 24})
  void aBacklogGoesInLargeBatchesAndTheDatabaseNeverWaitsForTheNext(int shards) {
    Wards wards = calm(1, shards);
    wards.run("before", 100);
    wards.awaitAllDelivered(10_000);
    buildBacklog(wards, 100, 500);
    wards.table.batches.clear();
    wards.table.leastMillis = 200;
    wards.awaitAllDelivered(60_000);

    assertThat(wards.table.conflicts).isZero();
    assertThat(wards.table.batches).anyMatch(it -> it.writes() == 16_000);
    assertThat(wards.table.batches)
        .filteredOn(it -> it.writes() >= 8_000)
        .allMatch(it -> it.idleMillis() <= 5);
  }

  @Test
  void aValidHistoryKeepsItsOrderAmongManyShardsThoughCallsAreLost() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Wards wards = new Wards(seed, 8, 0);
      wards.world.lossPercent = 1;
      wards.table.leastMillis = 50;
      IntStream.range(0, 10).forEach(ward -> wards.run("w" + ward + "-", 500));
      wards.world.within(3_000, wards.world::electSomewhere);
      wards.world.within(3_000, wards.world::splitSomewhere);
      wards.awaitAllDelivered(120_000);
      assertThat(wards.table.conflicts).as("seed %d", seed).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aSilentShardDelaysNoUntiedUpdateOfTheOthersForMoreThanASecond(int shard) {
    Wards wards = calm(shard, 4);
    wards.run("before", 100);
    wards.awaitAllDelivered(10_000);
    long silent = wards.world.leaders().get(shard).range().getFrom();
    wards.world.cutOff.add(silent);
    wards.run("w", 2_000);

    assertThatVisitorsArriveWithinASecond(wards);
    wards.world.cutOff.clear();
    wards.awaitAllDelivered(20_000);
    assertThat(wards.table.conflicts).isZero();
  }

  @Test
  void norDoesALockedRowBehindWhichTiedUpdatesPileUp() {
    Wards wards = calm(1, 4);
    wards.run("before", 100);
    wards.awaitAllDelivered(10_000);
    wards.table.locked.add("x");
    wards.move("x", BED + 1);
    IntStream.range(0, 20).forEach(ward -> wards.run("w" + ward + "-", 1_500));

    assertThatVisitorsArriveWithinASecond(wards);
    wards.table.locked.clear();
    wards.awaitAllDelivered(20_000);
    assertThat(wards.table.conflicts).isZero();
  }

  @Test
  void norDoesTheSlowBacklogOfAnotherShard() {
    Wards wards = calm(1, 4);
    wards.run("before", 100);
    wards.awaitAllDelivered(10_000);
    String patient = patientAwayFrom(wards.world.leaderOf("visitor0"), wards);
    wards.table.down = true;
    IntStream.range(0, 600).forEach(i -> wards.move(patient, BED + i));
    wards.world.pass(3_000);
    wards.control(QueueControl.newBuilder().setCatchUpCap(20));
    wards.world.pass(100);
    wards.table.down = false;
    wards.world.pass(4_000);

    assertThatVisitorsArriveWithinASecond(wards);
    assertThat(wards.table.places.get(patient)).hasSizeBetween(100, 500);
  }

  @Test
  void slowBatchesOutOfTurnDoNotKeepTheOrderFromATiedUpdate() {
    Wards wards = calm(1, 3);
    wards.run("before", 100);
    wards.awaitAllDelivered(10_000);
    wards.table.down = true;
    IntStream.range(0, 100).forEach(clerk -> wards.visit("v" + clerk + "/", 100, 300));
    wards.awaitClerks();
    wards.move("admitted", BED + "free");
    wards.world.pass(3_000);
    wards.table.leastMillis = 600;
    wards.table.down = false;
    for (int i = 0; i < 1_000 && !wards.table.places.containsKey("admitted"); i++) {
      IntStream.range(0, 5)
          .forEach(n -> wards.visit("v" + wards.world.random.nextInt(100) + "/", 100, 1));
      wards.world.pass(10);
    }
    assertThat(wards.table.places.containsKey("admitted")).isTrue();
  }

  @Test
  void anOrderThatIsSlowButMovesIsSeldomPassed() {
    Wards wards = calm(1, 3);
    wards.run("before", 100);
    wards.awaitAllDelivered(10_000);
    wards.table.leastMillis = 300;
    wards.table.offersOutOfTurn = 0;

    for (int i = 0; i < 500; i++) {

      wards.move("visitor" + i, NOWHERE);
      wards.world.pass(10);
    }

    assertThat(wards.table.places).containsKey("visitor400");
    // Now and then a shard's oldest update just misses a batch, and seems to be stuck.
    assertThat(wards.table.offersOutOfTurn).isLessThan(8);
  }

  @Test
  void aShardThatIsNeverAskedLearnsOfAnOutageIfItHasUpdates() {
    Wards wards = calm(1, 4);
    wards.run("before", 100);
    wards.awaitAllDelivered(10_000);
    wards.world.pass(1_000);
    wards.world.cutOff.add(0L);
    wards.table.down = true;
    String patient = patientAwayFrom(wards.world.leaders().get(0), wards);
    wards.move(patient, BED + 1);
    wards.world.pass(4_000);

    for (Shard shard : wards.world.leaders()) {
      QueueReport.State state = shard.report().orElseThrow().getQueues(0).getState();
      assertThat(state == QueueReport.State.DOWN)
          .isEqualTo(shard.equals(wards.world.leaderOf(patient)));
    }
  }

  private static String patientAwayFrom(Shard shard, Wards wards) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "p" + i)
        .filter(it -> !wards.world.leaderOf(it).equals(shard))
        .findFirst()
        .orElseThrow();
  }

  /** For twelve seconds, each of some patients gets an update a second that is tied to nothing. */
  private static void assertThatVisitorsArriveWithinASecond(Wards wards) {
    for (int second = 0; second < 12; second++) {
      IntStream.range(0, 8).forEach(i -> wards.move("visitor" + i, NOWHERE));
      wards.world.pass(1_000);
      for (int i = 0; i < 8; i++) {
        assertThat(wards.table.places.get("visitor" + i))
            .as("visitor %d in second %d", i, second)
            .hasSize(second + 1);
      }
    }
  }

  @Test
  void onlyAnOrderedDatabaseHasAnIndexAndABacklogFromBeforeGetsOne() {
    Wards wards = calm(1, 2);
    wards.table.tied = false;
    buildBacklog(wards, 20, 300);
    assertThat(wards.world.rows(Table.BACKLOG)).isEqualTo(2 * 6_000);
    assertThat(wards.world.rows(Table.BACKLOG_TIMES)).isZero();

    wards.table.tied = true;
    wards.passUntil(5_000, () -> wards.world.rows(Table.BACKLOG_TIMES) > 0);
    wards.world.electSomewhere();
    wards.awaitAllDelivered(30_000);
    assertThat(wards.table.conflicts).isZero();
    wards.world.pass(1_000);
    assertThat(wards.world.rows(Table.BACKLOG_TIMES)).isZero();

    buildBacklog(wards, 1, 100);
    assertThat(wards.world.rows(Table.BACKLOG_TIMES)).isEqualTo(2 * 100);
    wards.table.tied = false;
    wards.awaitAllDelivered(30_000);
    buildBacklog(wards, 2, 100);
    assertThat(wards.world.rows(Table.BACKLOG_TIMES)).isZero();
  }

  /** It leaves the database up, and no time has passed since. */
  private static void buildBacklog(Wards wards, int clerks, int steps) {
    wards.table.down = true;
    int known = wards.places.size();
    IntStream.range(0, clerks).forEach(ward -> wards.run(known + "w" + ward + "-", steps));
    wards.awaitClerks();
    wards.world.pass(3_000);
    wards.table.down = false;
  }

  private static Wards calm(int seed, int shards) {
    Wards wards = new Wards(seed, shards, 0);
    wards.table.slowPercent = 0;
    wards.world.strayPercent = 0;
    return wards;
  }
}
