package io.fencepost.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.PreviewRewindRequest;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Rewind;
import io.fencepost.protocol.RewindPreview;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A database lacks the updates of more entities than a search holds at once. */
class LargeRewindTest {
  private static final int CLERKS = 200;
  private static final int UPDATES_EACH = 150;

  private final Wards wards = new Wards(1, 1, 0);

  @Test
  void theyAreCountedAndHealedSliceBySlice() {
    wards.table.tied = false;
    wards.table.slowPercent = 0;
    Runnable restore = wards.table.copy();
    IntStream.range(0, CLERKS).forEach(it -> wards.visit(it + "/", 600, UPDATES_EACH));
    wards.awaitAllDelivered(60_000);
    wards.world.pass(3_000);
    int blocks = blocksReadBy(this::preview);
    restore.run();

    assertThat(blocksReadBy(this::preview)).as("Blocks read").isGreaterThan(blocks);
    assertThat(preview().getLack())
        .extracting(it -> List.of(it.getUpdates(), it.getEntities(), it.getComplete()))
        .isEqualTo(List.of((long) CLERKS * UPDATES_EACH, (long) wards.places.size(), true));

    wards.control(QueueControl.newBuilder().setRewind(Rewind.newBuilder().setId(1)));
    wards.passUntil(
        120_000, () -> leader().rewinds().stream().anyMatch(LargeRewindTest::isComplete));
    wards.awaitAllDelivered(120_000);
  }

  private static boolean isComplete(Rewind rewind) {
    return rewind.getStage() == Rewind.Stage.COMPLETE;
  }

  private int blocksReadBy(Runnable search) {
    int before = wards.world.kept.blocksRead;
    search.run();
    return wards.world.kept.blocksRead - before;
  }

  private RewindPreview preview() {
    PreviewRewindRequest request =
        PreviewRewindRequest.newBuilder()
            .setDatabase(Wards.DATABASE)
            .setId(wards.world.nowMillis())
            .build();
    wards.passUntil(120_000, () -> leader().previewRewind(request).orElseThrow().getDone());
    return leader().previewRewind(request).orElseThrow();
  }

  private Shard leader() {
    return wards.world.leaders().get(0);
  }
}
