package io.fencepost.core.compare;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.fencepost.core.base.Json;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.JsonTrees;
import io.fencepost.protocol.OwnStatements;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Makes a row the truth about a part. A row speaks only for the fields that are mapped, or that the
 * department's {@code read} gives, so the part keeps all its others.
 */
public final class RowOverlay {
  private RowOverlay() {}

  /**
   * The part with the row's fields in place of its own. Either may be empty. A row that is missing
   * deletes the whole part, and one that is not JSON is returned as it is.
   *
   * @param unwritten columns that were never given their fields, so that a NULL there says nothing
   * @throws IllegalArgumentException if the part cannot be taken apart, or nothing tells what the
   *     row speaks for. It quotes no data
   */
  public static ByteString of(
      Database database, ByteString part, ByteString row, Collection<String> unwritten) {
    JdbcOptions options = database.getJdbc();
    Map<String, JsonPointer> mapped =
        Maps.transformValues(options.getColumns().getFieldsMap(), JsonTrees::pointer);
    boolean isWhole =
        options.hasColumns()
            ? mapped.values().stream().anyMatch(JsonPointer::matches)
            : !options.hasStatements();
    if (isWhole || part.isEmpty() || !Json.isUnambiguous(row)) {
      return row;
    }
    try {
      JsonNode theirs = treeOf(row);
      JsonNode ours = treeOf(part);
      List<JsonPointer> fields = new ArrayList<>();
      mapped.forEach(
          (column, field) -> {
            boolean erases = isAbsent(theirs.at(field)) && !isAbsent(ours.at(field));
            if (!erases || !unwritten.contains(column)) {
              fields.add(field);
            }
          });
      JsonNode kept =
          options.hasColumns()
              ? lay(ours, theirs, fields)
              : layRead(options.getStatements(), ours, theirs);
      return kept == theirs ? row : Json.write(kept);
    } catch (IOException | NumberFormatException unreadable) {
      throw new IllegalArgumentException(
          "Its part repeats a name, or is too large to be taken apart, so the fields that its row lacks cannot be kept.",
          unreadable);
    }
  }

  private static JsonNode treeOf(ByteString json) throws IOException {
    if (Json.containersIn(json) > JsonTrees.MAX_CONTAINERS) {
      throw new IOException("It has too many arrays and objects.");
    }
    return Json.parseUnambiguous(json);
  }

  private static JsonNode layRead(OwnStatements statements, JsonNode part, JsonNode row) {
    if (!(part instanceof ObjectNode ours && row instanceof ObjectNode theirs) || row.isEmpty()) {
      return row;
    }
    List<String> missing =
        part.propertyStream()
            .filter(it -> !it.getValue().isNull() && !row.has(it.getKey()))
            .map(Map.Entry::getKey)
            .toList();
    ReadScope scope = ReadScope.of(statements, Lists.newArrayList(row.fieldNames()), missing);
    checkArgument(
        scope != ReadScope.UNKNOWN || missing.isEmpty(),
        "Its row lacks fields of its part, and the read statement does not show whether they were removed. Let that name each field that it gives, or select just the column that holds the whole part.");
    return scope == ReadScope.SOME_FIELDS ? ours.setAll(theirs) : row;
  }

  /** Changes the part, and returns what stands in its place. */
  private static JsonNode lay(JsonNode part, JsonNode row, List<JsonPointer> fields) {
    if (fields.stream().anyMatch(JsonPointer::matches) || isAbsent(part)) {
      return row.isMissingNode() ? NullNode.getInstance() : row;
    }
    Map<String, List<JsonPointer>> byName =
        fields.stream()
            .collect(
                groupingBy(JsonPointer::getMatchingProperty, TreeMap::new, Collectors.toList()));
    for (Map.Entry<String, List<JsonPointer>> each : byName.entrySet()) {
      String name = each.getKey();
      int index = each.getValue().get(0).getMatchingIndex();
      List<JsonPointer> within = Lists.transform(each.getValue(), JsonPointer::tail);
      JsonNode theirs = row.isArray() ? row.path(index) : row.path(name);
      boolean hasValue = within.stream().anyMatch(it -> !isAbsent(theirs.at(it)));
      if (part instanceof ObjectNode object) {
        object.set(name, lay(object.path(name), theirs, within));
      } else if (part instanceof ArrayNode array && index >= 0 && index < array.size()) {
        array.set(index, lay(array.get(index), theirs, within));
      } else if (hasValue && part instanceof ArrayNode array && row.isArray()) {
        while (array.size() < index) {
          array.addNull();
        }
        array.add(theirs);
      } else if (hasValue) {
        // The part has another shape here, with no place for that value.
        return row;
      }
    }
    return part;
  }

  private static boolean isAbsent(JsonNode field) {
    return field.isMissingNode() || field.isNull();
  }
}
