package io.fencepost.core;

import static io.fencepost.core.TiedTable.BED;
import static io.fencepost.core.TiedTable.NOWHERE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.state.Rewinds;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.PreviewRewindRequest;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.Rewind;
import io.fencepost.protocol.Rewind.Stage;
import io.fencepost.protocol.RewindPreview;
import io.fencepost.protocol.ServerEpoch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A database loses updates that it has confirmed. Each must be there once, and in its order. */
class RewindTest {
  private static final int SEEDS = Integer.getInteger("seeds", 12);

  private Wards wards = new Wards(1, 1, 0);
  private long ids;

  static IntStream seeds() {
    // In these two, an update that has gone out of turn is queued again.
    return IntStream.concat(IntStream.range(0, SEEDS), IntStream.of(74, 215));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCommandHealsARestoreBesideTrafficElectionsSplitsAndAWipedNode(int seed) {
    wards = new Wards(seed, 1 + seed % 4, 0);
    wards.table.tied = false;
    SeededShards world = wards.world;
    IntStream.range(0, 3).forEach(ward -> wards.run("w" + ward, 900));
    world.pass(500 + world.random.nextInt(1_000));
    Runnable restore = wards.table.copy();
    world.within(1_000, world::splitSomewhere);
    world.within(1_000, this::outage);
    world.pass(5_000);
    restore.run();
    world.pass(world.random.nextInt(4_000));

    world.kept.wipe(seed % 2);
    for (int i = 0; i < seed % 4; i++) {
      world.within(1_000, world::electSomewhere);
      world.within(1_000, i == 0 ? world::splitSomewhere : this::outage);
    }
    rewindInOneShard();

    assertHealed();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFailOverIsHealedUnaskedAndInTheOrderOfCommits(int seed) {
    wards = new Wards(seed, 1 + seed % 4, 0);
    wards.table.tied = seed % 3 > 0;
    wards.table.timeline = 1;
    SeededShards world = wards.world;
    IntStream.range(0, 3).forEach(ward -> wards.run("w" + ward, 1_500));
    world.pass(3_000);
    for (int failOver = 0; failOver < 2; failOver++) {
      Runnable standby = wards.table.copy();
      world.pass(500 + world.random.nextInt(3_000));
      failOver(standby);
      for (int i = 0; i < seed % 3; i++) {
        world.within(3_000, i == 1 ? world::splitSomewhere : world::electSomewhere);
      }
      world.pass(12_000);
    }

    assertHealed();
    assertThat(wards.table.conflicts).isZero();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFailOverJustAfterAPauseIsHealedUnaskedAndInTheOrderOfCommits(int seed) {
    wards = new Wards(seed, 1 + seed % 4, 0, "jdbc:postgresql://ward/beds");
    wards.table.timeline = 1;
    wards.world.pass(3_000 + wards.world.random.nextInt(2_000));
    wards.control(QueueControl.newBuilder().setPaused(true));
    wards.world.pass(100);
    wards.move("first", BED + 1);
    wards.move("first", NOWHERE);
    Runnable standby = wards.table.copy();
    wards.control(QueueControl.newBuilder().setPaused(false));
    wards.passUntil(5_000, () -> wards.table.places.equals(wards.places));

    failOver(standby);
    wards.move("second", BED + 1);

    assertHealed();
    assertThat(wards.table.conflicts).isZero();
  }

  /** The first has lost all the witnesses, and the second only another entity's update. */
  @Test
  void aSecondFailOverInTheMiddleOfTheRewindIsHealedToo() {
    wards.table.tied = false;
    wards.table.timeline = 1;
    move("before");
    Runnable further = wards.table.copy();
    move("early");
    Runnable standby = wards.table.copy();
    IntStream.range(0, 40).forEach(i -> move("late/" + i));
    wards.world.pass(2_000);
    failOver(standby);
    for (int millis = 0; millis < 9_000 && requeued() < 40; millis++) {
      wards.world.pass(1);
    }

    failOver(further);
    wards.world.pass(3_000);

    assertHealed();
  }

  @Test
  void updatesThatAreStillQueuedFromAnEarlierFailOverDoNotMakeALossLong() {
    wards.table.tied = false;
    wards.table.timeline = 1;
    move("before");
    Runnable standby = wards.table.copy();
    move("slow");
    wards.table.locked.add("slow");
    failOver(standby);
    wards.world.pass(65_000);
    standby = wards.table.copy();
    wards.move("later", NOWHERE);
    wards.world.pass(1_000);

    failOver(standby);
    wards.world.pass(3_000);
    wards.table.locked.clear();

    assertHealed();
  }

  @Test
  void anOrderedDatabaseGetsNothingUntilEveryShardHasRequeued() {
    wards = new Wards(3, 4, 0);
    Runnable restore = wards.table.copy();
    deliver("w", 200);
    restore.run();
    wards.world.cutOff.add(wards.world.leaders().get(3).range().getFrom());

    rewindInOneShard();
    wards.world.pass(5_000);
    assertThat(wards.table.places).isEmpty();
    assertThat(reports().get(0).getState()).isEqualTo(QueueReport.State.REWINDING);
    assertThat(reports().get(0).getLastError()).contains("Some shard");

    wards.world.cutOff.clear();
    assertHealed();
    assertThat(wards.table.conflicts).isZero();
  }

  @Test
  void aPreviewNamesWhatIsLackingAndChangesNothing() {
    wards.table.tied = false;
    move("a", "b");
    Runnable restore = wards.table.copy();
    move("a", "a", "c");
    restore.run();

    RewindPreview preview = preview();

    assertThat(preview.getEntitiesList())
        .map(it -> it.getEntity() + " lacks " + it.getUpdates())
        .containsExactlyInAnyOrder("a lacks 2", "c lacks 1");
    assertThat(preview.getLack().getComplete()).isTrue();
    assertThat(reports().get(0).getPending()).isZero();
    assertThat(wards.table.places).doesNotContainKey("c");
  }

  @Test
  void aSecondRewindSendsNothing() {
    Runnable restore = wards.table.copy();
    deliver("w", 50);
    restore.run();
    rewindInOneShard();
    assertHealed();

    rewindInOneShard();

    assertHealed();
    assertThat(reports().get(0).getRewind().getRequeued()).isZero();
  }

  @Test
  void whatWasGivenUpStaysSo() {
    wards.move("holder", BED + 1);
    move("a");
    Runnable restore = wards.table.copy();
    for (int i = 0; i < 2; i++) {
      wards.move("a", BED + 1);
      wards.passUntil(10_000, () -> !wards.parked().isEmpty());
      GiveUp.Builder giveUp = GiveUp.newBuilder().setEntity("a").setBy("me").setReason("taken");
      control(
          QueueControl.newBuilder().setGiveUp(giveUp.setToken(wards.parked().get(0).getToken())));
      wards.places.getOrDefault("a", new ArrayList<>()).remove(BED + 1);
      move("a");
    }
    restore.run();
    wards.table.free("holder");
    wards.places.remove("holder");

    rewindInOneShard();

    assertHealed();
    assertThat(reports().get(0).getRewind().getRequeued()).isEqualTo(4);
  }

  @Test
  void whatIsListedAsLostStaysSo() {
    wards.table.tied = false;
    move("a");
    long before = wards.table.tokenOf("a");
    Runnable restore = wards.table.copy();
    move("a");
    Loss.Builder loss = Loss.newBuilder().setEntity("a").setCause(Loss.Cause.WENT_BACK);
    control(
        QueueControl.newBuilder()
            .addLosses(loss.setAfter(before).setThrough(wards.table.tokenOf("a"))));
    move("a", "b");
    restore.run();

    rewindInOneShard();

    assertThat(awaitEnd()).containsExactly(Stage.INCOMPLETE);
    assertThat(wards.table.places.get("a")).hasSize(1);
    assertThat(wards.table.places.get("b")).hasSize(1);
    assertThat(wards.parked())
        .map(ParkedChain::getReason)
        .containsExactly(ParkedChain.Reason.DATABASE_BEHIND);
  }

  /** No witness and no later update shows the loss of the first entity's update. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLossThatIsNoLongerKeptLeavesTheAlarm(boolean expired) {
    wards.table.tied = false;
    move("held");
    Runnable restore = wards.table.copy();
    wards.world.kept.full.addAll(expired ? List.of() : List.of(0, 1));
    move("forgotten");
    wards.world.kept.full.clear();
    if (expired) {
      wards.world.kept.expireAll();
    }
    IntStream.range(0, 20).forEach(i -> move("kept/" + i));
    wards.world.pass(3_000);
    restore.run();

    rewindInOneShard();

    assertThat(awaitEnd()).containsExactly(Stage.INCOMPLETE);
    assertThat(wards.table.places).hasSize(21).doesNotContainKey("forgotten");
    assertThat(reports()).allMatch(QueueReport::hasAlarm);
  }

  /** Lanes commit apart, so the last update of a gap may survive while earlier ones are lost. */
  @Test
  void aLossThatReachesPastAGapLeavesTheAlarm() {
    wards.table.tied = false;
    move("held");
    Runnable restore = wards.table.copy();
    move("before the gap");
    wards.world.kept.full.addAll(List.of(0, 1));
    move("forgotten");
    move("survivor");
    wards.world.kept.full.clear();
    IntStream.range(0, 20).forEach(i -> move("kept/" + i));
    wards.world.pass(3_000);
    long survivor = wards.table.tokens.getOrDefault("survivor", 0L);
    restore.run();
    wards.table.tokens.put("survivor", survivor);

    rewindInOneShard();

    assertThat(awaitEnd()).containsExactly(Stage.INCOMPLETE);
    assertThat(wards.table.places).containsKey("before the gap").doesNotContainKey("forgotten");
    assertThat(reports()).allMatch(QueueReport::hasAlarm);
  }

  @Test
  void aQuietDatabaseIsHealedThoughAllBeforeItsLossHasExpired() {
    move("a");
    wards.world.kept.expireAll();
    Runnable restore = wards.table.copy();
    move("b");
    restore.run();
    wards.world.pass(3_000);

    rewindInOneShard();

    assertHealed();
  }

  @Test
  void itWaitsForASilentNodeThatAloneKeepsTheUpdates() {
    Runnable restore = wards.table.copy();
    deliver("w", 20);
    restore.run();
    wards.world.kept.wipe(0);
    wards.world.kept.silent.add(1);

    rewindInOneShard();
    wards.world.pass(5_000);
    assertThat(reports().get(0).getState()).isEqualTo(QueueReport.State.REWINDING);
    wards.world.kept.silent.clear();

    assertHealed();
  }

  @Test
  void aRepairIsRefusedMeanwhileAndARewindCanBeCancelled() {
    move("a");
    wards.table.readsFail = true;
    rewindInOneShard();
    wards.move("a", NOWHERE);
    wards.world.pass(2_000);
    assertThat(reports().get(0).getLastError()).isEqualTo("It is down");
    assertThat(wards.table.places.get("a")).hasSize(1);
    Loss.Builder loss = Loss.newBuilder().setEntity("a").setThrough(9).setUnsure(true);
    assertThat(control(QueueControl.newBuilder().addLosses(loss)).map(Failure::getCode))
        .contains(Code.BUSY);

    control(QueueControl.newBuilder().setRewind(Rewind.newBuilder().setStage(Stage.CANCELLED)));

    assertThat(awaitEnd()).containsExactly(Stage.CANCELLED);
    wards.awaitAllDelivered(5_000);
  }

  @Test
  void aFenceThatWentBackAloneIsNeverRewoundUnaskedNotEvenAtALaterFailOver() {
    Runnable fence = settled().table.copyOfFence();
    deliver("w", 30);
    fence.run();
    wards.world.pass(8_000);
    assertThat(reports())
        .as("after an unproven loss")
        .anyMatch(QueueReport::hasAlarm)
        .noneMatch(QueueReport::hasRewind);

    failOver(() -> {});
    wards.world.pass(8_000);

    assertThat(reports()).map(it -> it.getRewind().getRequeued()).containsOnly(0L);
    assertThat(wards.table.places).isEqualTo(wards.places);
    assertThat(reports()).anyMatch(QueueReport::hasAlarm);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStandbyThatTakesOverOnTheSameTimelineIsHealedUnasked(boolean namesItsPrimary) {
    Runnable standby = settled().table.copy();
    deliver("w", 30);
    standby.run();
    wards.table.server.setServer(2).setWasStandby(true);
    wards.table.server.addAllFollowed(namesItsPrimary ? List.of(1L) : List.of());
    wards.world.pass(4_000);

    assertHealed();
  }

  static Stream<ServerEpoch.Builder> serversThatProveNoFailOver() {
    ServerEpoch other = ServerEpoch.newBuilder().setTimeline(1).setServer(2).build();
    return Stream.of(
        other.toBuilder(),
        other.toBuilder().setServer(1).setWasStandby(true),
        other.toBuilder().setWasStandby(true).addFollowed(3),
        other.toBuilder().setWasStandby(true).setSystem(9),
        other.toBuilder().setWasStandby(true).setMayBeMeant(true),
        other.toBuilder().setTimeline(2).setMayBeMeant(true));
  }

  @ParameterizedTest
  @MethodSource("serversThatProveNoFailOver")
  void aLossThatNoFailOverExplainsWaitsForTheCommand(ServerEpoch.Builder server) {
    Runnable backup = settled().table.copy();
    deliver("w", 30);
    backup.run();
    wards.table.server.mergeFrom(server.build());
    wards.table.timeline = server.getTimeline();
    wards.world.pass(8_000);

    assertThat(reports()).anyMatch(QueueReport::hasAlarm).noneMatch(QueueReport::hasRewind);
    rewindInOneShard();
    assertHealed();
  }

  @Test
  void aFailOverIsHealedUnaskedThoughTheOldServerStillAnswers() {
    Runnable standby = settled().table.copy();
    deliver("w", 30);
    wards.table.lingering = wards.table.server.build();
    failOver(standby);
    wards.world.pass(8_000);

    assertHealed();
  }

  @Test
  void aRecoveryDuringAPauseIsNotUndone() {
    Runnable backup = settled().table.copy();
    deliver("w", 30);
    wards.control(QueueControl.newBuilder().setPaused(true));
    wards.world.pass(1_000);
    failOver(backup);
    wards.control(QueueControl.newBuilder().setPaused(false));
    wards.world.pass(8_000);

    assertThat(reports()).anyMatch(QueueReport::hasAlarm).noneMatch(QueueReport::hasRewind);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLossThatIsLongOrOldInAnyShardIsLeftToAnOperatorInAll(boolean isLong) {
    Runnable backup = settled().table.copy();
    move("early");
    wards.world.freeze(isLong ? 61_000 : 0);
    deliver("w", 30);
    wards.world.freeze(isLong ? 0 : 301_000);
    failOver(backup);
    wards.world.pass(4_000);

    assertThat(awaitEnd()).containsOnly(Stage.DECLINED);
    assertThat(wards.table.places).doesNotContainKeys("early", "w/0", "w/1", "w/2", "w/3");
    assertThat(reports()).anyMatch(QueueReport::hasAlarm);

    rewindInOneShard();
    assertHealed();
  }

  @Test
  void afterAFailOverOnlyTheLastSecondsAreRead() {
    settled();
    for (int second = 0; second < 100; second++) {
      move("a");
      wards.world.freeze(1_000);
    }
    Runnable standby = wards.table.copy();
    move("a");
    failOver(standby);
    wards.world.pass(4_000);

    assertHealed();
    assertThat(wards.world.kept.blocksRead).isLessThan(60);
  }

  /** Three shards, each of which has delivered something and knows the server. */
  private Wards settled() {
    wards = new Wards(2, 3, 0);
    wards.table.tied = false;
    wards.table.timeline = 1;
    wards.table.server.setServer(1);
    move(IntStream.range(0, 12).mapToObj(i -> "before/" + i).toArray(String[]::new));
    wards.world.pass(3_000);
    return wards;
  }

  private void failOver(Runnable standby) {
    standby.run();
    wards.table.timeline++;
  }

  private void outage() {
    wards.table.down = true;
    wards.world.within(3_000, () -> wards.table.down = false);
  }

  private void move(String... patients) {
    for (String patient : patients) {
      wards.move(patient, NOWHERE);
    }
    wards.awaitAllDelivered(10_000);
    wards.world.pass(200);
  }

  private void deliver(String ward, int steps) {
    wards.run(ward, steps);
    wards.awaitAllDelivered(20_000);
    wards.world.pass(200);
  }

  /** The others must hear of it from that one. */
  private void rewindInOneShard() {
    QueueControl.Builder wish =
        QueueControl.newBuilder().setRewind(Rewind.newBuilder().setId(++ids));
    for (int tries = 0; control(wish).isPresent(); tries++) {
      assertThat(tries).isLessThan(100);
    }
  }

  private Optional<Failure> control(QueueControl.Builder wish) {
    List<Optional<Failure>> outcome = new ArrayList<>();
    wards.world.leaders().get(0).control(wish.setDatabase(Wards.DATABASE).build(), outcome::add);
    wards.world.pass(20);
    wards.passUntil(5_000, () -> !outcome.isEmpty());
    return outcome.get(0);
  }

  private RewindPreview preview() {
    Shard leader = wards.world.leaders().get(0);
    PreviewRewindRequest request =
        PreviewRewindRequest.newBuilder().setDatabase(Wards.DATABASE).setId(++ids).build();
    wards.passUntil(5_000, () -> leader.previewRewind(request).orElseThrow().getDone());
    return leader.previewRewind(request).orElseThrow();
  }

  private List<Stage> awaitEnd() {
    wards.passUntil(
        30_000,
        () ->
            reports().size() == wards.world.leaders().size()
                && reports().stream().noneMatch(it -> Rewinds.isUnderWay(it.getRewind())));
    wards.world.pass(5_000);
    return reports().stream().map(it -> it.getRewind().getStage()).toList();
  }

  private void assertHealed() {
    assertThat(awaitEnd()).containsOnly(Stage.COMPLETE);
    wards.awaitAllDelivered(30_000);
    assertThat(reports()).noneMatch(QueueReport::hasAlarm);
  }

  private long requeued() {
    return wards.world.leaders().get(0).rewinds().stream().mapToLong(Rewind::getRequeued).sum();
  }

  private List<QueueReport> reports() {
    return wards.world.leaders().stream()
        .flatMap(it -> it.report().stream())
        .map(it -> it.getQueues(0))
        .toList();
  }
}
