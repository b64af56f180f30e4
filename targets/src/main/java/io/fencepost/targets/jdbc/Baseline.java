package io.fencepost.targets.jdbc;

import io.fencepost.protocol.HeldRow;
import io.fencepost.targets.jdbc.RowDigest.Cell;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a row would hold if nobody but Fencepost had written it. A hash that differs is a change,
 * unless the column is shown to hold the same value in a new type. Only for a row with neither a
 * digest nor a part is nothing known, and {@link #isCertain} is then false.
 *
 * @param expected has the columns of {@code found}, if both are rows
 */
record Baseline(RowDigest found, RowDigest expected, boolean isCertain) {
  /** A row as it is now. */
  interface Seen {
    RowDigest digest();

    /** Whether the cell is about a column that had the field of the one in that place. */
    default boolean isRenamedFrom(int place, Cell noted) {
      return false;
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
  static Baseline of(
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
    List<Cell> expected = new ArrayList<>();
    for (Cell cell : found.cells()) {
      int place = expected.size();
      boolean partAgrees = part != null && part.valueAt(place) == cell.value();
      expected.add(
          partAgrees
              ? cell
              : applied == null
                  ? witness.cells().get(place)
                  : recorded(row, found, place, applied));
    }
    return new Baseline(found, new RowDigest(found.table(), expected), /* isCertain= */ true);
  }

  /** Whether someone else has deleted the row, or inserted it. */
  boolean differsInPresence() {
    return found.hasRow() != expected.hasRow();
  }

  /** The places of the columns that someone else has changed in a row that should be there. */
  List<Integer> changedColumns() {
    return IntStream.range(0, differsInPresence() ? 0 : found.cells().size())
        .filter(place -> found.valueAt(place) != expected.valueAt(place))
        .boxed()
        .toList();
  }

  HeldRow.Since since() {
    if (differsInPresence() || !changedColumns().isEmpty()) {
      return HeldRow.Since.CHANGED;
    }
    return isCertain ? HeldRow.Since.UNCHANGED : HeldRow.Since.UNRECORDED;
  }

  /** What the digest says of the column in that place, under its present or a former name. */
  static List<Cell> notesOn(Seen row, RowDigest found, int place, RowDigest applied) {
    int column = found.cells().get(place).column();
    return applied.cells().stream()
        .filter(it -> it.column() == column || row.isRenamedFrom(place, it))
        .toList();
  }

  /** A cell that differs keeps its type, so that it is known again if the change is undone. */
  private static Cell recorded(Seen row, RowDigest found, int place, RowDigest applied) {
    Cell cell = found.cells().get(place);
    // Fencepost has put nothing into a column that was not mapped.
    Cell none = cell.holding(0).unwritten();
    Cell other =
        applied.cells().stream().filter(it -> it.column() == none.column()).findAny().orElse(none);
    for (Cell noted : notesOn(row, found, place, applied)) {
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
