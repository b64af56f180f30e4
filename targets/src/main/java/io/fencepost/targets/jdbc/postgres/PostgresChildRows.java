package io.fencepost.targets.jdbc.postgres;

import static io.fencepost.targets.jdbc.Handover.Settings.FOR_TRIGGERS;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.fencepost.targets.jdbc.Layout;
import io.fencepost.targets.jdbc.ReadBudget;
import io.fencepost.targets.jdbc.TableSql;
import io.fencepost.targets.jdbc.TableSql.MetCheck;
import io.fencepost.targets.jdbc.TableSql.Row;
import io.fencepost.targets.jdbc.children.ChildSql;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** One statement changes any number of children, of any number of parents. */
final class PostgresChildRows implements ChildSql {
  /** A guess, by which the bytes of one round trip are shared out. */
  private static final int CHILDREN_OF_A_PARENT = 16;

  private final PostgresRows rows;
  private final Layout layout;

  PostgresChildRows(PostgresRows rows, Layout layout) {
    this.rows = rows;
    this.layout = layout;
  }

  @Override
  public TableSql byParent() {
    return rows;
  }

  /**
   * A row that a policy keeps from being locked is missed, and shows as a change. The lock is that
   * of {@link TableSql#lockAgainstNewChildren}, since other child tables may refer to this one.
   */
  @Override
  public List<Row> read(List<String> parents, boolean locking, ReadBudget ration)
      throws SQLException {
    String lock = locking && rows.canLock() ? " FOR UPDATE" : "";
    return rows.read(
        parents,
        "%s LIMIT %s".formatted(lock, MOST_ROWS),
        parents.size() * CHILDREN_OF_A_PARENT,
        ration,
        row -> {
          ration.count(ROW_BYTES);
          return row;
        });
  }

  @Override
  public void update(List<Row> some, Set<Integer> unchanged, MetCheck check) throws SQLException {
    queue(updateSql(some.size(), unchanged), some, unchanged, check);
  }

  @Override
  public void delete(List<Row> some, MetCheck check) throws SQLException {
    queue(deleteSql(some.size()), some, others().boxed().collect(toSet()), check);
  }

  @Override
  public List<String> statements() {
    List<String> all = new ArrayList<>(rows.statements());
    all.add(deleteSql(1));
    all.removeIf(sql -> sql.startsWith("UPDATE"));
    if (layout.columns().size() > 1) {
      all.add(updateSql(1, Set.of()));
    }
    return all;
  }

  private void queue(String sql, List<Row> some, Set<Integer> leftOut, MetCheck check)
      throws SQLException {
    Step step = Step.of(sql, List.of(rows.json(some, leftOut))).under(FOR_TRIGGERS);
    Sql.queue(rows.connection(), step.counting(met -> check.check(met, some.size())));
  }

  private String updateSql(int count, Set<Integer> unchanged) {
    String changes =
        others()
            .filter(i -> !unchanged.contains(i))
            .mapToObj(i -> layout.columns().get(i) + " = " + rows.given(i))
            .collect(joining(", "));
    return "UPDATE %s AS t SET %s FROM %s".formatted(layout.table(), changes, matching(count));
  }

  private String deleteSql(int count) {
    return "DELETE FROM %s AS t USING %s".formatted(layout.table(), matching(count));
  }

  private String matching(int count) {
    return "%s WHERE t.%s %s w.k AND t.%s = %s"
        .formatted(
            rows.givenRows(count),
            layout.key(),
            rows.ofKeys("="),
            layout.columns().get(0),
            rows.given(0));
  }

  /** The columns after the key. */
  private IntStream others() {
    return IntStream.range(1, layout.columns().size());
  }
}
