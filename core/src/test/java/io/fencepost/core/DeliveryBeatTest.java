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
    int batches = 0;
    for (int n = 0; n < 2_000; n++) {
      int before = shard.delivered().size();
      write("patient/" + n);
      shard.sleepThrough(ofMillis(1));
      batches += n >= 1_000 && shard.delivered().size() > before ? 1 : 0;
    }

    assertThat(batches).isEqualTo(10);
  }

  private void write(String entity) {
    long token = shard.ask(lock(entity)).getGranted().getToken();
    shard.ask(commit(token, part("records", "1")).setEntity(entity));
  }
}
