package io.fencepost.targets.jdbc.children;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.fencepost.targets.jdbc.Entangled;
import io.fencepost.targets.jdbc.KeyColumn;
import io.fencepost.targets.jdbc.ReadBudget;
import io.fencepost.targets.jdbc.TableSql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.Fields;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A mapped table together with its child tables, as one table. After the parent's own values, a row
 * has each of its lists once for every {@link ListColumn}. Children without a parent belong to no
 * row.
 */
final class FamilySql implements TableSql {
  private final TableSql parent;
  private final List<ChildTable> children;
  private final ChildOrder order;
  private final List<Column> columns;

  /** The place of each child table's first column, and then the end of the last one's. */
  private final List<Integer> starts = new ArrayList<>();

  private final Set<String> doubted = new HashSet<>();

  FamilySql(TableSql parent, List<ChildTable> children, ChildOrder order) {
    this.parent = parent;
    this.children = children;
    this.order = order;
    parent.lockAgainstNewChildren();
    columns = new ArrayList<>(parent.columns());
    for (ChildTable child : children) {
      starts.add(columns.size());
      columns.addAll(child.asColumns());
    }
    starts.add(columns.size());
  }

  @Override
  public List<? extends Column> columns() {
    return columns;
  }

  @Override
  public <T> List<T> read(List<String> keys, ReadBudget ration, Function<Row, T> kept)
      throws SQLException {
    List<Row> rows = parent.read(keys, ration);
    return withChildren(rows, /* locking= */ false, () -> ration).stream().map(kept).toList();
  }

  /**
   * The parents are locked first, as a department's own programs would. So all the rows are in
   * memory together, and a transaction that has too many is divided.
   */
  @Override
  public void visit(List<String> keys, boolean locking, RowVisitor visitor) throws SQLException {
    List<Row> rows = new ArrayList<>();
    ReadBudget ration = new ReadBudget(/* bounded= */ keys.size() > 1);
    try {
      parent.visit(
          keys,
          locking,
          row -> {
            ration.requireRoom();
            row.values().forEach(it -> ration.count(Objects.toString(Fields.text(it)).length()));
            rows.add(row);
          });
      for (Row row : withChildren(rows, locking, () -> new ReadBudget(/* bounded= */ true))) {
        visitor.visit(row);
      }
    } catch (ReadBudget.Exceeded tooMuch) {
      throw new Entangled(Entangled.By.ROW);
    }
  }

  @Override
  public void readBack(List<String> keys, RowVisitor visitor) throws SQLException {
    List<Function<String, JsonNode>> lists = new ArrayList<>();
    for (ChildTable child : children) {
      lists.add(child.readBack(keys));
    }
    parent.readBack(keys, row -> visitor.visit(joined(row, lists)));
  }

  @Override
  public void prepareFor(Stream<List<JsonNode>> rows) throws SQLException {
    // Most tables never look at the stream, and so no part is taken apart for them.
    Supplier<List<List<JsonNode>>> all = Suppliers.memoize(rows::toList);
    parent.prepareFor(Stream.of(all).flatMap(it -> it.get().stream()));
    for (int i = 0; i < children.size(); i++) {
      ChildTable child = children.get(i);
      int place = starts.get(i);
      Stream<List<JsonNode>> parents = Stream.of(all).flatMap(it -> it.get().stream());
      child.sql().byParent().prepareFor(parents.flatMap(row -> child.rowsOf(row.get(place))));
    }
  }

  @Override
  public void doubt(String key) {
    doubted.add(key);
  }

  @Override
  public void insert(List<Row> rows) throws SQLException {
    List<ChildTable.Changes> changes = changesBy(rows, Set.of());
    parent.insert(Lists.transform(rows, this::ownOf));
    order.write(changes);
  }

  @Override
  public void update(List<Row> rows, Set<Integer> unchanged, MetCheck check) throws SQLException {
    List<ChildTable.Changes> changes = changesBy(rows, unchanged);
    parent.update(Lists.transform(rows, this::ownOf), between(0, starts.get(0), unchanged), check);
    order.write(changes);
  }

