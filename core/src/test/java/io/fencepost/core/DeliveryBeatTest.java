package io.fencepost.core;

import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class DeliveryBeatTest {
  private final LoneShard shard = new LoneShard(Map.of());

  @Test
  void aLeaderWhoseQueuesHaveDrainedWakesAFewTimesASecond() {
    write("patient/1");
    shard.sleepThrough(ofSeconds(1));

    assertThat(shard.report().getQueues(0).getPending()).isZero();
    assertThat(shard.sleepThrough(ofSeconds(10))).isLessThanOrEqualTo(30);
  }

  @Test
  void aQuietDatabaseWaitsForNoBeat() {
    shard.sleepThrough(ofMillis(1_234));
    for (int n = 1; n <= 5; n++) {
      write("patient/" + n);
      shard.sleepThrough(ofMillis(10));

      assertThat(shard.delivered()).hasSize(n);
    }
  }

  @Test
  void aBusyDatabaseGetsItsUpdatesOnTheBeat() {
    assertThat(batchesInASecondOf(1_000)).isEqualTo(10);
  }

  @Test
  void aVeryBusyDatabaseGetsThemMoreOften() {
    assertThat(batchesInASecondOf(6_000)).isEqualTo(50);
  }

  @Test
  void aVeryBusyDatabaseThatAnswersSlowlyKeepsTheUsualBeat() {
    shard.delayAnswers("records", ofMillis(150));

    assertThat(batchesInASecondOf(6_000)).isEqualTo(10);
  }

  /** In the last of some seconds at that rate. */
  private int batchesInASecondOf(int updates) {
    int batches = 0;
    for (int millis = 0, n = 0; millis < 5_000; millis += 10) {
      int before = shard.delivered().size();
      for (int i = 0; i < updates / 100; i++) {
        write("patient/" + n++);
      }
      shard.pass(ofMillis(10));
      batches += millis >= 4_000 && shard.delivered().size() > before ? 1 : 0;
    }
    return batches;
  }

  private void write(String entity) {
    long token = shard.ask(lock(entity)).getGranted().getToken();
    shard.ask(commit(token, part("records", "1")).setEntity(entity));
  }
}
