package io.fencepost.harness.check;

import io.fencepost.harness.workload.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/** Finds a table's rows by entity, in the table's order, for four bytes a row: a counting sort. */
final class EntityIndex {
  private final Share share;
  private final int[] starts;
  private final int[] sortedRows;

  /** {@code entityOfRow} gives one of the share, or -1 for a row that is to be left out. */
  EntityIndex(int entities, Share share, int rows, IntUnaryOperator entityOfRow) {
    this.share = share;
    int slots = entities / share.count() + 1;
    starts = new int[slots + 1];
    for (int row = 0; row < rows; row++) {
      int entity = entityOfRow.applyAsInt(row);
      if (entity >= 0) {
        starts[slotOf(entity)]++;
      }
    }
    for (int slot = 1; slot <= slots; slot++) {
      starts[slot] += starts[slot - 1];
    }
    sortedRows = new int[starts[slots]];
    for (int row = rows - 1; row >= 0; row--) {
      int entity = entityOfRow.applyAsInt(row);
      if (entity >= 0) {
        sortedRows[--starts[slotOf(entity)]] = row;
      }
    }
  }

  <T> List<T> rowsOf(int entity, IntFunction<T> reader) {
    int slot = slotOf(entity);
    List<T> rows = new ArrayList<>(starts[slot + 1] - starts[slot]);
    for (int at = starts[slot]; at < starts[slot + 1]; at++) {
      rows.add(reader.apply(sortedRows[at]));
    }
    return rows;
  }

  private int slotOf(int entity) {
    return entity / share.count();
  }
}
