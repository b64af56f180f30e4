package io.fencepost.targets.jdbc;

import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/** The rows of a mapped table whose key is NULL. No page can begin after one, so none lists it. */
record NullKeys(Dialect dialect, JdbcOptions options) {
  boolean exist(Connection connection) throws SQLException {
    if (!options.hasColumns()) {
      return false;
    }
    String sql =
        "SELECT 1 FROM %s WHERE %s IS NULL LIMIT 1"
            .formatted(
                Names.table(dialect, options.getColumns().getTable()),
                Names.column(dialect, options.getColumns().getKeyColumn()));
    return !Sql.text(connection, sql).isEmpty();
  }
}
