package io.fencepost.targets.jdbc;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.protocol.ColumnMapping;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.MappedColumns;
import io.fencepost.protocol.MappedList;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.JsonText;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Brings the values of some of a row's columns into its part, and leaves the rest of the part. */
public final class AdoptedColumns {
  private final Map<String, JsonPointer> fields = new TreeMap<>();
  private final Set<String> columns;
  private final List<MappedList> lists;

  /**
   * @throws IllegalArgumentException unless the columns are mapped
   */
  public AdoptedColumns(ColumnMapping mapping, List<String> columns) {
    this.columns = Set.copyOf(columns);
    for (String column : columns) {
      checkArgument(
          MappedColumns.fieldsOf(mapping).containsKey(column),
          "Only a mapped column can be adopted, and '%s' is none. Map it with --options.",
          column);
      if (mapping.containsFields(column)) {
        fields.put(column, Fields.pointer(mapping.getFieldsOrThrow(column)));
      }
    }
    lists = MappedList.allOf(mapping);
  }

  /**
   * A column's value is taken if the part has none, or if someone has changed the column since it
   * was given the part's.
   *
   * @param found its row must have had all of the entity's updates
   * @return empty if there is nothing to take
   * @throws IllegalArgumentException if only an operator can tell what is right. It quotes no data
   */
  public Optional<String> partWithRow(ComparedEntity found) {
    checkArgument(found.getMessage().isEmpty(), "%s", found.getMessage());
    if (found.getPart().isEmpty() || found.getRow().isEmpty()) {
      checkArgument(
          found.getPart().equals(found.getRow()), "Either its part or its row is deleted.");
      return Optional.empty();
    }
    JsonNode row =
        parse((found.hasRowAsSpelled() ? found.getRowAsSpelled() : found.getRow()).toStringUtf8());
    JsonNode saved = parse(found.getPart().toStringUtf8());
    JsonNode part = withValues(found, saved.deepCopy(), row, fields);
    for (MappedList list : lists) {
      part = withElements(found, part, row.at(list.field()), list);
    }
    return part.equals(saved) ? Optional.empty() : Optional.of(part.toString());
  }

  /** The key column brings the rows themselves, and any other its value in each element. */
  private JsonNode withElements(
      ComparedEntity found, JsonNode part, JsonNode rows, MappedList list) {
    Map<String, JsonPointer> within = new TreeMap<>();
    list.fields().forEach((column, field) -> within.put(list.nameOf(column), field));
    within.keySet().retainAll(columns);
    boolean adoptsKeys = within.remove(list.nameOfKey()) != null;
    JsonNode saved = part.at(list.field());
    Map<String, JsonNode> theirs = list.elementsOf(rows);
    Map<String, JsonNode> ours = list.elementsOf(saved.deepCopy());
    ours.replaceAll(
        (key, element) ->
            theirs.containsKey(key)
                ? withValues(found, element, theirs.get(key), within)
                : element);
    JsonNode merged = list.listOf(ours);
    if (adoptsKeys
        && (found.getChangedColumnsList().contains(list.nameOfKey()) || lacks(found, saved))) {
      merged = list.withKeysOf(rows, merged, (element, row) -> element);
    } else if (adoptsKeys) {
      requireAgreement(
          found, theirs.isEmpty() || theirs.keySet().equals(ours.keySet()), list.nameOfKey());
    }
    if (list.elementsOf(merged).equals(list.elementsOf(saved))) {
      return part;
    }
    checkArgument(
        hasPlaceFor(part, list.field()),
        "Its part has no place for the rows of %s.",
        list.mapping().getTable());
    return Fields.with(part, list.field(), merged);
  }

  /** Changes the part or the element, and returns what stands in its place. */
  private static JsonNode withValues(
      ComparedEntity found, JsonNode saved, JsonNode row, Map<String, JsonPointer> fields) {
    JsonNode part = saved;
    for (Map.Entry<String, JsonPointer> each : fields.entrySet()) {
      JsonPointer field = each.getValue();
      JsonNode theirs = row.at(field);
      if (found.getChangedColumnsList().contains(each.getKey())
          || lacks(found, part.at(field)) && !isAbsent(theirs)) {
        checkArgument(
            hasPlaceFor(part, field) && !(field.matches() && isAbsent(theirs)),
            "Its part has no place for the value of %s.",
            each.getKey());
        part = Fields.with(part, field, theirs);
      } else {
        requireAgreement(
            found, isAbsent(theirs) || JsonText.same(part.at(field), theirs), each.getKey());
      }
    }
    return part;
  }

  private static void requireAgreement(ComparedEntity found, boolean plainlyAgree, String column) {
    checkArgument(
        plainlyAgree || found.getStanding() != ComparedEntity.Standing.DIFFERENT,
        "Its part and its row each have a value for %s.",
        column);
  }

  /** A null was saved by someone, unless the part is still the row that it was imported from. */
  private static boolean lacks(ComparedEntity found, JsonNode field) {
    return field.isMissingNode() || field.isNull() && found.getToken() == 0;
  }

  private static boolean isAbsent(JsonNode field) {
    return field.isMissingNode() || field.isNull();
  }

  /** Whether the field can be set without replacing a value on the way to it. */
  private static boolean hasPlaceFor(JsonNode parent, JsonPointer field) {
    if (field.matches() || isAbsent(parent)) {
      return true;
    }
    if (parent.isArray()) {
      int index = field.getMatchingIndex();
      return index >= 0
          && index <= Fields.MAX_NULLS
          && hasPlaceFor(parent.path(index), field.tail());
    }
    return parent.isObject() && hasPlaceFor(parent.path(field.getMatchingProperty()), field.tail());
  }

  private static JsonNode parse(String json) {
    try {
      return Fields.parse(json);
    } catch (RejectedValue unreadable) {
      throw new IllegalArgumentException(unreadable.getMessage(), unreadable);
    }
  }
}
