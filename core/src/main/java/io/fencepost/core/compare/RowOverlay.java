package io.fencepost.core.compare;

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
import io.fencepost.protocol.MappedList;
import io.fencepost.protocol.OwnStatements;
import io.fencepost.protocol.ReadScope;
import io.fencepost.protocol.Withheld;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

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
   * @param withheld what a {@code read} did not give of the last part, if that is known
   * @throws IllegalArgumentException if the part cannot be taken apart, or nothing tells what the
   *     row speaks for. It quotes no data
   */
  public static ByteString of(
      Database database,
      ByteString part,
      ByteString row,
      Collection<String> unwritten,
      Optional<Withheld> withheld) {
    JdbcOptions options = database.getJdbc();
    Map<String, JsonPointer> mapped =
        Maps.transformValues(options.getColumns().getFieldsMap(), JsonTrees::pointer);
    if (isWhole(options) || part.isEmpty() || !Json.isUnambiguous(row)) {
      return row;
    }
    try {
      JsonNode theirs = treeOf(row);
      JsonNode ours = treeOf(part);
      List<JsonPointer> fields = spokenFor(mapped, ours, theirs, unwritten::contains);
      for (MappedList list : MappedList.allOf(options.getColumns())) {
        JsonNode rows = theirs.at(list.field());
        boolean wasNeverWritten = rows.isEmpty() && unwritten.contains(list.nameOfKey());
        if (rows.isContainerNode() && !wasNeverWritten) {
          layElements(list, ours.at(list.field()), rows, unwritten);
          fields.add(list.field());
        }
      }
      JsonNode kept =
          options.hasColumns()
              ? lay(ours, theirs, fields)
              : new ReadOverlay(options.getStatements(), withheld).lay(List.of(), ours, theirs);
      return kept == theirs ? row : Json.write(kept);
    } catch (IOException | NumberFormatException unreadable) {
      throw new IllegalArgumentException(
          "Its part repeats a name, or is too large to be taken apart, so the fields that its row lacks cannot be kept.",
          unreadable);
    }
  }

  /** The fields of those columns, but for any that a column which was never written would erase. */
  private static List<JsonPointer> spokenFor(
      Map<String, JsonPointer> mapped,
      JsonNode ours,
      JsonNode theirs,
      Predicate<String> isUnwritten) {
    List<JsonPointer> fields = new ArrayList<>();
    mapped.forEach(
        (column, field) -> {
          boolean erases = isAbsent(theirs.at(field)) && !isAbsent(ours.at(field));
          if (!erases || !isUnwritten.test(column)) {
            fields.add(field);
          }
        });
    return fields;
  }

  /**
   * A child row speaks only for the mapped fields of its element, and says nothing of its place. So
   * this puts the part's order, and its elements' other fields, into the list of rows.
   */
  private static void layElements(
      MappedList list, JsonNode saved, JsonNode rows, Collection<String> unwritten) {
    Map<String, JsonPointer> mapped =
        Maps.filterKeys(list.fields(), column -> !column.equals(list.mapping().getKeyColumn()));
    Predicate<String> isUnwritten = column -> unwritten.contains(list.nameOf(column));
    JsonNode merged =
        list.withKeysOf(
            rows,
            saved,
            (ours, theirs) -> lay(ours, theirs, spokenFor(mapped, ours, theirs, isUnwritten)));
    if (rows instanceof ArrayNode array && merged instanceof ArrayNode elements) {
      array.removeAll().addAll(elements);
    } else if (rows instanceof ObjectNode object && merged instanceof ObjectNode elements) {
      object.removeAll().setAll(elements);
    }
  }

  /** Whether that would leave null, or nothing, where the part has a value. */
  public static boolean erasesAny(
      Database database, ByteString part, ByteString row, Optional<Withheld> withheld) {
    return changesAny(database, part, row, withheld, RowOverlay::isBlank);
  }

  /** Whether it would change any value that the part has. */
  public static boolean replacesAny(
      Database database, ByteString part, ByteString row, Optional<Withheld> withheld) {
    return changesAny(database, part, row, withheld, kept -> true);
  }

  /** A row that holds the whole part in one piece has no place that could be unfilled. */
  private static boolean changesAny(
      Database database,
      ByteString part,
      ByteString row,
      Optional<Withheld> withheld,
      Predicate<JsonNode> into) {
    OwnStatements own = database.getJdbc().getStatements();
    if (isWhole(database.getJdbc())
        || ReadScope.of(own, List.of(), List.of(), List.of()) == ReadScope.WHOLE_VALUE
        || part.isEmpty()
        || !Json.isUnambiguous(row)) {
      return false;
    }
    try {
      return changesAny(treeOf(part), treeOf(of(database, part, row, List.of(), withheld)), into);
    } catch (IOException tooLarge) {
      return true;
    }
  }

  private static boolean changesAny(JsonNode saved, JsonNode kept, Predicate<JsonNode> into) {
    if (saved.isObject()) {
      return saved
          .propertyStream()
          .anyMatch(it -> changesAny(it.getValue(), kept.path(it.getKey()), into));
    } else if (saved.isArray()) {
      // An array that has any elements has been filled, so those that it lacks were removed.
      int compared = kept.isEmpty() ? saved.size() : Math.min(saved.size(), kept.size());
      return IntStream.range(0, compared)
          .anyMatch(i -> changesAny(saved.get(i), kept.path(i), into));
    }
    return !isBlank(saved) && !saved.equals(kept) && into.test(kept);
  }

  private static boolean isBlank(JsonNode field) {
    return isAbsent(field) || "".equals(field.textValue());
  }

  private static boolean isWhole(JdbcOptions options) {
    return options.hasColumns()
        ? options.getColumns().getFieldsMap().values().stream()
            .map(JsonTrees::pointer)
            .anyMatch(JsonPointer::matches)
        : !options.hasStatements();
  }

  private static JsonNode treeOf(ByteString json) throws IOException {
    if (Json.containersIn(json) > JsonTrees.MAX_CONTAINERS) {
      throw new IOException("It has too many arrays and objects.");
    }
    return Json.parseUnambiguous(json);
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
