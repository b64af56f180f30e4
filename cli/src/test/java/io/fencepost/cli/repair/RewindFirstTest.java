package io.fencepost.cli.repair;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.fencepost.protocol.Lack;
import io.fencepost.protocol.RewindPreview;
import java.util.List;
import org.junit.jupiter.api.Test;

class RewindFirstTest {
  @Test
  void aRepairIsRefusedWhileAnyShardKeepsALostUpdate() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> judge(shard(0, true), shard(2, false), shard(1, true)))
        .withMessageContainingAll("3 updates", "database rewind lab --data-went-back");
  }

  @Test
  void aSilentNodeCountsOnlyWhereSomethingIsStillMissing() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> judge(shard(0, false, "node-2")))
        .withMessageContaining("node-2 did not answer");
    assertThatCode(() -> judge(shard(0, true, "node-2"), shard(0, false)))
        .doesNotThrowAnyException();
  }

  private static void judge(RewindPreview... previews) {
    RewindFirst.judge(List.of(previews), "lab");
  }

  private static RewindPreview shard(int updates, boolean isComplete, String... silent) {
    return RewindPreview.newBuilder()
        .setLack(Lack.newBuilder().setUpdates(updates).setComplete(isComplete))
        .addAllSilent(List.of(silent))
        .build();
  }
}
