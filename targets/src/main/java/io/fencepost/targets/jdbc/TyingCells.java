package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.RowDigest;
import io.fencepost.targets.jdbc.values.RowDigest.Cell;
import io.fencepost.targets.jdbc.values.Spelling;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Those cells of a mapped row's digest by which an update may be tied to other entities'. */
record TyingCells(List<Integer> places, List<? extends Column> columns) {
  /**
   * Empty if one of the fields is not mapped.
   *
   * @param paths the field of each column
   */
  static Optional<TyingCells> of(
      List<JsonPointer> tying, List<JsonPointer> paths, List<? extends Column> columns) {
    List<Integer> places =
        IntStream.range(0, paths.size()).filter(i -> tying.contains(paths.get(i))).boxed().toList();
    return paths.containsAll(tying)
        ? Optional.of(new TyingCells(places, columns))
        : Optional.empty();
  }

  /** Takes one for each column. */
  <T> List<T> among(List<T> all) {
    return places.stream().map(all::get).toList();
  }

  /** Tells whether a digest that was stored is of a row under that mapping. */
  Predicate<RowDigest> shownUnder(Layout layout, String prefix) {
    int table = RowDigest.of(layout.identity(prefix), List.of()).table();
    int[] names = layout.columns().stream().mapToInt(Cell::columnNamed).toArray();
    return noted ->
        noted.table() == table
            && noted.cells().size() == names.length
            && places.stream().allMatch(i -> noted.cells().get(i).column() == names[i]);
  }

  /** Whether the row with that key would keep them, if it got these values for them. */
  boolean keep(RowDigest row, String key, List<JsonNode> values) {
    for (int i = 0; i < places.size(); i++) {
      String spelled = Spelling.of(columns.get(places.get(i)).form(), values.get(i));
      if (Cell.hashOfValue(key, spelled) != row.valueAt(places.get(i))) {
        return false;
      }
    }
    return true;
  }
}
