package io.fencepost.targets.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a server says of its tables' keys, and of the programs that may write those tables. */
interface KeyCatalogue {
  /**
   * Without quotes.
   *
   * @param schema empty if it was left out
   */
  record Name(String schema, String name) {}

  /**
   * A unique, exclusion or foreign key. Its columns are in lower case.
   *
   * @param parent what a foreign key refers to, and null for the others
   * @param isGenerated whether the server draws a new value for one of its columns
   * @param deferrable its name for {@code SET CONSTRAINTS}, or empty if it cannot be deferred
   */
  record Key(
      Name table,
      String name,
      List<String> columns,
      @Nullable Name parent,
      List<String> parentColumns,
      boolean isGenerated,
      String deferrable) {}

  /**
   * @param columns in lower case, and in the order in which an insert takes them
   * @param triggers their SQL
   * @param view its query, if it is one
   */
  record Table(
      Name name, List<String> columns, List<Key> keys, List<String> triggers, String view) {}

  /**
   * @param body empty if the account may not read it
   */
  record Routine(Name name, List<String> parameters, String body) {}

  Optional<Table> table(Connection connection, Name name) throws SQLException;

  /** Those of the department's routines that have one of these names. */
  List<Routine> routines(Connection connection, List<Name> names) throws SQLException;

  /** Whether a key refused the write, because of another row. */
  boolean isConflict(SQLException rejection);
}
