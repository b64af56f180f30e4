package io.fencepost.targets.jdbc;

import io.fencepost.protocol.HeldRow;
import io.fencepost.targets.jdbc.FenceTable.Detail;
import io.fencepost.targets.jdbc.FenceTable.Entry;
import io.fencepost.targets.jdbc.values.RowDigest;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Where a way of writing keeps what it last {@link Applied}.
 *
 * @param isFence whether that is the fence itself, and not a table beside it
 */
public record AppliedTable(FenceTable table, boolean isFence) {
  /** The statements that an earlier version's tables need first. None, if they are ready. */
  List<String> migration(Connection connection) throws SQLException {
    if (!isFence && !table.isReadable(connection)) {
      return List.of(table.definitionWithApplied());
    }
    try (Statement statement = connection.createStatement();
        ResultSet none = statement.executeQuery("SELECT * FROM " + table.name() + " WHERE 1 = 0")) {
      for (int i = 1; i <= none.getMetaData().getColumnCount(); i++) {
        if (none.getMetaData().getColumnName(i).equalsIgnoreCase(Applied.COLUMN)) {
          return List.of();
        }
      }
    }
    return List.of(table.addApplied());
  }

  /** Takes the result of {@link #migration}. */
  String advice(List<String> migration) {
    return "have the owner of the tables run this%s: %s;"
        .formatted(
            isFence ? "" : ", and grant SELECT, INSERT and UPDATE on the new table",
            String.join("; ", migration).replace('\n', ' '));
  }

  /** For a delivery. It fails as {@link Unmigrated}, whatever the entities. */
  Map<String, Entry> require(Connection connection, List<String> sortedEntities, boolean locking)
      throws SQLException {
    if (!isFence && !table.isReadable(connection)) {
      throw new Unmigrated(table.name());
    }
    return table.entries(connection, sortedEntities, Detail.APPLIED, locking).get();
  }

  /**
   * Adds to each row whether it has changed since it was applied. It needs no migration.
   *
   * @param seen the rows as they are
   */
  List<HeldRow> judge(
      Connection connection,
      List<HeldRow> rows,
      Map<String, ? extends Baseline.Seen> seen,
      boolean beganEmpty,
      IntFunction<String> nameOfColumn)
      throws SQLException {
    Map<String, Entry> entries =
        migration(connection).isEmpty()
            ? table.entries(connection, List.copyOf(seen.keySet()), Detail.APPLIED, false).get()
            : Map.of();
    List<HeldRow> judged = new ArrayList<>();
    for (HeldRow row : rows) {
      Entry entry = entries.get(row.getEntity());
      Applied applied = entry == null ? null : Applied.at(row.getToken(), entry.detail());
      Baseline.Seen found = seen.get(row.getEntity());
      HeldRow.Builder result = row.toBuilder().setSince(HeldRow.Since.UNRECORDED);
      if (applied != null && applied.isGivenUp()) {
        result.setDataToken(applied.dataToken());
      }
      if (applied != null && found != null) {
        Baseline baseline = Baseline.of(found, applied.row(), null, beganEmpty);
        RowDigest noted = Objects.requireNonNullElse(applied.row(), RowDigest.NO_ROW);
        if (!noted.cells().equals(baseline.found().cells())) {
          Baseline.Notes notes = new Baseline.Notes(found, baseline.found(), noted);
          baseline.changedColumns().stream()
              .filter(place -> !notes.on(place).isEmpty())
              .forEach(place -> result.addChangedColumns(nameOfColumn.apply(place)));
          IntStream.range(0, noted.hasRow() ? baseline.found().cells().size() : 0)
              .filter(place -> notes.on(place).isEmpty())
              .forEach(place -> result.addUnwrittenColumns(nameOfColumn.apply(place)));
        }
        result.setSince(baseline.since());
        int mapped = baseline.found().table();
        boolean isOfOtherMapping =
            noted.hasRow()
                ? noted.table() != mapped || result.getUnwrittenColumnsCount() > 0
                : applied.wasDeletedFromOtherThan(mapped);
        result.setWrittenElsewhere(isOfOtherMapping && baseline.since() != HeldRow.Since.UNCHANGED);
      }
      judged.add(result.build());
    }
    return judged;
  }
}
