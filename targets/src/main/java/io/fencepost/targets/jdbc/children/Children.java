package io.fencepost.targets.jdbc.children;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.ColumnMapping;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.MappedList;
import io.fencepost.targets.Findings;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.Inspector;
import io.fencepost.targets.jdbc.Layout;
import io.fencepost.targets.jdbc.Names;
import io.fencepost.targets.jdbc.TableSql;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.RejectedValue;
import io.fencepost.targets.jdbc.values.ValueForm;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The child tables of one mapping, which may have none. A database's threads share it. */
public final class Children {
  /** An update that an older order gets wrong meets a key, and is soon tried again. */
  private static final long ORDER_VALID_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A column of a child table, as one of the parent's row.
   *
   * @param name as {@link MappedList#nameOf} gives it
   * @param list where a part has the list
   */
  public record Listed(String name, JsonPointer list, JsonPointer path) {}

  private record KnownOrder(ChildOrder order, long nanos) {}

  private final Dialect dialect;
  private final ColumnMapping mapping;
  private final List<MappedList> lists;
  private final List<Layout> layouts;
  private volatile @Nullable KnownOrder known;

  public Children(Dialect dialect, ColumnMapping mapping) {
    this.dialect = dialect;
    this.mapping = mapping;
    lists = MappedList.allOf(mapping);
    layouts = lists.stream().map(this::layoutOf).toList();
  }

  /** In the order in which {@link #around} puts them after the parent's own. */
  public List<Listed> columns() {
    List<Listed> columns = new ArrayList<>();
    for (MappedList list : lists) {
      for (String column : list.fields().keySet()) {
        columns.add(new Listed(list.nameOf(column), list.field(), list.pathOf(column)));
      }
    }
    return columns;
  }

  public List<Layout> layouts() {
    return layouts;
  }

  /** The parent with its children, for the transaction that it belongs to. */
  public TableSql around(TableSql parent) throws SQLException {
    if (lists.isEmpty()) {
      return parent;
    }
    Connection connection = parent.connection();
    List<ChildTable> tables = new ArrayList<>();
    for (int i = 0; i < lists.size(); i++) {
      Layout layout = layouts.get(i);
      ChildSql sql = dialect.childRows(connection, layout, layout.describe(connection));
      tables.add(new ChildTable(layout.table(), lists.get(i), sql, parent));
    }
    return new FamilySql(parent, tables, orderOf(connection));
  }

  /**
   * A part and a row then name the same child by the same text. What cannot be taken apart stays as
   * it is.
   *
   * @param forms those of all the columns that {@link #around} gives
   */
  public static ByteString spelledAs(List<ValueForm> forms, ByteString part, ByteString held) {
    List<ChildList> lists =
        forms.stream()
            .flatMap(it -> it instanceof ListColumn column ? Stream.of(column.list()) : Stream.of())
            .distinct()
            .toList();
    if (lists.isEmpty() || part.isEmpty() || held.isEmpty()) {
      return held;
    }
    try {
      JsonNode saved = Fields.parse(part.toStringUtf8());
      JsonNode row = Fields.parse(held.toStringUtf8());
      for (ChildList list : lists) {
        JsonPointer field = list.mapped().field();
        if (!saved.at(field).isEmpty() && !row.at(field).isEmpty()) {
          row = Fields.with(row, field, list.withKeysAsIn(saved.at(field), row.at(field)));
        }
      }
      return ByteString.copyFromUtf8(row.toString());
    } catch (RejectedValue unreadable) {
      return held;
    }
  }

  /** Whether an entity's children can be found by its key, quickly, and each by their own. */
  public List<Finding> checkKeys(Connection connection) throws SQLException {
    Inspector inspector = dialect.inspector();
    List<Finding> findings = new ArrayList<>();
    if (!lists.isEmpty()) {
      findings.addAll(ParentColumns.check(inspector.keys(), connection, mapping));
    }
    for (int i = 0; i < lists.size(); i++) {
      Layout layout = layouts.get(i);
      List<String> both = List.of(layout.key(), layout.columns().get(0));
      String columns = "%s (%s)".formatted(layout.table(), String.join(", ", both));
      List<Inspector.Index> indexes = inspector.indexes(connection, layout.table());
      if (indexes.stream().noneMatch(it -> it.isUnique() && areAmong(it.columns(), both))) {
        findings.add(
            Findings.problem(
                "mapping",
                "An element of '%s' may name several rows. Create a unique index on %s."
                    .formatted(lists.get(i).field(), columns)));
      } else if (indexes.stream()
          .noneMatch(it -> inspector.isSameColumn(it.columns().get(0), layout.key()))) {
        findings.add(
            Findings.warning(
                "mapping",
                "Each delivery reads the whole of %s to find an entity's rows. Create an index on %s."
                    .formatted(layout.table(), columns)));
      } else {
        findings.add(
            Findings.good(
                "mapping",
                "%s takes the elements of '%s'.".formatted(layout.table(), lists.get(i).field())));
      }
    }
    return findings;
  }

  private boolean areAmong(List<String> some, List<String> all) {
    return some.stream()
        .allMatch(one -> all.stream().anyMatch(it -> dialect.inspector().isSameColumn(one, it)));
  }

  private ChildOrder orderOf(Connection connection) throws SQLException {
    KnownOrder last = known;
    if (last == null || System.nanoTime() - last.nanos > ORDER_VALID_NANOS) {
      List<String> names = Lists.transform(lists, it -> it.mapping().getTable());
      ChildOrder order = ChildOrder.of(dialect.inspector().keys(), connection, names);
      last = new KnownOrder(order, System.nanoTime());
      known = last;
    }
    return last.order;
  }

  private Layout layoutOf(MappedList list) {
    Stream<String> columns = list.fields().keySet().stream();
    return Layout.ofChildren(
        Names.table(dialect, list.mapping().getTable()),
        Names.column(dialect, list.mapping().getParentColumn()),
        columns.map(name -> Names.column(dialect, name)).toList());
  }
}
