package io.fencepost.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.fencepost.node.health.Watchdog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LoopsTest {
  private static final LongSupplier IDLE = () -> Long.MAX_VALUE;

  private final List<Throwable> crashes = new CopyOnWriteArrayList<>();
  private final Loops loops = new Loops(2, new Watchdog(), crashes::add);
  private final Loop loop = loops.of(0);

  @AfterEach
  void close() {
    loops.close();
    assertThat(crashes).isEmpty();
  }

  @Test
  void dutiesRunOnceATurnInTheOrderOfTheirStages() {
    List<Stage> ran = new ArrayList<>();
    Runnable wakeAll =
        () -> {
          for (Stage stage : Lists.reverse(List.of(Stage.values()))) {
            Duty duty = loop.duty(stage, () -> ran.add(stage));
            duty.wake();
            duty.wake();
          }
        };
    loop.duty(Stage.FOLLOWERS, wakeAll).wake();
    passTurns(3);
    assertThat(ran).containsExactly(Stage.values());
  }

  @Test
  void aTimerReplacesTheLastAndIsNeverEarly() {
    AtomicInteger postponedRuns = new AtomicInteger();
    CompletableFuture<Long> ranNanos = new CompletableFuture<>();
    Duty postponed = loop.duty(Stage.SYNCS, postponedRuns::incrementAndGet);
    Duty hastened = loop.duty(Stage.TICKS, () -> ranNanos.complete(System.nanoTime()));
    long setNanos = System.nanoTime();
    loop.execute(
        () -> {
          postponed.wakeIn(100_000);
          postponed.wakeIn(TimeUnit.HOURS.toNanos(1));
          hastened.wakeIn(TimeUnit.HOURS.toNanos(1));
          hastened.wakeIn(20_000_000);
        });
    assertThat(ranNanos.join() - setNanos).isGreaterThanOrEqualTo(20_000_000);
    assertThat(postponedRuns).hasValue(0);
  }

  @Test
  void mailFromAnotherLoopKeepsItsOrder() {
    List<Integer> sent = IntStream.range(0, 10_000).boxed().toList();
    List<Integer> received = new ArrayList<>();
    CompletableFuture.runAsync(
            () -> sent.forEach(number -> loop.execute(() -> received.add(number))), loops.at(1))
        .join();
    passTurns(1);
    assertThat(received).isEqualTo(sent);
  }

  @Test
  void anIdleLaneIsNotTicked() {
    AtomicInteger ticks = new AtomicInteger();
    startLane(() -> Long.MAX_VALUE - ticks.incrementAndGet());
    passTurns(100);
    assertThat(ticks).hasValue(1);
  }

  @Test
  void aTaskThatBlocksHoldsUpItsOwnLaneAlone() {
    List<String> ran = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> flushed = new CompletableFuture<>();
    Lane held = startLane(IDLE);
    held.executeBlocking(
        () -> {
          flushed.join();
          ran.add("blocking");
        });
    held.execute(() -> ran.add("later"));
    passTurns(3);
    CompletableFuture.runAsync(() -> ran.add("neighbour"), startLane(IDLE)).join();
    flushed.complete(null);
    held.stop();
    assertThat(ran).containsExactly("neighbour", "blocking", "later");
  }

  @Test
  void aTaskThatIsNotReadyHoldsUpItsOwnLaneAlone() {
    List<String> ran = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> room = new CompletableFuture<>();
    Lane held = startLane(IDLE);
    held.execute(
        new Lane.Gated() {
          @Override
          public CompletableFuture<Void> whenReady() {
            return room;
          }

          @Override
          public void run() {
            ran.add("gated");
          }
        });
    held.execute(() -> ran.add("later"));
    passTurns(3);
    CompletableFuture.runAsync(() -> ran.add("neighbour"), startLane(IDLE)).join();
    room.complete(null);
    held.stop();
    assertThat(ran).containsExactly("neighbour", "gated", "later");
  }

  @Test
  void aCrashEndsItsOwnLaneAlone() {
    AtomicInteger laterRuns = new AtomicInteger();
    CompletableFuture<Throwable> crash = new CompletableFuture<>();
    Lane broken = loops.laneFor(0);
    broken.execute(Loop::checkMayBlock);
    broken.execute(laterRuns::incrementAndGet);
    broken.start(laterRuns::incrementAndGet, crash::complete);
    assertThat(crash.join()).hasMessage("A loop must not wait.");
    CompletableFuture.runAsync(() -> {}, startLane(IDLE)).join();
    broken.stop();
    assertThat(laterRuns).hasValue(0);
  }

  @Test
  void aFloodedLeaderLeavesTimeForFollowersAndMail() {
    Lane flooded = startLane(() -> 0);
    flooded.setLeading(true);
    flood(flooded);
    Lane follower = startLane(IDLE);
    AtomicInteger replayed = new AtomicInteger();
    IntStream.range(0, 1_000).forEach(entry -> follower.executeSoon(replayed::incrementAndGet));
    follower.stop();
    flooded.stop();
    assertThat(replayed).hasValue(1_000);
  }

  @Test
  void aFollowerThatIsBehindLeavesItsLoopAndIsStillTicked() {
    List<Boolean> onLoop = new CopyOnWriteArrayList<>();
    List<Integer> ranAtTicks = new CopyOnWriteArrayList<>();
    Lane follower =
        startLane(
            () -> {
              ranAtTicks.add(onLoop.size());
              return Long.MAX_VALUE;
            });
    Runnable fallBehind =
        () -> {
          IntStream.range(0, 2_000)
              .forEach(entry -> follower.executeSoon(() -> onLoop.add(loop.inLoop())));
          follower.execute(() -> {});
        };
    CompletableFuture.runAsync(fallBehind, loop).join();
    follower.stop();
    assertThat(onLoop).hasSize(2_000).contains(false);
    assertThat(ranAtTicks).filteredOn(ran -> ran > 0 && ran < 2_000).hasSizeGreaterThan(1);
  }

  @Test
  void aBusyFollowerReplaysAwayFromItsLoopAndInOrder() {
    Lane follower = startLane(IDLE);
    passTurns(2);
    List<String> ran = new ArrayList<>();
    CompletableFuture<Void> begun = new CompletableFuture<>();
    CompletableFuture<Void> mayEnd = new CompletableFuture<>();
    Runnable slow =
        () -> {
          begun.complete(null);
          Loop.checkMayBlock();
          mayEnd.join();
          ran.add("entry");
        };
    loop.execute(() -> IntStream.range(0, 3).forEach(entry -> follower.executeSoon(slow)));
    begun.join();
    follower.execute(() -> ran.add(loop.inLoop() ? "on the loop" : "elsewhere"));
    passTurns(2);
    mayEnd.complete(null);
    follower.stop();
    assertThat(ran).containsExactly("entry", "entry", "entry", "on the loop");
  }

  @Test
  void aLoneEntryIsNotLeftWaitingForCompany() {
    Lane follower = startLane(IDLE);
    passTurns(2);
    CompletableFuture<Boolean> onLoop = new CompletableFuture<>();
    loop.execute(() -> follower.executeSoon(() -> onLoop.complete(loop.inLoop())));
    assertThat(onLoop.join()).isTrue();
    follower.stop();
  }

  @Test
  void everyThirdShardSpreadsOverThreeLoops() {
    int[] leaders = new int[3];
    IntStream.range(0, 15).forEach(i -> leaders[Loops.indexOf(3 * i, 3)]++);
    assertThat(IntStream.of(leaders)).allMatch(count -> count >= 4 && count <= 6);
  }

  @Test
  void aRunOfShardsSpreadsEvenly() {
    assertThat(IntStream.range(8, 16).map(group -> Loops.indexOf(group, 4)))
        .containsExactlyInAnyOrder(0, 0, 1, 1, 2, 2, 3, 3);
  }

  private static void flood(Lane lane) {
    lane.execute(() -> flood(lane));
  }

  private Lane startLane(LongSupplier tick) {
    Lane lane = loops.laneFor(0);
    lane.start(tick, crashes::add);
    return lane;
  }

  private void passTurns(int count) {
    for (int i = 0; i < count; i++) {
      CompletableFuture<Void> ended = new CompletableFuture<>();
      loop.duty(Stage.FOLLOWERS, () -> ended.complete(null)).wake();
      ended.join();
    }
  }
}
