package io.fencepost.harness.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/** Finds a table's rows by entity, in the table's order, for four bytes a row: a counting sort. */
final class EntityIndex {
  private final int[] starts;
  private final int[] sortedRows;

  /** {@code entityOfRow} gives -1 for a row that is to be left out. */
  EntityIndex(int entities, int rows, IntUnaryOperator entityOfRow) {
    starts = new int[entities + 1];
    for (int row = 0; row < rows; row++) {
      int entity = entityOfRow.applyAsInt(row);
      if (entity >= 0) {
        starts[entity]++;
      }
    }
    for (int entity = 1; entity <= entities; entity++) {
      starts[entity] += starts[entity - 1];
    }
    sortedRows = new int[starts[entities]];
    for (int row = rows - 1; row >= 0; row--) {
      int entity = entityOfRow.applyAsInt(row);
      if (entity >= 0) {
        sortedRows[--starts[entity]] = row;
      }
    }
  }

  <T> List<T> rowsOf(int entity, IntFunction<T> reader) {
    List<T> rows = new ArrayList<>(starts[entity + 1] - starts[entity]);
    for (int at = starts[entity]; at < starts[entity + 1]; at++) {
      rows.add(reader.apply(sortedRows[at]));
    }
    return rows;
  }
}
