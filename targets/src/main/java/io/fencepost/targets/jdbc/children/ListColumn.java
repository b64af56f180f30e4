package io.fencepost.targets.jdbc.children;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.ColumnRule;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.RejectedValue;
import io.fencepost.targets.jdbc.values.Spelling;
import io.fencepost.targets.jdbc.values.ValueForm;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * One column of a child table, as a column of the parent's row. Its field and its value are both
 * the whole list, of which it looks only at the keys and at its own cells. A row that is missing
 * counts as NULL, and the order of the rows counts for nothing.
 */
final class ListColumn implements Column, ValueForm.OfList {
  private final String name;
  private final ChildList list;
  private final int place;
  private final Column cell;

  /**
   * @param table as quoted
   * @param place among the child table's columns
   */
  ListColumn(String table, ChildList list, int place) {
    this.list = list;
    this.place = place;
    cell = list.columns().get(place);
    name = table + "." + cell.name();
  }

  ChildList list() {
    return list;
  }

  @Override
  public String name() {
    return name;
  }

  /** It tells a digest when the cells have got a type that spells them anew. */
  @Override
  public String declared() {
    return "list of " + Spelling.ofType(cell);
  }

  @Override
  public boolean isRequired() {
    return false;
  }

  @Override
  public ValueForm form() {
    return this;
  }

  @Override
  public boolean isIrreplaceable() {
    return false;
  }

  @Override
  public boolean same(JsonNode field, JsonNode held) {
    try {
      Map<String, List<JsonNode>> wanted = list.elementsOf(field).rows();
      Map<String, List<JsonNode>> found = list.elementsOf(held).rows();
      for (Map.Entry<String, List<JsonNode>> row : wanted.entrySet()) {
        List<JsonNode> other = found.get(row.getKey());
        JsonNode value = other == null ? NullNode.getInstance() : other.get(place);
        if (!cell.form().same(row.getValue().get(place), value)) {
          return false;
        }
      }
      return found.entrySet().stream()
          .allMatch(row -> row.getValue().get(place).isNull() || wanted.containsKey(row.getKey()));
    } catch (RejectedValue noList) {
      return false;
    }
  }

  @Override
  public boolean sameValue(JsonNode field, JsonNode held) {
    return same(field, held);
  }

  @Override
  public ValueForm ofCells() {
    return cell.form();
  }

  @Override
  public void forEachCell(JsonNode value, BiConsumer<String, JsonNode> action)
      throws RejectedValue {
    ChildList.Elements elements = list.elementsOf(value);
    for (String key : elements.sorted()) {
      JsonNode own = requireNonNull(elements.rows().get(key)).get(place);
      if (!own.isNull()) {
        action.accept(key, own);
      }
    }
  }

  @Override
  public Optional<ColumnRule> rule(String field) {
    String column = List.copyOf(list.mapped().fields().keySet()).get(place);
    Optional<ColumnRule> ofCell =
        ColumnRule.of(cell, name, list.mapped().pathOf(column).toString());
    if (place > 0 && ofCell.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(value -> objectionTo(value, ofCell.orElse(any -> Optional.empty())));
  }

  @Override
  public boolean needsTree() {
    return true;
  }

  private Optional<String> objectionTo(JsonNode value, ColumnRule ofCell) {
    try {
      return list.elementsOf(value).rows().values().stream()
          .flatMap(row -> ofCell.objectionTo(Fields.flat(row.get(place))).stream())
          .findFirst();
    } catch (RejectedValue noList) {
      return Optional.of(String.valueOf(noList.getMessage()));
    }
  }
}
