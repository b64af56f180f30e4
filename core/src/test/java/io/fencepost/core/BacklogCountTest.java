package io.fencepost.core;

import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.QueueControl;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** An update whose answer a change of leader has lost counts as pending, but not for long. */
class BacklogCountTest {
  private static final int BACKLOG = 80_000;

  /** What one reign can have on its way or unlogged. */
  private static final int FEW_BATCHES = 10_000;

  private final LoneShard shard = new LoneShard(Map.of());

  @Test
  void theExcessDoesNotGrowWithTheChangesOfLeader() {
    shard.bringPharmacyBack();
    write("first");
    shard.pass(ofSeconds(1));
    pause(true);
    for (int n = 1; n < BACKLOG; n++) {
      write("old/" + n);
    }
    shard.pass(ofSeconds(5));
    shard.delayAnswers("pharmacy", ofSeconds(1));
    pause(false);

    Random random = new Random(1);
    int changes = 0;
    for (; unapplied() > 0; changes++) {
      assertThat(changes).as("The catch-up gets on").isLessThan(200);
      shard.pass(ofMillis(1_500 + random.nextInt(1_500)));
      assertThat(shard.pharmacyQueue().getPending())
          .as("after %d changes", changes)
          .isBetween(unapplied(), unapplied() + FEW_BATCHES);
      shard.beginAnotherReign();
    }

    assertThat(changes).isGreaterThan(5);
    shard.pass(ofSeconds(10));
    assertThat(shard.pharmacyQueue().getPending()).isZero();
  }

  private long unapplied() {
    return BACKLOG - new HashSet<>(shard.delivered()).size();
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
