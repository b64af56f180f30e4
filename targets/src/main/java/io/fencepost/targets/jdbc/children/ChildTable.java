package io.fencepost.targets.jdbc.children;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.fencepost.protocol.MappedList;
import io.fencepost.targets.jdbc.KeyColumn;
import io.fencepost.targets.jdbc.Lean;
import io.fencepost.targets.jdbc.ReadBudget;
import io.fencepost.targets.jdbc.TableSql;
import io.fencepost.targets.jdbc.TableSql.Row;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A child table within one transaction. It remembers the children that it has locked, so that a
 * list changes only those rows which differ from its elements.
 */
final class ChildTable {
  /** What some lists change. */
  final class Changes {
    private final List<Row> deleted = new ArrayList<>();
    private final Map<Set<Integer>, List<Row>> updated = new LinkedHashMap<>();
    private final List<Row> inserted = new ArrayList<>();

    /** The children of doubted parents that lose a value, as they should be until then. */
    private final Map<String, Map<String, List<JsonNode>>> demanded = new HashMap<>();

    /**
     * @param spared the places of the columns that keep what they hold. With the key among them, no
     *     row comes or goes
     * @param isDoubted whether something else may have changed the rows since they were locked
     */
    void add(String parent, JsonNode wanted, Set<Integer> spared, boolean isDoubted)
        throws RejectedValue {
      if (unreadable.contains(parent)) {
        throw new RejectedValue(
            "The entity's rows in %s are too many or too large to be read, or lack a key of their own. Correct them in the database."
                .formatted(name));
      }
      Map<String, List<JsonNode>> before = held.getOrDefault(parent, Map.of());
      Map<String, List<JsonNode>> after = new HashMap<>(before);
      Map<String, List<JsonNode>> elements = list.elementsOf(wanted).rows();
      boolean replacesAny = false;
      for (Map.Entry<String, List<JsonNode>> old : before.entrySet()) {
        if (!elements.containsKey(old.getKey()) && !spared.contains(0)) {
          deleted.add(new Row(parent, old.getValue()));
          after.remove(old.getKey());
          replacesAny = true;
        }
      }
      for (Map.Entry<String, List<JsonNode>> element : elements.entrySet()) {
        List<JsonNode> old = before.get(element.getKey());
        if (old != null) {
          List<JsonNode> row = update(parent, old, element.getValue(), spared);
          after.put(element.getKey(), row);
          replacesAny |= !row.equals(old);
        } else if (!spared.contains(0)) {
          inserted.add(new Row(parent, element.getValue()));
          after.put(element.getKey(), element.getValue());
        }
      }
      held.put(parent, after);
      if (replacesAny && isDoubted) {
        demanded.put(parent, before);
      }
    }

    /** Returns the row as it will be. A cell that stays is written as it was read. */
    private List<JsonNode> update(
        String parent, List<JsonNode> old, List<JsonNode> wanted, Set<Integer> spared) {
      List<JsonNode> row = null;
      for (int i = 1; i < old.size(); i++) {
        if (!spared.contains(i) && !isSame(i, wanted.get(i), old.get(i))) {
          row = row == null ? new ArrayList<>(old) : row;
          row.set(i, wanted.get(i));
        }
      }
      if (row == null) {
        return old;
      }
      Set<Integer> unchanged = new HashSet<>(spared);
      for (int i = 1; i < old.size(); i++) {
        if (list.columns().get(i).isIrreplaceable() && row.get(i).equals(old.get(i))) {
          unchanged.add(i);
        }
      }
      unchanged.remove(0);
      updated.computeIfAbsent(unchanged, alike -> new ArrayList<>()).add(new Row(parent, row));
      return row;
    }

    boolean updatesAny() {
      return !updated.isEmpty();
    }

    /** A change to any other row is noticed when the list is read back. */
    void requireAsLocked() throws SQLException {
      if (demanded.isEmpty()) {
        return;
      }
      Function<String, List<List<JsonNode>>> found = queueReading(List.copyOf(demanded.keySet()));
      sql.byParent()
          .afterQueued(
              () -> {
                for (Map.Entry<String, Map<String, List<JsonNode>>> each : demanded.entrySet()) {
                  if (!areSame(each.getValue(), found.apply(each.getKey()))) {
                    throw Lean.surprise();
                  }
                }
              });
    }

    /** An empty statement would still fire a statement's triggers, so none is sent. */
    void delete() throws SQLException {
      if (!deleted.isEmpty()) {
        sql.delete(deleted, ChildTable.this::requireOneRowEach);
      }
    }

    /** A row that changes may free a unique value, such as a bed, for one that is new. */
    void updateAndInsert() throws SQLException {
      for (Map.Entry<Set<Integer>, List<Row>> alike : updated.entrySet()) {
        sql.update(alike.getValue(), alike.getKey(), ChildTable.this::requireOneRowEach);
      }
      if (!inserted.isEmpty()) {
        sql.byParent().insert(inserted);
      }
    }
  }

  private final String name;
  private final TableSql parentTable;
  private final ChildSql sql;
  private final ChildList list;

