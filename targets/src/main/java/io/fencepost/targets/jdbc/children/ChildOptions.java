package io.fencepost.targets.jdbc.children;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonPointer;
import io.fencepost.protocol.ChildMapping;
import io.fencepost.protocol.ColumnMapping;
import io.fencepost.protocol.MappedList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** What can be told of the option {@code children} without connecting. */
public final class ChildOptions {
  private ChildOptions() {}

  /**
   * @throws IllegalArgumentException if no tables could suit it
   */
  public static void check(ColumnMapping mapping) {
    List<MappedList> lists = MappedList.allOf(mapping);
    Set<String> tables = new HashSet<>(Set.of(mapping.getTable().toLowerCase(Locale.ROOT)));
    for (MappedList list : lists) {
      ChildMapping child = list.mapping();
      checkArgument(
          !list.field().matches()
              && !child.getTable().isEmpty()
              && !child.getParentColumn().isEmpty()
              && !child.getKeyColumn().isEmpty(),
          "Each of \"children\" needs the field of its list, a table, a parent_column and a key_column.");
      checkArgument(
          tables.add(child.getTable().toLowerCase(Locale.ROOT)),
          "%s is mapped twice, so each list would delete the other's rows.",
          child.getTable());
      checkArgument(
          !list.fields().containsKey(child.getParentColumn()),
          "The parent_column of %s takes the entity's key, and so cannot take a field too.",
          child.getTable());
      checkArgument(
          !(child.getAsObject() && child.containsFields(child.getKeyColumn())),
          "With as_object, the key_column of %s takes each element's name, and so cannot take a field too.",
          child.getTable());
      checkArgument(
          areApart(list.fields().values().stream().skip(child.getAsObject() ? 1 : 0).toList()),
          "Two columns of %s are mapped to the same field, or one within the other.",
          child.getTable());
    }
    checkArgument(
        areApart(lists.stream().map(MappedList::field).toList()),
        "Two of \"children\" have the same list, or one lies within the other.");
  }

  private static boolean areApart(List<JsonPointer> fields) {
    List<String> paths = fields.stream().map(it -> it + "/").toList();
    return paths.stream()
        .allMatch(outer -> paths.stream().filter(it -> it.startsWith(outer)).count() == 1);
  }
}
