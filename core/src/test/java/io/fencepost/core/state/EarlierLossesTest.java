package io.fencepost.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.port.MemoryTables;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.core.state.Fates.Fate;
import io.fencepost.core.state.Fates.Span;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.StoredQueueEntry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Losses and give-ups as format 7 stored them, which was without the links of their chains. */
class EarlierLossesTest {
  private static final int DATABASE = 1;
  private static final String ENTITY = "a";
  private static final Loss LOSS =
      Loss.newBuilder().setEntity(ENTITY).setAfter(10).setThrough(20).setAttempt(-5).build();

  private final MemoryTables tables = new MemoryTables();
  private ApplyQueue queue =
      new ApplyQueue(
          tables,
          QueueImage.newBuilder().setDatabase(Database.newBuilder().setId(DATABASE)).build());

  @Test
  void aLossAtTheEndOfItsChainReachesToTheNextUpdateAndOutlastsItsAcceptance() {
    storeLoss();
    assertThat(queue.repairNotes().lossesOf(ENTITY)).containsExactly(LOSS);
    assertThat(fates(20, 10, 20, 25)).containsExactly(Fate.CONFIRMED, Fate.LOST, Fate.LOST);

    update(20, 30);
    queue.replay(QueueControl.newBuilder().addAcceptedLosses(LOSS).build());
    queue = new ApplyQueue(tables, queue.image().get());
    update(30, 40);

    assertThat(queue.repairNotes().lossesOf(ENTITY)).isEmpty();
    assertThat(fates(40, 20, 25, 30, 35))
        .containsExactly(Fate.LOST, Fate.LOST, Fate.CONFIRMED, Fate.CONFIRMED);
  }

  @Test
  void onlyTheVersionsBetweenALossAndTheLastUpdateBeforeTheUpgradeAreInDoubt() {
    storeLoss();

    update(40, 50);

    assertThat(fates(50, 20, 25, 40, 45, 50))
        .containsExactly(Fate.LOST, Fate.UNKNOWN, Fate.CONFIRMED, Fate.CONFIRMED, Fate.CONFIRMED);
  }

  @Test
  void aGiveUpCountsThoughItsLossWasForgottenOrNeverNoted() {
    tables.put(
        Table.PARKED,
        Backlog.key(DATABASE | Integer.MIN_VALUE, ENTITY, 20),
        GiveUp.newBuilder().setEntity(ENTITY).setToken(20).build().toByteArray());

    update(20, 30);

    assertThat(fates(30, 19, 20, 25, 30))
        .containsExactly(Fate.CONFIRMED, Fate.GIVEN_UP, Fate.GIVEN_UP, Fate.CONFIRMED);
  }

  private void storeLoss() {
    ByteBuffer key = ByteBuffer.allocate(35).putInt(Integer.MIN_VALUE).putInt(DATABASE);
    key.put((byte) 1).putLong(KeyHash.of(ENTITY)).put((byte) 'a').put((byte) 0xFF);
    key.putLong(LOSS.getAfter()).putLong(LOSS.getAttempt());
    tables.put(Table.PARKED, key.array(), LOSS.toByteArray());
  }

  private void update(long previous, long token) {
    queue.add(
        QueueEntry.from(
            queue.line().end(),
            ENTITY,
            token,
            StoredQueueEntry.newBuilder().setPrevious(previous).build()));
  }

  private List<Fate> fates(long latest, long... versions) {
    return LongStream.of(versions)
        .mapToObj(version -> queue.fates().of(ENTITY, Span.of(version, latest)))
        .toList();
  }
}
