package io.fencepost.targets.jdbc.children;

import io.fencepost.protocol.ColumnMapping;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.MappedList;
import io.fencepost.targets.Findings;
import io.fencepost.targets.jdbc.ties.KeyCatalogue;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Key;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Name;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Table;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Finds a {@code parent_column} that, by its foreign key, holds something else than the entity's
 * key, such as a serial number. Entities would get each other's children.
 */
final class ParentColumns {
  private static final String WRONG =
      "The parent_column of '%s' must hold the entity's key, as %s does, but its foreign key %s refers to %s. Name a column that holds that key, or write this table with statements of your own.";

  private ParentColumns() {}

  static List<Finding> check(KeyCatalogue catalogue, Connection connection, ColumnMapping mapping)
      throws SQLException {
    Map<Name, String> entityColumns = new HashMap<>();
    for (Table table : catalogue.tables(connection, Name.parse(mapping.getTable()))) {
      entityColumns.put(table.name(), mapping.getKeyColumn());
    }
    Map<MappedList, List<Table>> children = new HashMap<>();
    List<MappedList> lists = MappedList.allOf(mapping);
    for (MappedList list : lists) {
      List<Table> tables = catalogue.tables(connection, Name.parse(list.mapping().getTable()));
      tables.forEach(it -> entityColumns.putIfAbsent(it.name(), list.mapping().getParentColumn()));
      children.put(list, tables);
    }
    List<Finding> problems = new ArrayList<>();
    for (MappedList list : lists) {
      String column = list.mapping().getParentColumn().toLowerCase(Locale.ROOT);
      for (Table table : children.getOrDefault(list, List.of())) {
        for (Key key : table.keys()) {
          String wanted = entityColumns.get(key.parent());
          int place = key.columns().indexOf(column);
          if (wanted != null
              && place >= 0
              && key.table().equals(table.name())
              && !key.parentColumns().get(place).equalsIgnoreCase(wanted)) {
            String referred = key.parentColumns().get(place);
            problems.add(
                Findings.problem(
                    "mapping",
                    WRONG.formatted(list.field(), mapping.getKeyColumn(), key.name(), referred)));
          }
        }
      }
    }
    return problems;
  }
}
