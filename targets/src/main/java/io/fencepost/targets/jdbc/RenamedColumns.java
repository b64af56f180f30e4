package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Database;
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
    Map<String, String> now = after.getJdbc().getColumns().getFieldsMap();
    for (Map<String, String> earlier :
        List.of(before.getFormerColumnsMap(), before.getJdbc().getColumns().getFieldsMap())) {
      earlier.forEach(
          (column, field) -> {
            if (!field.equals(now.get(column)) && now.containsValue(field)) {
              former.put(column, field);
            }
          });
    }
    return after.toBuilder().clearFormerColumns().putAllFormerColumns(former).build();
  }

  static List<String> formerNamesOf(String column, Database database) {
    String field = database.getJdbc().getColumns().getFieldsOrThrow(column);
    return database.getFormerColumnsMap().entrySet().stream()
        .filter(it -> it.getValue().equals(field))
        .map(Map.Entry::getKey)
        .toList();
  }
}
