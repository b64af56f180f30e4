package io.fencepost.targets.jdbc.ties;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.fencepost.protocol.MappedList;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Name;
import java.util.Collection;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * A table in which Fencepost itself adds, changes and deletes rows, each by its entity's key.
 *
 * @param keyColumn in lower case, as are the others
 * @param columns the others that an update gives a value
 * @param list the one that it takes, if it is a child table
 */
record OwnTable(Name name, String keyColumn, Set<String> columns, Optional<MappedList> list) {
  /** Takes the names as the options have them. */
  static OwnTable of(String table, String keyColumn, Collection<String> columns) {
    return new OwnTable(
        Name.parse(table),
        lower(keyColumn),
        columns.stream().map(OwnTable::lower).collect(toUnmodifiableSet()),
        Optional.empty());
  }

  static OwnTable of(MappedList list) {
    OwnTable table =
        of(list.mapping().getTable(), list.mapping().getParentColumn(), list.fields().keySet());
    return new OwnTable(table.name, table.keyColumn, table.columns, Optional.of(list));
  }

  /** Among all that is mapped. Whether a child row exists, and for whom, is a matter of its key. */
  String nameOf(String column) {
    boolean isExistence = column.equals(keyColumn) || column.equals(KeyCatalogue.Key.ANY_ROW);
    return list.map(it -> isExistence ? it.nameOfKey() : it.nameOf(column)).orElse(column);
  }

  private static String lower(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
