package io.fencepost.targets.jdbc;

import io.fencepost.protocol.HeldRow;
import io.fencepost.targets.jdbc.RowDigest.Cell;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a row would hold if nobody but Fencepost had written it. Where nothing is known of that, the
 * row counts as unchanged, and {@link #isCertain} is false.
 *
 * @param expected has the columns of {@code found}, if both are rows
 */
record Baseline(RowDigest found, RowDigest expected, boolean isCertain) {
  /**
   * The part that the row was last given, or was adopted as.
   *
   * @param row what the row would be if it held that part
   * @param isWhole whether each of its fields was in its column. Otherwise a column that is NULL
   *     may have been mapped since
   */
  record LastPart(RowDigest row, boolean isWhole) {}

  /**
   * A column that agrees with either of the two witnesses has lost nothing.
   *
   * @param beganEmpty whether the mapping has moved to a table that was empty. That lacks each row
   *     until it is written there
   */
  static Baseline of(
      RowDigest found, @Nullable RowDigest applied, @Nullable LastPart part, boolean beganEmpty) {
    RowDigest witness = applied != null ? applied : part == null ? null : part.row();
    boolean awaitsRow = beganEmpty && (applied == null || applied.table() != found.table());
    if (witness == null || !found.hasRow() && witness.hasRow() && awaitsRow) {
      return new Baseline(found, found, /* isCertain= */ false);
    }
    if (witness.hasRow() != found.hasRow()) {
      boolean partAgrees = part != null && part.row().hasRow() == found.hasRow();
      return partAgrees ? of(found, null, part, beganEmpty) : new Baseline(found, witness, true);
    }
    List<Cell> expected = new ArrayList<>();
    boolean isCertain = true;
    for (Cell cell : found.cells()) {
      Long value = applied == null ? null : recorded(cell, found, applied);
      if (part != null) {
        long inPart = part.row().valueAt(expected.size());
        if (inPart == cell.value() || value == null && (part.isWhole() || !cell.isNull())) {
          value = inPart;
        }
      }
      isCertain &= value != null;
      expected.add(value == null ? cell : cell.holding(value));
    }
    return new Baseline(found, new RowDigest(found.table(), expected), isCertain);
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

  /** Null if the column has another type now, which may spell the same value otherwise. */
  private static @Nullable Long recorded(Cell cell, RowDigest found, RowDigest applied) {
    for (Cell old : applied.cells()) {
      if (old.column() == cell.column()) {
        return old.value() == cell.value() || old.type() == cell.type() ? old.value() : null;
      }
    }
    boolean isRenamed =
        applied.cells().stream()
            .filter(old -> old.value() == cell.value())
            .anyMatch(old -> found.cells().stream().noneMatch(it -> it.column() == old.column()));
    // Fencepost has put nothing into a column that was not mapped.
    return isRenamed ? cell.value() : 0;
  }
}
