package io.fencepost.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueueEntryTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 3_600_000_123L, -1_500})
  void anUpdatesTimeIsItsLeadersHoweverFarTheCommitClockHasStrayed(long aheadMicros) {
    LogEntry logged = LogEntry.newBuilder().setWallMs(1_000_000).setWallMoreUs(aheadMicros).build();
    QueueEntry queued =
        QueueEntry.of(
            0, logged, 1, "a", Step.getDefaultInstance(), StepPart.getDefaultInstance(), null, 0);

    assertThat(queued.toWrite().getTimeMs()).isEqualTo(1_000_000);
    assertThat(QueueEntry.from(queued.toStored()).toWrite().getTimeMs()).isEqualTo(1_000_000);
  }
}
