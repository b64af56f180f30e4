package io.fencepost.targets.jdbc.children;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.nullsLast;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Ascii;
import io.fencepost.protocol.MappedList;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.Numbers;
import io.fencepost.targets.jdbc.values.RejectedValue;
import io.fencepost.targets.jdbc.values.Spelling;
import io.fencepost.targets.jdbc.values.ValueForm;
import io.fencepost.targets.jdbc.values.ValueForm.Scalar;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Turns a list into the rows of its child table, and back, as the columns are now. A row is the
 * values of its columns, with the key first. Any thread may use it.
 */
final class ChildList {
  private static final Set<ValueForm> FORMS_OF_KEYS =
      Set.of(
          Scalar.NUMBER,
          Scalar.TEXT,
          Scalar.HEX,
          Scalar.TIME,
          new ValueForm.Flagged(),
          new ValueForm.Binary());

  /**
   * A list that has been taken apart.
   *
   * @param rows by {@link #identityOf}, in the list's order
   * @param sorted the keys of that map
   */
  record Elements(JsonNode list, Map<String, List<JsonNode>> rows, List<String> sorted) {}

  private final MappedList mapped;
  private final List<? extends Column> columns;
  private final List<JsonPointer> fields;
  private final ValueForm keyForm;

  /** Each column compares the same two lists in turn, so the last two are remembered. */
  private volatile List<Elements> recent = List.of();

  ChildList(MappedList mapped, List<? extends Column> columns) throws SQLException {
    this.mapped = mapped;
    this.columns = columns;
    fields = List.copyOf(mapped.fields().values());
    keyForm = columns.get(0).form();
    if (!FORMS_OF_KEYS.contains(keyForm)) {
      throw Column.refusal(
          mapped.nameOfKey(),
          "the key of a child row cannot be of type %s.".formatted(columns.get(0).declared()));
    }
  }

  MappedList mapped() {
    return mapped;
  }

  List<? extends Column> columns() {
    return columns;
  }

  /** The same for two rows whose keys mean the same, however they are spelled. */
  String identityOf(List<JsonNode> row) {
    String spelled = Objects.toString(Spelling.of(keyForm, row.get(0)));
    boolean isHex = keyForm == Scalar.HEX || keyForm instanceof ValueForm.Binary;
    return isHex ? Ascii.toLowerCase(spelled) : spelled;
  }

  /** A list that is null has no elements. */
  @SuppressWarnings("ReferenceEquality") // Comparing two trees would cost what it is to spare.
  Elements elementsOf(JsonNode list) throws RejectedValue {
    List<Elements> known = recent;
    for (Elements each : known) {
      if (each.list == list) {
        return each;
      }
    }
    Map<String, List<JsonNode>> rows = new LinkedHashMap<>();
    for (List<JsonNode> row : rowsOf(list)) {
      if (row.get(0).isNull() || row.get(0).isContainerNode()) {
        throw rejection("has an element without a key for " + columns.get(0).name());
      } else if (rows.put(identityOf(row), row) != null) {
        throw rejection("has two elements with the same key");
      }
    }
    Elements elements = new Elements(list, rows, rows.keySet().stream().sorted().toList());
    recent = known.isEmpty() ? List.of(elements) : List.of(elements, known.get(0));
    return elements;
  }

  /**
   * The list that would leave these very rows, in the order of their keys. It is a missing node if
   * there is none, since a value was too large to be read, or a key is NULL or repeated.
   */
  JsonNode listOf(List<List<JsonNode>> rows) {
    int from = mapped.mapping().getAsObject() ? 1 : 0;
    List<JsonPointer> within = fields.subList(from, fields.size());
    Map<String, JsonNode> elements = new LinkedHashMap<>();
    for (List<JsonNode> row : rows.stream().sorted(byKey()).toList()) {
      JsonNode element = Fields.joinApart(within, row.subList(from, row.size()));
      if (!row.get(0).isValueNode()
          || row.get(0).isNull()
          || row.stream().anyMatch(JsonNode::isMissingNode)
          || elements.put(row.get(0).asText(), element) != null) {
        return MissingNode.getInstance();
      }
    }
    return mapped.listOf(elements);
  }

  /** The list that was read, with each key that the saved one has too in the spelling of that. */
  JsonNode withKeysAsIn(JsonNode saved, JsonNode read) throws RejectedValue {
    Map<String, JsonNode> spellings = new HashMap<>();
    rowsOf(saved).forEach(row -> spellings.put(identityOf(row), row.get(0)));
    Map<String, JsonNode> elements = new LinkedHashMap<>();
    Iterator<JsonNode> each = read.elements();
    for (List<JsonNode> row : rowsOf(read)) {
      JsonNode key = spellings.getOrDefault(identityOf(row), row.get(0));
      JsonNode element = each.next();
      elements.put(
          key.asText(),
          mapped.mapping().getAsObject() ? element : Fields.with(element, fields.get(0), key));
    }
    return mapped.listOf(elements);
  }

  private Comparator<List<JsonNode>> byKey() {
    return keyForm == Scalar.NUMBER
        ? comparing(row -> Numbers.valueOf(row.get(0)), nullsLast(naturalOrder()))
        : comparing(row -> row.get(0).asText());
  }

  private List<List<JsonNode>> rowsOf(JsonNode list) throws RejectedValue {
    boolean asObject = mapped.mapping().getAsObject();
    if (!list.isNull() && !(asObject ? list.isObject() : list.isArray())) {
      throw rejection(asObject ? "must be an object" : "must be an array");
    }
    List<List<JsonNode>> rows = new ArrayList<>(list.size());
    for (Map.Entry<String, JsonNode> named : list.properties()) {
      rows.add(rowOf(TextNode.valueOf(named.getKey()), named.getValue()));
    }
    for (int i = 0; !asObject && i < list.size(); i++) {
      rows.add(rowOf(at(list.get(i), 0), list.get(i)));
    }
    return rows;
  }

  private List<JsonNode> rowOf(JsonNode key, JsonNode element) {
    JsonNode[] row = new JsonNode[fields.size()];
    row[0] = key;
    for (int i = 1; i < row.length; i++) {
      row[i] = at(element, i);
    }
    return List.of(row);
  }

  private JsonNode at(JsonNode element, int column) {
    JsonNode value = element.at(fields.get(column));
    return value.isMissingNode() ? NullNode.getInstance() : value;
  }

  private RejectedValue rejection(String flaw) {
    return new RejectedValue(
        "The list '%s', whose elements are the rows of %s, %s."
            .formatted(mapped.field(), mapped.mapping().getTable(), flaw));
  }
}
