package io.fencepost.core;

import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.base.Failures;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.QueueControl;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PauseTest {
  private final LoneShard shard = new LoneShard(Map.of());

  @Test
  void aPauseIsAnsweredOnlyOnceTheBatchesUnderWayAreBack() {
    List<Optional<Failure>> outcomes = pauseDuringABatch();
    assertThat(outcomes).isEmpty();

    shard.releaseAnswers();
    shard.pass(Duration.ofMillis(20));
    assertThat(outcomes).containsExactly(Optional.empty());
  }

  @Test
  void aPauseThatStillWaitsIsAnsweredWhenTheReignEnds() {
    List<Optional<Failure>> outcomes = pauseDuringABatch();

    shard.interruptReign(Duration.ZERO, Duration.ZERO);

    assertThat(outcomes).containsExactly(Optional.of(Failures.OUTCOME_UNKNOWN));
  }

  @Test
  void aLeaderThatMayYetReplayTheEndOfAPauseIsNotAtRest() {
    QueueControl.Builder wish = QueueControl.newBuilder().setDatabase("records");
    shard.control(wish.setPaused(true));
    assertThat(shard.isAtRest("records")).isTrue();

    shard.stallSyncs();
    shard.controls(List.of(wish.setPaused(false).build()));
    assertThat(shard.isAtRest("records")).as("at rest while it resumes").isFalse();

    shard.resume();
    shard.control(wish.setPaused(true));
    assertThat(shard.isAtRest("records")).isTrue();

    shard.stallSyncs();
    shard.interruptReign(Duration.ZERO, Duration.ZERO);
    assertThat(shard.isAtRest("records")).as("at rest before its reign has begun").isFalse();
  }

  private List<Optional<Failure>> pauseDuringABatch() {
    shard.holdAnswers();
    shard.ask(patch("a", increment("records")));
    shard.pass(Duration.ofSeconds(1));
    List<Optional<Failure>> outcomes =
        shard.controls(
            List.of(QueueControl.newBuilder().setDatabase("records").setPaused(true).build()));
    shard.pass(Duration.ofSeconds(1));
    return outcomes;
  }
}
