package io.fencepost.targets.jdbc;

import com.google.common.collect.Maps;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.MappedColumns;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A column counts as renamed only if the mapping has given it the field that another column had.
 * What a digest says of that other column is then about the same field. Equal values prove nothing.
 */
public final class RenamedColumns {
  private RenamedColumns() {}

  /** The new description, with a note of each field that it or an earlier one has moved. */
  public static Database noted(Database before, Database after) {
    Map<String, String> former = new TreeMap<>();
    Map<String, String> now = fieldsOf(after);
    for (Map<String, String> earlier : List.of(before.getFormerColumnsMap(), fieldsOf(before))) {
      earlier.forEach(
          (column, field) -> {
            if (!field.equals(now.get(column)) && now.containsValue(field)) {
              former.put(column, field);
            }
          });
    }
    return after.toBuilder().clearFormerColumns().putAllFormerColumns(former).build();
  }

  /** The same where the new columns are known to be empty, so that none is an old one renamed. */
  public static Database notedBesideEmpty(
      Database before, Database after, Collection<String> empty) {
    Database noted = noted(before, after);
    Collection<String> fields = Maps.filterKeys(fieldsOf(after), empty::contains).values();
    return noted.toBuilder()
        .clearFormerColumns()
        .putAllFormerColumns(
            Maps.filterValues(noted.getFormerColumnsMap(), it -> !fields.contains(it)))
        .build();
  }

  static List<String> formerNamesOf(String column, Database database) {
    String field = fieldsOf(database).get(column);
    return database.getFormerColumnsMap().entrySet().stream()
        .filter(it -> it.getValue().equals(field))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static Map<String, String> fieldsOf(Database database) {
    return MappedColumns.fieldsOf(database.getJdbc().getColumns());
  }
}
