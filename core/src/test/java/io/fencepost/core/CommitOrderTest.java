package io.fencepost.core;

import static io.fencepost.core.TiedTable.BED;
import static io.fencepost.core.TiedTable.NOWHERE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.HoldingUpdate;
import io.fencepost.protocol.LetBy;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueControl;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Delivery to a table whose unique and foreign keys tie entities together. */
final class CommitOrderTest {
  private static final int SEEDS = Integer.getInteger("seeds", 40);
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final int[] ALL_MISCHIEF = IntStream.range(0, 8).toArray();

  /** Outages, elections, splits, locks and partitions. */
  private static final int[] PASSING_FAULTS = {0, 1, 2, 6, 7};

  @Test
  void aValidHistoryArrivesWithoutOneConflictThroughOutagesElectionsSplitsAndPauses() {
    forEachSeed(
        seed -> {
          Wards wards = new Wards(seed, 1 + seed % 4, 0);
          SeededShards world = wards.world;
          IntStream.range(0, 3).forEach(ward -> wards.run("w" + ward, 400));
          for (int i = 0; i < seed % 5; i++) {
            world.within(4_000, () -> outage(wards));
            world.within(8_000, world::electSomewhere);
            world.within(8_000, i == 0 ? world::splitSomewhere : world::electSomewhere);
          }
          if (seed % 3 == 0) {
            world.within(2_000, () -> wards.control(QueueControl.newBuilder().setPaused(true)));
          }
          world.pass(8_200);
          wards.control(QueueControl.newBuilder().setPaused(false));
          wards.awaitAllDelivered(30_000);
          assertThat(wards.table.conflicts).isZero();
        });
  }

  @Test
  void aValidHistoryArrivesWholeAndNothingIsParkedWhateverPassingFaultsItMeets() {
    forEachSeed(
        seed -> {
          Wards wards = new Wards(seed, 1 + seed % 4, 0);
          IntStream.range(0, 3).forEach(ward -> wards.run("w" + ward, 500));
          for (int i = 0; i < 10; i++) {
            wards.world.within(4_000, () -> mischief(wards, PASSING_FAULTS));
          }
          for (int second = 0; second < 20; second++) {
            wards.world.pass(1_000);
            assertThat(wards.parked()).isEmpty();
          }
          wards.awaitAllDelivered(30_000);
          assertThat(wards.table.conflicts).isZero();
        });
  }

  @Test
  void aLockOfAMinuteIsNamedAndHoldsBackOnlyWhatMayBeTiedToIt() {
    Wards wards = new Wards(1, 3, 0);
    wards.table.locked.add("x");
    wards.move("x", BED + 1);
    wards.move("x", NOWHERE);
    wards.move("y", BED + 1);
    IntStream.range(0, 20).forEach(ward -> wards.run("w" + ward + "-", 500));
    wards.world.pass(60_000);
    wards.move("visitor", NOWHERE);
    wards.world.pass(8_000);
    assertThat(wards.table.places).containsKey("visitor").doesNotContainKeys("x", "y");
    assertThat(wards.parked()).isEmpty();
    assertThat(wards.lastErrors()).allMatch(it -> it.endsWith("x: It is locked"));
    wards.table.locked.clear();
    wards.awaitAllDelivered(20_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 3_000})
  void anEntityThatAlwaysFailsHoldsWhatIsTiedUntilAnOperatorLetsTheOthersBy(int updates) {
    Wards wards = new Wards(updates, 1 + updates % 3, 0);
    wards.run("before", 5);
    wards.awaitAllDelivered(10_000);
    wards.table.failing.add("busy");
    IntStream.range(0, updates).forEach(i -> wards.move("busy", BED + 1));
    wards.move("other", BED + 2);
    wards.world.pass(120_000);
    wards.move("visitor", NOWHERE);
    wards.world.pass(8_000);
    assertThat(wards.table.places).containsKey("visitor").doesNotContainKey("other");
    assertThat(wards.parked()).isEmpty();
    assertThat(wards.holdingUpdates()).map(HoldingUpdate::getEntity).containsExactly("busy");

    long token = wards.holdingUpdates().get(0).getToken();
    wards.control(letBy("busy", token + 1));
    wards.world.pass(10_000);
    assertThat(wards.table.places).as("after a word on another update").doesNotContainKey("other");
    wards.control(letBy("busy", token));
    wards.world.pass(10_000);
    assertThat(wards.table.places).containsKey("other");
    assertThat(wards.parked()).extracting(ParkedChain::getEntity).containsExactly("busy");
    assertThat(wards.holdingUpdates()).isEmpty();
    wards.table.failing.clear();
    wards.awaitAllDelivered(30_000);
  }

