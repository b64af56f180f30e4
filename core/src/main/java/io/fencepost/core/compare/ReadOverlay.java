package io.fencepost.core.compare;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.fencepost.protocol.OwnStatements;
import io.fencepost.protocol.ReadScope;
import io.fencepost.protocol.Withheld;
import io.fencepost.protocol.WithheldFields;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Lays what a department's {@code read} gives over a part. At every depth, a field that it does not
 * give is dropped only if the statements, or the reading that followed the last write, show that
 * someone has removed it. Otherwise the field is kept or, where it would have no place, the row is
 * refused.
 */
record ReadOverlay(OwnStatements statements, Optional<Withheld> withheld) {
  private static final String UNCLEAR =
      "Its row lacks fields of its part, and the read statement does not show whether they were removed. Let that name each field that it gives, or select just the column that holds the whole part.";

  private static final String UNPLACED =
      "An array of its row has changed, and the part has fields within it that the read statement does not give. Let that give them, if only as null.";

  /** Changes the part, and returns what stands in its place. */
  JsonNode lay(List<String> path, JsonNode part, JsonNode row) {
    if (!(part instanceof ObjectNode ours) || !row.isObject() || row.isEmpty()) {
      if (mayReplace(path, part, row)) {
        return row;
      }
      checkArgument(withheld.isPresent() && !row.isEmpty(), UNCLEAR);
      checkArgument(isViewOf(part, row), UNPLACED);
      return part;
    }
    List<String> given = Lists.newArrayList(row.fieldNames());
    List<String> missing =
        part.propertyStream()
            .filter(it -> !it.getValue().isNull() && !row.has(it.getKey()))
            .map(Map.Entry::getKey)
            .toList();
    ReadScope scope = scopeOf(path, given, missing);
    if (scope == ReadScope.WHOLE_VALUE) {
      return row;
    }
    if (scope == ReadScope.UNKNOWN && !missing.isEmpty()) {
      checkArgument(withheld.isPresent(), UNCLEAR);
      missing.stream().filter(name -> !isNeverGiven(below(path, name))).forEach(ours::remove);
    }
    given.forEach(name -> ours.set(name, lay(below(path, name), ours.path(name), row.get(name))));
    return ours;
  }

  /** For two values whose fields cannot be paired off, such as arrays. */
  private boolean mayReplace(List<String> path, JsonNode part, JsonNode row) {
    if (row.isEmpty()) {
      return wasAllStored(path, part);
    }
    Set<String> given = WithheldFields.namesIn(row, /* withNulls= */ true);
    Set<String> missing = WithheldFields.namesLacking(part, row);
    return missing.isEmpty()
        || withheld
            .filter(it -> !it.getArraysList().contains(WithheldFields.hashOf(path)))
            .isPresent()
        || scopeOf(path, given, missing) == ReadScope.WHOLE_VALUE;
  }

  /** A statement may take a whole value and store only some of it, as its reading then shows. */
  private ReadScope scopeOf(
      List<String> path, Collection<String> given, Collection<String> missing) {
    ReadScope scope = ReadScope.of(statements, path, given, missing);
    boolean withholds =
        withheld.filter(it -> !it.equals(Withheld.getDefaultInstance())).isPresent();
    return scope == ReadScope.WHOLE_VALUE && withholds ? ReadScope.UNKNOWN : scope;
  }

  private boolean isNeverGiven(List<String> field) {
    return withheld
        .filter(it -> it.getFieldsList().contains(WithheldFields.hashOf(field)))
        .isPresent();
  }

  /** The database cannot have removed a field that no statement gives it. */
  private boolean wasAllStored(List<String> path, JsonNode part) {
    return part.propertyStream()
        .allMatch(
            it -> {
              List<String> field = below(path, it.getKey());
              return it.getValue().isNull()
                  || (ReadScope.isStoredWhole(statements, field) && !isNeverGiven(field))
                  || (it.getValue().isObject()
                      && !isNeverGiven(field)
                      && wasAllStored(field, it.getValue()));
            });
  }

  /** Whether it is what a {@code read} that leaves fields out gives of that very value. */
  private static boolean isViewOf(JsonNode part, JsonNode row) {
    if (row.isObject()) {
      return part.isObject()
          && row.propertyStream()
              .allMatch(
                  it ->
                      part.has(it.getKey())
                          ? isViewOf(part.get(it.getKey()), it.getValue())
                          : it.getValue().isNull());
    } else if (row.isArray()) {
      return part.isArray()
          && part.size() == row.size()
          && IntStream.range(0, row.size()).allMatch(i -> isViewOf(part.get(i), row.get(i)));
    }
    return part.equals(row);
  }

  private static List<String> below(List<String> path, String name) {
    return ImmutableList.<String>builder().addAll(path).add(name).build();
  }
}
