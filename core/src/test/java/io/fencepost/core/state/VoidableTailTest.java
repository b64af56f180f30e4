package io.fencepost.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.port.MemoryTables;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.ShardImage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The log reserves up to 100, 200 and 300. It ends with the updates 90 and 150 in memory. */
class VoidableTailTest {
  private final ShardImage atTheEnd = imageWith(90, 150);

  @ParameterizedTest
  @CsvSource({
    "150, 151, true",
    "150, 200, true",
    "90, 160, true",
    "150, 201, false",
    "90, 201, false",
    "150, 301, false",
    "89, 301, true"
  })
  void aRowProvesTheDeliveryOnlyOfWhatMustHaveBeenCommitted(long update, long row, boolean proves) {
    assertThat(Restored.wentOnFrom(queueIn(salvaged(atTheEnd)), update, row)).isEqualTo(proves);
  }

  @Test
  void aBackupHasOnlyWhatWasCommitted() {
    assertThat(Restored.wentOnFrom(queueIn(atTheEnd), 150, 301)).isTrue();
  }

  @Test
  void theDoubtOutlastsTheShelvingOfItsUpdateAndASecondSalvage() {
    ShardImage.Builder later = imageWith(290).toBuilder();
    later
        .getQueuesBuilder(0)
        .setEarlierOffers(queueIn(salvaged(atTheEnd)).image().get().getEarlierOffers());

    assertThat(Restored.wentOnFrom(queueIn(salvaged(later.build())), 150, 201)).isFalse();
  }

  private static ShardImage salvaged(ShardImage image) {
    VoidableTail tail = new VoidableTail();
    tail.reached(100);
    tail.reached(200);
    return tail.markedIn(image);
  }

  private static ShardImage imageWith(long... tokens) {
    QueueImage.Builder queue =
        QueueImage.newBuilder().setDatabase(Database.newBuilder().setId(1).setRestoredThrough(300));
    for (long token : tokens) {
      int position = queue.getLineCount();
      queue.addLineBuilder().setPosition(position).setEntity("e" + token).setToken(token);
    }
    return ShardImage.newBuilder()
        .setTokenCeiling(300)
        .addQueues(queue.setNextPosition(tokens.length))
        .build();
  }

  private static ApplyQueue queueIn(ShardImage image) {
    return new ApplyQueue(new MemoryTables(), image.getQueues(0));
  }
}
