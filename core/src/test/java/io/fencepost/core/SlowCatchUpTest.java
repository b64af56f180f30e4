package io.fencepost.core;

import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch takes longer than an update stays in the line, and the backlog fills every place. */
class SlowCatchUpTest {
  private static final int BACKLOG = 30_000;

  private final LoneShard shard = new LoneShard(Map.of());

  SlowCatchUpTest() {
    shard.bringPharmacyBack();
    write("first");
    shard.pass(ofSeconds(1));
  }

  @Test
  void freshUpdatesStillOvertakeTheBacklog() {
    pause(true);
    write("old/first");
    pileUp();
    shard.delayAnswers("pharmacy", ofSeconds(4));
    pause(false);

    assertThatFreshUpdatesOvertakeWithin(ofSeconds(4));
  }

  @Test
  void soDoThoseThatComeWhileTheDatabaseIsBackAndHasYetToAnswer() {
    shard.takePharmacyDown();
    write("old/first");
    shard.pass(ofSeconds(1));
    pileUp();
    shard.bringPharmacyBack();
    shard.delayAnswers("pharmacy", ofSeconds(4));

    // The outage began with a burst, so 20,000 entities are in hand.
    assertThatFreshUpdatesOvertakeWithin(ofSeconds(4));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void soDoThoseThatABatchDidNotReach(int seed) {
    shard.takePharmacyDown();
    // Enough to probe with, so that the burst is not taken in hand.
    for (int n = 0; n < 300; n++) {
      write("early/" + n);
    }
    shard.pass(ofSeconds(5));
    pileUp();

    assertThatFreshUpdatesOvertakeInPartlyAnsweredBatches(seed);
    assertThat(shard.delivered()).doesNotHaveDuplicates().hasSize(301 + BACKLOG + 150);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void soDoThoseThatFindABurstInHand(int seed) {
    shard.takePharmacyDown();
    write("old/first");
    shard.pass(ofSeconds(1));
    pileUp();

    assertThatFreshUpdatesOvertakeInPartlyAnsweredBatches(seed);
    assertThat(shard.delivered()).doesNotHaveDuplicates().hasSize(2 + BACKLOG + 150);
  }

  @Test
  void theLongChainsOfABulkJobDoNotKeepTheFront() {
    shard.delayAnswers("pharmacy", ofSeconds(5));
    shard.reachOnly(500);
    List<String> single = new ArrayList<>();
    for (int round = 0; round < 60; round++) {
      for (int n = 0; n < 1_000; n++) {
        write("bulk/" + n);
      }
      single.add("single/" + round);
      write(single.get(round));
      shard.pass(ofMillis(150));
    }
    for (int n = 60; n < 160; n++) {
      single.add("single/" + n);
      write(single.get(n));
      shard.pass(ofMillis(200));
    }

    shard.pass(ofSeconds(20));

    assertThat(shard.pharmacyQueue().getPending()).isGreaterThan(BACKLOG);
    assertThat(shard.delivered().stream().filter(single::contains))
        .as("single updates that were taken 20 s after the last")
        .hasSameSizeAs(single);
  }

  @Test
  void anEntitysLaterUpdatesAreAsLiveAsItsFirst() {
    pause(true);
    write("old/first");
    pileUp();
    shard.delayAnswers("pharmacy", ofSeconds(5));
    shard.reachOnly(100);
    pause(false);
    for (int round = 0; round < 4; round++) {
      for (int n = 0; n < 15; n++) {
        shard.pass(ofMillis(200));
        write("the sweep's last/" + n);
      }
    }

    shard.pass(ofSeconds(20));

    assertThat(shard.delivered().stream().filter(it -> it.startsWith("the sweep's last/")))
        .as("live updates that were taken 20 s after the last")
        .hasSize(60);
  }

  @Test
  void oneFailedBatchSendsNoLiveUpdateBehindTheBacklog() {
    pause(true);
    pileUp();
    shard.delayAnswers("pharmacy", ofSeconds(5));
    shard.reachOnly(100);
    pause(false);
    for (int n = 0; n < 15; n++) {
      shard.pass(ofMillis(200));
      write("the sweep's last/" + n);
    }

    shard.takePharmacyDown();
    while (shard.pharmacyQueue().getState() != QueueReport.State.DOWN) {
      shard.pass(ofMillis(10));
    }
    shard.bringPharmacyBack();
    shard.pass(ofSeconds(20));

    assertThat(shard.delivered().stream().filter(it -> it.startsWith("the sweep's last/")))
        .as("live updates that were taken 20 s after the failure")
        .hasSize(15);
  }

  @Test
  void norDoesABatchThatStoodBehindAnotherShards() {
    pause(true);
    pileUp();
    shard.delayAnswers("pharmacy", ofSeconds(5));
    shard.reachOnly(100);
    pause(false);
    shard.pass(ofSeconds(12));
    shard.reachOnly(0);
    write("the sweep's last");
    shard.pass(ofSeconds(11));

    assertThat(shard.pharmacyQueue().getState()).isEqualTo(QueueReport.State.CATCHING_UP);
    shard.reachOnly(100);
    shard.pass(ofSeconds(11));
    assertThat(shard.delivered()).contains("the sweep's last");
  }

  @Test
  void norDoesAChangeOfLeader() {
    pause(true);
    pileUp();
    shard.delayAnswers("pharmacy", ofSeconds(5));
    shard.reachOnly(100);
    pause(false);
    shard.pass(ofSeconds(6));
    for (int n = 0; n < 600; n++) {
      write("the sweep's last/" + n);
    }
    shard.pass(ofSeconds(3));

    shard.beginAnotherReign();
    shard.restartFrom(image -> {});
    shard.pass(ofSeconds(50));

    assertThat(
            shard.delivered().stream().filter(it -> it.startsWith("the sweep's last/")).distinct())
        .as("live updates that the next leader delivered")
        .hasSize(600);
  }

  @Test
  void aCrowdOfLiveUpdatesThatHaveBacklogsHoldsUpNoneThatHasNot() {
    pause(true);
    pileUp();
    pileUp();
    shard.delayAnswers("pharmacy", ofSeconds(1));
    pause(false);
    shard.pass(ofMillis(1_500));
    for (int n = 0; n < BACKLOG; n++) {
      write("old/" + n);
    }
    shard.pass(ofMillis(500));

    write("without a backlog");
    shard.pass(ofSeconds(4));

    assertThat(shard.pharmacyQueue().getPending()).isGreaterThan(BACKLOG);
    assertThat(shard.delivered().contains("without a backlog")).isTrue();
  }

  @Test
  void theBacklogFillsFourBatchesButLeavesAPlaceWhileLiveUpdatesCome() {
    pause(true);
    pileUp();
    shard.delayAnswers("pharmacy", ofSeconds(2));
    pause(false);
    shard.pass(ofSeconds(3));
    int before = shard.delivered().size();

    shard.pass(ofSeconds(2));

    assertThat(shard.delivered().size() - before).as("writes in flight together").isEqualTo(8_000);
    write("earlier");
    shard.pass(ofMillis(2_500));
    write("live");
    shard.pass(ofMillis(200));
    assertThat(shard.delivered()).endsWith("live");
  }

  private void assertThatFreshUpdatesOvertakeInPartlyAnsweredBatches(int seed) {
    shard.bringPharmacyBack();
    Random random = new Random(seed);
    List<String> fresh = new ArrayList<>();
    for (int step = 0; step < 250; step++) {
      // Batches end at different times, and some get hardly anywhere.
      shard.delayAnswers("pharmacy", ofMillis(5_000 + random.nextInt(1_000)));
      shard.reachOnly(random.nextInt(4) == 0 ? 5 : 200);
      shard.pass(ofMillis(200));
      if (step < 150) {
        fresh.add("the sweep's last/" + step);
        write(fresh.get(step));
      }
    }

    assertThat(shard.pharmacyQueue().getPending()).isGreaterThan(BACKLOG / 2);
    assertThat(shard.delivered().stream().filter(fresh::contains))
        .as("fresh updates that were taken 20 s after the last")
        .hasSameSizeAs(fresh);
    shard.reachOnly(200);
    // Two repeats of 200 in 6 s need 450 s for all.
    shard.pass(ofSeconds(500));
  }

  private void pileUp() {
    for (int n = 0; n < BACKLOG; n++) {
      write("old/" + n);
    }
    shard.pass(ofSeconds(5));
  }

  private void assertThatFreshUpdatesOvertakeWithin(Duration time) {
    List<String> fresh = new ArrayList<>();
    for (int n = 0; n < 20; n++) {
      shard.pass(ofMillis(300));
      fresh.add("the sweep's last/" + n);
      write(fresh.get(n));
    }
    shard.pass(time);

    assertThat(shard.pharmacyQueue().getPending()).isGreaterThan(BACKLOG / 5);
    assertThat(shard.delivered().stream().filter(fresh::contains))
        .as("fresh updates that were offered")
        .hasSameSizeAs(fresh);
    shard.pass(ofSeconds(120));
    assertThat(shard.delivered()).doesNotHaveDuplicates().hasSize(2 + BACKLOG + fresh.size());
  }

  private void pause(boolean paused) {
    shard.control(QueueControl.newBuilder().setDatabase("pharmacy").setPaused(paused));
  }

  private void write(String entity) {
    long token = shard.ask(lock(entity)).getGranted().getToken();
    assertThat(shard.ask(commit(token, part("pharmacy", "1")).setEntity(entity)).hasSaved())
        .isTrue();
  }
}