  @Test
  void aValidHistoryArrivesWholeThoughOnePatientFailsForMinutesAndLeadersChange() {
    Wards wards = new Wards(1, 3, 0);
    wards.table.failing.add("x");
    wards.move("x", BED + 1);
    wards.move("x", NOWHERE);
    wards.move("y", BED + 1);
    for (int minute = 0; minute < 3; minute++) {
      wards.world.electSomewhere();
      wards.world.pass(60_000);
      assertThat(wards.holdingUpdates())
          .map(it -> it.getEntity() + " holds " + it.getHoldsList())
          .containsExactly("x holds [y]");
      assertThat(wards.holdingUpdates().get(0).getForMs()).isGreaterThan(60_000L * minute + 50_000);
    }
    wards.table.failing.clear();
    wards.awaitAllDelivered(20_000);
    assertThat(wards.table.conflicts).isZero();
    assertThat(wards.holdingUpdates()).isEmpty();
  }

  private static QueueControl.Builder letBy(String entity, long token) {
    return QueueControl.newBuilder().setLetBy(LetBy.newBuilder().setEntity(entity).setToken(token));
  }

  @Test
  void anUpdateThatIsTiedToNothingPassesASlowBacklog() {
    for (int shards = 1; shards <= 4; shards++) {
      Wards wards = new Wards(shards, shards, 0);
      wards.table.down = true;
      IntStream.range(0, 10).forEach(ward -> wards.run("w" + ward, 600));
      wards.awaitClerks();
      wards.world.pass(3_000);
      wards.table.down = false;
      wards.table.mostPerBatch = 20;
      wards.world.pass(8_000);
      List<String> visitors = IntStream.range(0, 10).mapToObj(i -> "visitor" + i).toList();
      visitors.forEach(visitor -> wards.move(visitor, NOWHERE));
      wards.move("admitted", BED + "free");
      wards.world.pass(8_000);
      assertThat(wards.table.places.keySet()).containsAll(visitors).doesNotContain("admitted");
      wards.table.mostPerBatch = Integer.MAX_VALUE;
      wards.awaitAllDelivered(30_000);
      assertThat(wards.table.conflicts).isZero();
    }
  }

  /** The order is lost here, so it is only once the keys are dropped that all must arrive. */
  @Test
  void nothingIsLostDoubledOrParkedWithoutCauseWhateverGoesWrongWithTheOrder() {
    forEachSeed(
        seed -> {
          Wards wards = new Wards(seed, 1 + seed % 4, seed % 2 == 0 ? 20_000 : HOUR_MICROS);
          wards.world.lossPercent = seed % 3;
          IntStream.range(0, 3).forEach(ward -> wards.run("w" + ward, 600));
          for (int i = 0; i < 25; i++) {
            wards.world.within(15_000, () -> mischief(wards, ALL_MISCHIEF));
          }
          for (int second = 0; second < 20; second++) {
            wards.world.pass(1_000);
            assertThat(wards.parked())
                .extracting(ParkedChain::getReason)
                .isSubsetOf(ParkedChain.Reason.CONFLICT, ParkedChain.Reason.FAILING);
          }
          wards.control(QueueControl.newBuilder().setCatchUpCap(0));
          wards.world.cutOff.clear();
          wards.world.lossPercent = 0;
          wards.table.locked.clear();
          wards.table.tied = false;
          wards.awaitAllDelivered(30_000);
        });
  }

