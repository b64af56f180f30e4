package io.fencepost.protocol;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All the columns that a mapping writes. Those of a child table have its name in front. */
public final class MappedColumns {
  private MappedColumns() {}

  /** Each one's field, which for a child table's is its {@linkplain MappedList#pathOf path}. */
  public static Map<String, String> fieldsOf(ColumnMapping mapping) {
    Map<String, String> fields = new TreeMap<>(mapping.getFieldsMap());
    for (MappedList list : MappedList.allOf(mapping)) {
      for (String column : list.fields().keySet()) {
        fields.put(list.nameOf(column), list.pathOf(column).toString());
      }
    }
    return fields;
  }

  /** A child table's name stands for all of its columns. */
  public static List<String> named(ColumnMapping mapping, List<String> names) {
    List<String> columns = new ArrayList<>(names);
    for (MappedList list : MappedList.allOf(mapping)) {
      String table = list.mapping().getTable();
      if (!mapping.containsFields(table) && columns.remove(table)) {
        list.fields().keySet().forEach(column -> columns.add(list.nameOf(column)));
      }
    }
    return columns;
  }

  /** A child table's key column takes its whole list with it. */
  public static ColumnMapping without(ColumnMapping mapping, Collection<String> columns) {
    ColumnMapping.Builder rest = mapping.toBuilder().clearChildren();
    columns.forEach(rest::removeFields);
    mapping
        .getChildrenMap()
        .forEach(
            (field, child) -> {
              MappedList list = new MappedList(JsonTrees.pointer(field), child);
              ChildMapping.Builder kept = child.toBuilder();
              child.getFieldsMap().keySet().stream()
                  .filter(column -> columns.contains(list.nameOf(column)))
                  .forEach(kept::removeFields);
              if (!columns.contains(list.nameOfKey())) {
                rest.putChildren(field, kept.build());
              }
            });
    return rest.build();
  }
}