  @Override
  public void delete(List<String> keys, MetCheck check) throws SQLException {
    List<JsonNode> none = Collections.nCopies(columns.size(), NullNode.getInstance());
    order.write(changesBy(Lists.transform(keys, it -> new Row(it, none)), Set.of()));
    for (ChildTable child : children) {
      child.requireNone(keys);
    }
    parent.delete(keys, check);
  }

  @Override
  public List<String> statements() {
    return Stream.concat(
            parent.statements().stream(),
            children.stream().flatMap(child -> child.sql().statements().stream()))
        .toList();
  }

  private List<ChildTable.Changes> changesBy(List<Row> rows, Set<Integer> unchanged)
      throws SQLException {
    List<ChildTable.Changes> all = new ArrayList<>();
    for (int i = 0; i < children.size(); i++) {
      ChildTable.Changes changes = children.get(i).new Changes();
      Set<Integer> spared = between(starts.get(i), starts.get(i + 1), unchanged);
      for (Row row : rows) {
        changes.add(
            row.key(), row.values().get(starts.get(i)), spared, doubted.contains(row.key()));
      }
      changes.requireAsLocked();
      all.add(changes);
    }
    rows.forEach(row -> doubted.remove(row.key()));
    return all;
  }

  private List<Row> withChildren(List<Row> rows, boolean locking, Supplier<ReadBudget> ration)
      throws SQLException {
    List<String> keys = rows.stream().map(Row::key).distinct().toList();
    // A table is read only once the rows that it may refer to are locked.
    SortedMap<Integer, Function<String, JsonNode>> byPlace = new TreeMap<>();
    for (int table : keys.isEmpty() ? List.<Integer>of() : order.referredFirst()) {
      byPlace.put(table, children.get(table).read(keys, locking, ration.get()));
    }
    List<Function<String, JsonNode>> lists = List.copyOf(byPlace.values());
    return rows.stream().map(row -> joined(row, lists)).toList();
  }

  private Row joined(Row own, List<Function<String, JsonNode>> lists) {
    List<JsonNode> values = new ArrayList<>(own.values());
    for (int i = 0; i < lists.size(); i++) {
      JsonNode list = lists.get(i).apply(own.key());
      values.addAll(Collections.nCopies(starts.get(i + 1) - starts.get(i), list));
    }
    return new Row(own.key(), values);
  }

  private Row ownOf(Row row) {
    return new Row(row.key(), row.values().subList(0, starts.get(0)));
  }

  private static Set<Integer> between(int from, int until, Set<Integer> places) {
    return places.stream()
        .filter(place -> place >= from && place < until)
        .map(place -> place - from)
        .collect(toSet());
  }

  // All the rest concerns the parent alone.

  @Override
  public Connection connection() {
    return parent.connection();
  }

  @Override
  public KeyColumn key() {
    return parent.key();
  }

  @Override
  public List<String> find(List<String> keys) throws SQLException {
    return parent.find(keys);
  }

  @Override
  public List<String> findDeleted(List<String> keys) throws SQLException {
    return parent.findDeleted(keys);
  }

  @Override
  public boolean sortsLikeDeleted() throws SQLException {
    return parent.sortsLikeDeleted();
  }

  @Override
  public List<String> keysAfter(@Nullable String key, int most) throws SQLException {
    return parent.keysAfter(key, most);
  }

  @Override
  public Step countKeys(@Nullable String after, @Nullable String through) throws SQLException {
    return parent.countKeys(after, through);
  }

  @Override
  public void prepareToDelete() throws SQLException {
    parent.prepareToDelete();
  }

  @Override
  public boolean demandsRowsAsLocked() {
    return parent.demandsRowsAsLocked();
  }

  @Override
  public void noteDeleted(List<String> keys) throws SQLException {
    parent.noteDeleted(keys);
  }
}