  @Test
  void aShardThatIsSilentOnlyBecauseTheDatabaseIsDownIsNotLeftBehind() {
    forEachSeed(
        seed -> {
          Wards wards = new Wards(seed, 3, 0);
          wards.run("before", 20);
          wards.awaitAllDelivered(10_000);
          wards.table.down = true;
          wards.world.loansAreHeld = true;
          wards.run("w", 200);
          wards.world.pass(6_000 + wards.world.random.nextInt(6_000));
          wards.table.down = false;
          wards.world.pass(wards.world.random.nextInt(3_000));
          wards.world.loansAreHeld = false;
          wards.awaitAllDelivered(20_000);
          assertThat(wards.table.conflicts).isZero();
        });
  }

  @Test
  void aBacklogThatIsLongerThanTheAgendaKeepsItsOrder() {
    Wards wards = new Wards(1, 2, 0);
    wards.table.down = true;
    IntStream.range(0, 100).forEach(ward -> wards.run("w" + ward + "-", 600));
    wards.awaitClerks();
    wards.world.pass(3_000);
    wards.table.down = false;
    wards.run("later", 2_000);
    wards.awaitAllDelivered(60_000);
    assertThat(wards.table.conflicts).isZero();
  }

  @Test
  void aTrueConflictHoldsUpNobodyElseAndPassesByItselfOnceTheBedIsFree() {
    forEachSeed(
        seed -> {
          Wards wards = new Wards(seed, 3, 0);
          wards.move("first", BED + "taken");
          wards.move("second", BED + "taken");
          wards.move("second", NOWHERE);
          wards.run("w", 500);
          wards.world.pass(5_000);
          wards.world.electSomewhere();
          wards.awaitClerks();
          wards.world.pass(8_000);
          assertThat(wards.table.places).hasSize(5).doesNotContainKey("second");
          wards.table.places.forEach((who, at) -> assertThat(at).isEqualTo(wards.places.get(who)));
          assertThat(wards.parked())
              .singleElement()
              .extracting(ParkedChain::getReason)
              .isEqualTo(ParkedChain.Reason.CONFLICT);
          wards.move("first", NOWHERE);
          wards.awaitAllDelivered(20_000);
        });
  }

  @Test
  void aConflictMayBeGivenUp() {
    Wards wards = new Wards(1, 3, 0);
    wards.move("first", BED + "taken");
    wards.move("second", BED + "taken");
    wards.move("second", BED + "free");
    wards.passUntil(10_000, () -> !wards.parked().isEmpty());
    GiveUp.Builder giveUp =
        GiveUp.newBuilder().setEntity("second").setBy("me").setReason("wrong bed");
    wards.control(
        QueueControl.newBuilder().setGiveUp(giveUp.setToken(wards.parked().get(0).getToken())));
    wards.places.put("second", List.of(BED + "free"));
    wards.awaitAllDelivered(20_000);
  }

  @Test
  void aShardThatIsAwayForAMinuteIsWaitedForAndStatusSaysSo() {
    forEachSeed(
        seed -> {
          Wards wards = new Wards(seed, 4, 0);
          wards.table.down = seed % 2 == 0;
          wards.run("before", 200);
          wards.awaitClerks();
          wards.world.cutOff.add(wards.world.leaderOf("w/0").range().getFrom());
          wards.table.down = false;
          wards.run("w", 200);
          wards.world.pass(60_000);
          assertThat(wards.lastErrors()).anyMatch(it -> it.contains("all wait for one shard"));
          wards.world.cutOff.clear();
          wards.awaitAllDelivered(15_000);
          assertThat(wards.table.conflicts).isZero();
          assertThat(wards.lastErrors()).containsOnly("");
        });
  }

  @Test
  void theWaitForAShardEndsWhenTheKeysAreDropped() {
    Wards wards = new Wards(1, 3, 0);
    wards.run("before", 20);
    wards.awaitAllDelivered(10_000);
    wards.world.cutOff.add(0L);
    wards.run("w", 100);
    wards.world.pass(10_000);
    wards.table.tied = false;
    wards.awaitAllDelivered(15_000);
  }

