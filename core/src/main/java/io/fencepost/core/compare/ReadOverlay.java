package io.fencepost.core.compare;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.fencepost.protocol.OwnStatements;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lays what a department's {@code read} gives over a part. At every depth, a field that it does not
 * give is dropped only if the statements show that someone has removed it. Otherwise the field is
 * kept or, where it would have no place, the row is refused.
 */
record ReadOverlay(OwnStatements statements) {
  private static final String UNCLEAR =
      "Its row lacks fields of its part, and the read statement does not show whether they were removed. Let that name each field that it gives, or select just the column that holds the whole part.";

  /** Changes the part, and returns what stands in its place. */
  JsonNode lay(List<String> path, JsonNode part, JsonNode row) {
    if (!(part instanceof ObjectNode ours) || !row.isObject() || row.isEmpty()) {
      checkArgument(mayReplace(path, part, row), UNCLEAR);
      return row;
    }
    List<String> given = Lists.newArrayList(row.fieldNames());
    List<String> missing =
        part.propertyStream()
            .filter(it -> !it.getValue().isNull() && !row.has(it.getKey()))
            .map(Map.Entry::getKey)
            .toList();
    ReadScope scope = ReadScope.of(statements, path, given, missing);
    if (scope == ReadScope.WHOLE_VALUE) {
      return row;
    }
    checkArgument(scope == ReadScope.SOME_FIELDS || missing.isEmpty(), UNCLEAR);
    given.forEach(name -> ours.set(name, lay(below(path, name), ours.path(name), row.get(name))));
    return ours;
  }

  /** For two values whose fields cannot be paired off, such as arrays. */
  private boolean mayReplace(List<String> path, JsonNode part, JsonNode row) {
    if (row.isEmpty()) {
      return wasAllStored(path, part);
    }
    Set<String> given = namesIn(row, /* withNulls= */ true);
    Set<String> missing = Sets.difference(namesIn(part, /* withNulls= */ false), given);
    return missing.isEmpty()
        || ReadScope.of(statements, path, given, missing) == ReadScope.WHOLE_VALUE;
  }

  /** The database cannot have removed a field that no statement gives it. */
  private boolean wasAllStored(List<String> path, JsonNode part) {
    return part.propertyStream()
        .allMatch(
            it -> {
              List<String> field = below(path, it.getKey());
              return it.getValue().isNull()
                  || ReadScope.isStoredWhole(statements, field)
                  || (it.getValue().isObject() && wasAllStored(field, it.getValue()));
            });
  }

  private static Set<String> namesIn(JsonNode value, boolean withNulls) {
    Set<String> names = new HashSet<>();
    value
        .propertyStream()
        .filter(it -> withNulls || !it.getValue().isNull())
        .forEach(it -> names.add(it.getKey()));
    value.forEach(within -> names.addAll(namesIn(within, withNulls)));
    return names;
  }

  private static List<String> below(List<String> path, String name) {
    return ImmutableList.<String>builder().addAll(path).add(name).build();
  }
}
