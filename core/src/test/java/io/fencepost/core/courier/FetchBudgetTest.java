package io.fencepost.core.courier;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.port.Commons;
import io.fencepost.core.port.KeptUpdates;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class FetchBudgetTest {
  private static final long BACKLOG_BYTES = 1L << 30;

  @Test
  void noBacklogIsReadWhileTheKeptUpdatesAreBehind() {
    AtomicBoolean isBehind = new AtomicBoolean(true);
    KeptUpdates kept =
        new KeptUpdates() {
          @Override
          public boolean isBehind() {
            return isBehind.get();
          }
        };
    FetchBudget budget = new FetchBudget(new Commons().join(), kept);
    assertThat(budget.roomToRead(BACKLOG_BYTES, 0, false)).isZero();

    isBehind.set(false);
    assertThat(budget.roomToRead(BACKLOG_BYTES, 0, false)).isPositive();
  }

  @Test
  void whatAnotherReignOfTheNodeHoldsCountsUntilItEnds() {
    Commons node = new Commons();
    FetchBudget budget = new FetchBudget(node.join(), KeptUpdates.NONE);
    Commons.Share other = node.join();
    int halfABatch = Batch.FULL_BYTES / 2;
    assertThat(budget.roomToRead(BACKLOG_BYTES, halfABatch, false)).isGreaterThan(Batch.FULL_BYTES);

    other.noteFetched(64 << 20);
    assertThat(budget.roomToRead(BACKLOG_BYTES, halfABatch, false)).isZero();
    assertThat(budget.roomToRead(BACKLOG_BYTES, 0, false)).isBetween(1, halfABatch);

    other.end();
    assertThat(budget.roomToRead(BACKLOG_BYTES, halfABatch, false)).isGreaterThan(Batch.FULL_BYTES);
  }
}
