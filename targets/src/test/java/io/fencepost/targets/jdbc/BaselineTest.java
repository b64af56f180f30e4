package io.fencepost.targets.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.targets.jdbc.values.RowDigest;
import io.fencepost.targets.jdbc.values.RowDigest.Cell;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BaselineTest {
  private static final int COLUMNS = 600;

  @Test
  void aWideRowIsJudgedWithAFewLooksAtEachCell() {
    AtomicInteger looks = new AtomicInteger();
    RowDigest noted = new RowDigest(1, cells(/* changed= */ -1, looks));
    RowDigest found = new RowDigest(1, cells(/* changed= */ 7, new AtomicInteger()));

    assertThat(Baseline.of(found, noted, null, false).changedColumns()).containsExactly(7);
    assertThat(looks.get()).isLessThan(4 * COLUMNS);
  }

  private static List<Cell> cells(int changed, AtomicInteger looks) {
    return new AbstractList<>() {
      @Override
      public Cell get(int place) {
        looks.incrementAndGet();
        return Cell.of("c" + place, "int", "key", place == changed ? "2" : "1");
      }

      @Override
      public int size() {
        return COLUMNS;
      }
    };
  }
}
