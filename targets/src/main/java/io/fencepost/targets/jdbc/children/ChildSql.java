package io.fencepost.targets.jdbc.children;

import io.fencepost.targets.jdbc.ReadBudget;
import io.fencepost.targets.jdbc.TableSql;
import io.fencepost.targets.jdbc.TableSql.MetCheck;
import io.fencepost.targets.jdbc.TableSql.Row;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/**
 * The SQL for a child table, for one transaction. A {@link Row}'s key is its parent's, and its
 * first value is its own key. What writes is only queued.
 */
public interface ChildSql {
  /** What a row counts for in a {@link ReadBudget}, beside its values. */
  int ROW_BYTES = 32;

  /** No query need give more, since so many exceed a budget. */
  long MOST_ROWS = ReadBudget.MAX_BYTES / ROW_BYTES + 2;

  /** For all that needs only the parent's key: describing, inserting and reading back. */
  TableSql byParent();

  /** All the children of those parents. Locking keeps others from changing them. */
  List<Row> read(List<String> parents, boolean locking, ReadBudget ration) throws SQLException;

  /** The columns with those indexes keep what they hold, and so does the key. */
  void update(List<Row> rows, Set<Integer> unchanged, MetCheck check) throws SQLException;

  void delete(List<Row> rows, MetCheck check) throws SQLException;

  /** Those that a delivery needs the rights for. */
  List<String> statements();
}
