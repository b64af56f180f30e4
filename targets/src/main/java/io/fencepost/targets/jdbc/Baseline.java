package io.fencepost.targets.jdbc;

import com.google.common.collect.Iterables;
import io.fencepost.protocol.HeldRow;
import io.fencepost.targets.jdbc.values.RowDigest;
import io.fencepost.targets.jdbc.values.RowDigest.Cell;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a row would hold if nobody but Fencepost had written it. A hash that differs is a change,
 * unless the column is shown to hold the same value in a new type. Only for a row with neither a
 * digest nor a part is nothing known, and {@link #isCertain} is then false.
 *
 * @param expected has the columns of {@code found}, if both are rows
 */
public record Baseline(RowDigest found, RowDigest expected, boolean isCertain) {
  /** A row as it is now. */
  public interface Seen {
    RowDigest digest();

    /** The columns that had the field of the one in that place, as a {@link Cell} names them. */
    default List<Integer> formerColumns(int place) {
      return List.of();
    }

    /** Whether the column in that place holds what the cell's value has become in its new type. */
    default boolean isConvertedFrom(int place, Cell noted) {
      return false;
    }
  }

  /**
   * A column that agrees with either of the two witnesses has lost nothing.
   *
   * @param part what the row would be if it held the part that it was last given, or was adopted as
   * @param beganEmpty whether the mapping has moved to a table that was empty. That lacks each row
   *     until it is written there
   */
  public static Baseline of(
      Seen row, @Nullable RowDigest applied, @Nullable RowDigest part, boolean beganEmpty) {
    RowDigest found = row.digest();
    RowDigest witness = applied != null ? applied : part;
    boolean awaitsRow = beganEmpty && (applied == null || applied.table() != found.table());
    if (witness == null || !found.hasRow() && witness.hasRow() && awaitsRow) {
      return new Baseline(found, found, /* isCertain= */ false);
    }
    if (witness.hasRow() != found.hasRow()) {
      boolean partAgrees = part != null && part.hasRow() == found.hasRow();
      return partAgrees ? of(found, null, part, beganEmpty) : new Baseline(found, witness, true);
    }
    if (witness.cells().equals(found.cells())) {
      return new Baseline(found, found, /* isCertain= */ true);
    }
    Notes notes = new Notes(row, found, witness);
    List<Cell> expected = new ArrayList<>();
    for (Cell cell : found.cells()) {
      int place = expected.size();
      boolean partAgrees = part != null && part.valueAt(place) == cell.value();
      expected.add(
          partAgrees ? cell : applied == null ? witness.cells().get(place) : notes.recorded(place));
    }
    return new Baseline(found, new RowDigest(found.table(), expected), /* isCertain= */ true);
  }

  /** Whether someone else has deleted the row, or inserted it. */
  public boolean differsInPresence() {
    return found.hasRow() != expected.hasRow();
  }

  /** The places of the columns that someone else has changed in a row that should be there. */
  public List<Integer> changedColumns() {
    return IntStream.range(0, differsInPresence() ? 0 : found.cells().size())
        .filter(place -> found.valueAt(place) != expected.valueAt(place))
        .boxed()
        .toList();
  }

  public HeldRow.Since since() {
    if (differsInPresence() || !changedColumns().isEmpty()) {
      return HeldRow.Since.CHANGED;
    }
    return isCertain ? HeldRow.Since.UNCHANGED : HeldRow.Since.UNRECORDED;
  }

  /** What a digest says of each column of one row. */
  public static final class Notes {
    private final Seen row;
    private final RowDigest found;
    private final RowDigest applied;
    private final Map<Integer, Integer> places = new HashMap<>();

    public Notes(Seen row, RowDigest found, RowDigest applied) {
      this.row = row;
      this.found = found;
      this.applied = applied;
      for (int place = 0; place < applied.cells().size(); place++) {
        places.putIfAbsent(applied.cells().get(place).column(), place);
      }
    }

    /** Of the column in that place, under its present or a former name. */
    public List<Cell> on(int place) {
      Set<Integer> named = new TreeSet<>();
      for (int column :
          Iterables.concat(List.of(found.cells().get(place).column()), row.formerColumns(place))) {
        Optional.ofNullable(places.get(column)).ifPresent(named::add);
      }
      return named.stream().map(applied.cells()::get).toList();
    }

    /** A cell that differs keeps its type, so that it is known again if the change is undone. */
    private Cell recorded(int place) {
      Cell cell = found.cells().get(place);
      // Fencepost has put nothing into a column that was not mapped.
      Cell none = cell.holding(0).unwritten();
      Cell other =
          Optional.ofNullable(places.get(none.column())).map(applied.cells()::get).orElse(none);
      for (Cell noted : on(place)) {
        if (noted.value() == cell.value()
            || noted.type() != cell.type()
                && (noted.converted() == cell.value() || row.isConvertedFrom(place, noted))) {
          return cell;
        }
        other = new Cell(cell.column(), noted.type(), noted.value(), noted.converted());
      }
      return other;
    }
  }
}