  @Test
  void aMergerThatCannotReachTheDatabaseMakesWayForAnother() {
    forEachSeed(
        seed -> {
          Wards wards = new Wards(seed, 3, 0);
          wards.run("w", 3_000);
          wards.world.pass(2_000);
          wards.world.barred = wards.world.leaders().get(seed % 3);
          wards.world.pass(10_000);
          assertThat(wards.table.places.values().stream().mapToInt(List::size).sum())
              .isGreaterThan(1_000);
        });
  }

  @Test
  void aValidHistoryKeepsItsOrderHoweverWrongTheWallClocksAre() {
    forEachSeed(
        seed -> {
          Wards wards = new Wards(seed, 2 + seed % 3, seed % 2 == 0 ? 200_000 : HOUR_MICROS);
          IntStream.range(0, 20).forEach(i -> wards.move("before" + i, NOWHERE));
          wards.awaitAllDelivered(15_000);
          wards.table.down = true;
          wards.run("w", 150);
          wards.awaitClerks();
          wards.table.down = false;
          wards.awaitAllDelivered(20_000);
          assertThat(wards.table.conflicts).isZero();
        });
  }

  @Test
  void clocksThatAreHoursApartHoldNobodyUp() {
    forEachSeed(
        seed -> {
          Wards wards = new Wards(seed, 4, 10 * HOUR_MICROS);
          IntStream.range(0, 20).forEach(i -> wards.move("p" + i, BED + i));
          wards.awaitAllDelivered(10_000);
        });
  }

  @Test
  void shardsCallEachOtherOnlyWhileATiedTableHasUpdatesWaiting() {
    Wards wards = new Wards(1, 3, 0);
    wards.table.tied = false;
    wards.run("untied", 100);
    wards.awaitAllDelivered(10_000);
    assertThat(wards.world.mergeCalls).isZero();
    wards.table.tied = true;
    wards.run("tied", 100);
    wards.awaitAllDelivered(10_000);
    wards.world.pass(1_000);
    int calls = wards.world.mergeCalls;
    wards.world.pass(10_000);
    assertThat(wards.world.mergeCalls).isPositive().isEqualTo(calls);
    wards.table.tied = false;
    wards.run("dropped", 100);
    wards.awaitAllDelivered(10_000);
    wards.world.pass(1_000);
    calls = wards.world.mergeCalls;
    wards.run("untied again", 100);
    wards.awaitAllDelivered(10_000);
    assertThat(wards.world.mergeCalls).isEqualTo(calls);
  }

  private static void outage(Wards wards) {
    boolean losesAnswers = wards.world.random.nextBoolean();
    wards.table.losesAnswers = losesAnswers;
    wards.table.down = !losesAnswers;
    wards.world.within(
        4_000,
        () -> {
          wards.table.down = false;
          wards.table.losesAnswers = false;
        });
  }

  private static void mischief(Wards wards, int... kinds) {
    SeededShards world = wards.world;
    String patient = "w" + world.random.nextInt(3) + "/" + world.random.nextInt(4);
    long shard = world.leaderOf(patient).range().getFrom();
    switch (kinds[world.random.nextInt(kinds.length)]) {
      case 0 -> outage(wards);
      case 1 -> world.electSomewhere();
      case 2 -> world.splitSomewhere();
      case 3 -> wards.table.tied = !wards.table.tied;
      case 4 -> wards.control(QueueControl.newBuilder().setRetryParked(true));
      case 5 ->
          wards.control(QueueControl.newBuilder().setCatchUpCap(300 * world.random.nextInt(2)));
      case 6 -> {
        wards.table.locked.add(patient);
        world.within(15_000, () -> wards.table.locked.remove(patient));
      }
      default -> {
        world.cutOff.add(shard);
        world.within(10_000, () -> world.cutOff.remove(shard));
      }
    }
  }

  private static void forEachSeed(IntConsumer story) {
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        story.accept(seed);
      } catch (RuntimeException | AssertionError broken) {
        throw new AssertionError("Seed " + seed, broken);
      }
    }
  }
}
