package io.fencepost.targets.jdbc.mariadb;

import static io.fencepost.targets.jdbc.Handover.Settings.FOR_UPDATES;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import io.fencepost.targets.jdbc.Layout;
import io.fencepost.targets.jdbc.Lean;
import io.fencepost.targets.jdbc.ReadBudget;
import io.fencepost.targets.jdbc.TableSql;
import io.fencepost.targets.jdbc.TableSql.MetCheck;
import io.fencepost.targets.jdbc.TableSql.Row;
import io.fencepost.targets.jdbc.children.ChildSql;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A statement that names several children is held to an index that begins with the parent's key.
 * The planner might otherwise scan the table, and so wait for rows that are none of this batch's.
 */
final class MariaDbChildRows implements ChildSql {
  private static final int DELETED_AT_ONCE = 128;

  private final MariaDbRows rows;
  private final Layout layout;
  private final List<MariaDbColumn> columns;
  private final String byIndex;
  private final String isChild;

  MariaDbChildRows(MariaDbRows rows, Layout layout) {
    this.rows = rows;
    this.layout = layout;
    columns = rows.columns();
    byIndex =
        layout.table()
            + rows.indexOfKey()
                .map(name -> " FORCE INDEX (`" + name.replace("`", "``") + "`)")
                .orElse("");
    MariaDbColumn key = columns.get(0);
    isChild = "%s = ? AND %s = %s".formatted(layout.key(), key.name(), key.placeholder());
  }

  @Override
  public TableSql byParent() {
    return rows;
  }

  @Override
  public List<Row> read(List<String> parents, boolean locking, ReadBudget ration)
      throws SQLException {
    return rows.read(
        parents.stream().sorted().toList(),
        byIndex,
        " LIMIT " + MOST_ROWS + (locking ? " FOR UPDATE" : ""),
        ration,
        row -> {
          ration.count(ROW_BYTES);
          return row;
        });
  }

  /** Cases are safe only where a complaint is a mere surprise, as {@link MariaDbRows} says. */
  @Override
  public void update(List<Row> all, Set<Integer> unchanged, MetCheck check) throws SQLException {
    boolean mayShare = Lean.of(rows.connection()).isOn();
    int most = mayShare ? MariaDbRows.mostCases(/* values= */ 3 * columns.size()) : 1;
    List<Integer> changed = others().filter(i -> !unchanged.contains(i)).boxed().toList();
    for (MariaDbRows.Stretch stretch : rows.stretchesOf(all)) {
      for (List<Row> piece : piecesOf(stretch.rows(), most)) {
        List<@Nullable Object> parameters = new ArrayList<>();
        for (int column : changed) {
          for (Row row : piece) {
            parameters.addAll(piece.size() == 1 ? List.of() : keysOf(List.of(row)));
            parameters.addAll(rows.parametersOf(row, column));
          }
        }
        parameters.addAll(keysOf(piece));
        Step step =
            Step.of(stretch.prefix() + updateSql(unchanged, piece.size()), parameters)
                .under(FOR_UPDATES)
                .counting(met -> check.check(met, piece.size()));
        Sql.queue(
            rows.connection(), piece.size() == 1 ? step : step.failingAs(MariaDbRows::asSurprise));
      }
    }
  }

  @Override
  public void delete(List<Row> all, MetCheck check) throws RejectedValue {
    for (List<Row> piece : piecesOf(all, DELETED_AT_ONCE)) {
      Step step = Step.of(deleteSql(piece.size()), keysOf(piece));
      Sql.queue(rows.connection(), step.counting(met -> check.check(met, piece.size())));
    }
  }

  @Override
  public List<String> statements() {
    List<String> all = new ArrayList<>(rows.statements());
    all.add(deleteSql(1));
    all.removeIf(sql -> sql.startsWith("UPDATE"));
    if (columns.size() > 1) {
      all.add(updateSql(Set.of(), 1));
    }
    return all;
  }

  private List<@Nullable Object> keysOf(List<Row> some) throws RejectedValue {
    List<@Nullable Object> parameters = new ArrayList<>();
    for (Row row : some) {
      parameters.add(rows.bound(row.key()));
      parameters.addAll(rows.parametersOf(row, 0));
    }
    return parameters;
  }

  /** A column that is set to itself is safe from ON UPDATE. */
  private String updateSql(Set<Integer> unchanged, int count) {
    String changes =
        IntStream.range(0, columns.size())
            .filter(i -> i > 0 || columns.get(i).isIrreplaceable())
            .mapToObj(
                i -> {
                  MariaDbColumn column = columns.get(i);
                  String each = " WHEN " + isChild + " THEN " + column.placeholder();
                  String given =
                      count == 1 ? column.placeholder() : "CASE" + each.repeat(count) + " END";
                  boolean stays = i == 0 || unchanged.contains(i);
                  return column.name() + " = " + (stays ? column.name() : given);
                })
            .collect(joining(", "));
    return "UPDATE %s SET %s WHERE %s".formatted(byIndex, changes, anyOf(count));
  }

  /** Only this form of the statement takes an index. */
  private String deleteSql(int count) {
    return "DELETE %s FROM %s WHERE %s".formatted(layout.table(), byIndex, anyOf(count));
  }

  private String anyOf(int count) {
    return String.join(" OR ", Collections.nCopies(count, isChild));
  }

  /** The columns after the key. */
  private IntStream others() {
    return IntStream.range(1, columns.size());
  }

  private static List<List<Row>> piecesOf(List<Row> all, int most) {
    return Lists.partition(all, most).stream().flatMap(some -> Sql.pieces(some).stream()).toList();
  }
}
