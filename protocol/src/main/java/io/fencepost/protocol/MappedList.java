package io.fencepost.protocol;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * A list in a part whose elements are the rows of a child table, as far as the options alone tell.
 *
 * @param field where the part has it
 */
public record MappedList(JsonPointer field, ChildMapping mapping) {
  /** In the order of their fields. */
  public static List<MappedList> allOf(ColumnMapping mapping) {
    return new TreeMap<>(mapping.getChildrenMap())
        .entrySet().stream()
            .map(it -> new MappedList(JsonTrees.pointer(it.getKey()), it.getValue()))
            .toList();
  }

  /**
   * Where an element has each column's value. The key column is the first. In an object the key is
   * the element's name, and its field here means nothing.
   */
  public Map<String, JsonPointer> fields() {
    Map<String, JsonPointer> fields = new LinkedHashMap<>();
    fields.put(mapping.getKeyColumn(), keyField());
    new TreeMap<>(mapping.getFieldsMap())
        .forEach((column, within) -> fields.put(column, JsonTrees.pointer(within)));
    return fields;
  }

  /** What commands and messages call one of its columns. No other column's name has a dot. */
  public String nameOf(String column) {
    return mapping.getTable() + "." + column;
  }

  public String nameOfKey() {
    return nameOf(mapping.getKeyColumn());
  }

  /** It has a star for each element, and ends there for the key. */
  public JsonPointer pathOf(String column) {
    JsonPointer each = field.appendProperty("*");
    return column.equals(mapping.getKeyColumn())
        ? each
        : each.append(JsonTrees.pointer(mapping.getFieldsOrThrow(column)));
  }

  /** Whether that is the {@linkplain #pathOf path} of something in each element. */
  public boolean hasPath(JsonPointer path) {
    return (path + "/").startsWith(field + "/*/");
  }

  /** What a part has on such a path, by the elements' keys. It is null if no element has any. */
  public JsonNode at(JsonNode part, JsonPointer path) {
    JsonPointer within = JsonPointer.compile(path.toString().substring((field + "/*").length()));
    boolean isKey = within.matches() && !mapping.getFieldsMap().containsValue("");
    ObjectNode found = new ObjectNode(JsonNodeFactory.instance);
    elementsOf(part.at(field))
        .forEach(
            (key, element) -> {
              JsonNode value = isKey ? BooleanNode.TRUE : element.at(within);
              if (within.matches() || !value.isMissingNode() && !value.isNull()) {
                found.set(key, value);
              }
            });
    return found.isEmpty() ? NullNode.getInstance() : found;
  }

  /** The elements by the text of their keys, in the list's order. A repeated key has its last. */
  public Map<String, JsonNode> elementsOf(JsonNode list) {
    Map<String, JsonNode> elements = new LinkedHashMap<>();
    if (list.isObject()) {
      list.forEachEntry(elements::put);
    } else {
      JsonPointer key = keyField();
      list.forEach(element -> elements.put(element.at(key).asText(), element));
    }
    return elements;
  }

  /**
   * A list with the keys of the rows. An element that the part has too keeps its place.
   *
   * @param merge takes the part's element and the row's
   */
  public JsonNode withKeysOf(JsonNode rows, JsonNode saved, BinaryOperator<JsonNode> merge) {
    Map<String, JsonNode> theirs = elementsOf(rows);
    Map<String, JsonNode> merged = elementsOf(saved);
    merged.keySet().retainAll(theirs.keySet());
    theirs.forEach((key, row) -> merged.merge(key, row, merge));
    return listOf(merged);
  }

  /** The reverse of {@link #elementsOf}. */
  public JsonNode listOf(Map<String, JsonNode> elements) {
    return mapping.getAsObject()
        ? new ObjectNode(JsonNodeFactory.instance).setAll(elements)
        : new ArrayNode(JsonNodeFactory.instance).addAll(elements.values());
  }

  private JsonPointer keyField() {
    String column = mapping.getKeyColumn();
    return JsonTrees.pointer(mapping.getFieldsOrDefault(column, column));
  }
}