  /** By parent and then by identity, as of all that has been queued. */
  private final Map<String, Map<String, List<JsonNode>>> held = new HashMap<>();

  /** The parents whose rows no list can stand for. */
  private final Set<String> unreadable = new HashSet<>();

  /** The parents' own keys, by the other spellings under which rows were found to refer to them. */
  private final Map<String, String> parentsSpelled = new HashMap<>();

  /**
   * @param name as quoted
   */
  ChildTable(String name, MappedList mapped, ChildSql sql, TableSql parentTable)
      throws SQLException {
    this.name = name;
    this.parentTable = parentTable;
    this.sql = sql;
    list = new ChildList(mapped, sql.byParent().columns());
    // MariaDB joins 42 to '042' and to '42', and no index finds a number under all its spellings.
    if (isNumeric(parentTable) != isNumeric(sql.byParent())) {
      throw Column.refusal(
          mapped.nameOf(mapped.mapping().getParentColumn()),
          "of it and the parent's key_column, only one holds numbers, so rows could be missed. Give both the same type.");
    }
  }

  private static boolean isNumeric(TableSql table) {
    KeyColumn.Kind kind = table.key().kind();
    return kind == KeyColumn.Kind.INTEGER || kind == KeyColumn.Kind.UNSIGNED;
  }

  String name() {
    return name;
  }

  ChildSql sql() {
    return sql;
  }

  List<Column> asColumns() {
    return IntStream.range(0, list.columns().size())
        .<Column>mapToObj(place -> new ListColumn(name, list, place))
        .toList();
  }

  /** Nothing, for what is no list. */
  Stream<List<JsonNode>> rowsOf(JsonNode wanted) {
    try {
      return list.elementsOf(wanted).rows().values().stream();
    } catch (RejectedValue noList) {
      return Stream.empty();
    }
  }

  /**
   * Gives each parent's list, as {@link ChildList#listOf} does. A row with another spelling of a
   * key belongs to the parent that the parents' table finds under it.
   *
   * @throws ReadBudget.Exceeded only for several parents
   */
  Function<String, JsonNode> read(List<String> parents, boolean locking, ReadBudget ration)
      throws SQLException {
    ListMultimap<String, List<JsonNode>> rows = ArrayListMultimap.create();
    try {
      Set<String> settled = new HashSet<>(parents);
      for (Row row : sql.read(parents, locking, ration)) {
        if (settled.add(row.key())) {
          parentTable.find(List.of(row.key())).forEach(it -> parentsSpelled.put(row.key(), it));
        }
        rows.put(parentOf(row), row.values());
      }
    } catch (ReadBudget.Exceeded tooMuch) {
      if (parents.size() > 1) {
        throw tooMuch;
      }
      unreadable.addAll(parents);
      return parent -> MissingNode.getInstance();
    }
    return parent -> {
      JsonNode found = list.listOf(rows.get(parent));
      if (locking) {
        Map<String, List<JsonNode>> byIdentity = new HashMap<>();
        rows.get(parent).forEach(row -> byIdentity.put(list.identityOf(row), row));
        held.put(parent, byIdentity);
        if (found.isMissingNode()) {
          unreadable.add(parent);
        }
      }
      return found;
    };
  }

  /** The function gives each parent's list once, after the answers have come. */
  Function<String, JsonNode> readBack(List<String> parents) throws SQLException {
    return queueReading(parents).andThen(list::listOf);
  }

  void requireNone(List<String> parents) throws SQLException {
    Set<String> exact = Set.copyOf(parents);
    sql.byParent()
        .readBack(
            parents,
            row -> {
              if (exact.contains(parentOf(row))) {
                throw new RejectedValue(
                    "After the deletion, %s still had a row of the entity. A trigger, rule or policy kept it without an error, or someone has just inserted it."
                        .formatted(name));
              }
            });
  }

  private Function<String, List<List<JsonNode>>> queueReading(List<String> parents)
      throws SQLException {
    ListMultimap<String, List<JsonNode>> rows = ArrayListMultimap.create();
    sql.byParent().readBack(parents, row -> rows.put(parentOf(row), row.values()));
    return rows::removeAll;
  }

  private String parentOf(Row child) {
    return parentsSpelled.getOrDefault(child.key(), child.key());
  }

  private boolean areSame(Map<String, List<JsonNode>> expected, List<List<JsonNode>> found) {
    for (List<JsonNode> row : found) {
      List<JsonNode> old = expected.get(list.identityOf(row));
      if (old == null
          || !IntStream.range(0, row.size()).allMatch(i -> isSame(i, old.get(i), row.get(i)))) {
        return false;
      }
    }
    return expected.size() == found.size();
  }

  /** What is held may itself be a field, which an earlier update of the transaction has written. */
  private boolean isSame(int column, JsonNode field, JsonNode value) {
    return field.equals(value) || list.columns().get(column).form().same(field, value);
  }

  private void requireOneRowEach(long rows, int keys) throws RejectedValue {
    if (rows > keys) {
      throw new RejectedValue(
          "Several rows of %s have that key. Leave one, and give the table a unique index."
              .formatted(name));
    }
  }
}
