package io.fencepost.harness.torture;

import com.google.common.io.Resources;
import io.fencepost.harness.check.AuditTable;
import io.fencepost.harness.fault.Undo;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * What a real database's own users can do to single entities. Other faults may keep it from them.
 */
record Department(String url) {
  static final List<String> EFFECTS = List.of("deadlock", "full disk", "lost session");

  /** To be called before the first update, and after the audit is installed. */
  void installPoison() {
    String script = AuditTable.isPostgres(url) ? "poison-postgres.sql" : "poison-mariadb.sql";
    AuditTable.runScript(url, Resources.getResource(Department.class, script));
  }

  /** Returns whether it is known to be done. */
  boolean poison(String entity, String effect) {
    return tryUpdate("INSERT INTO fencepost_poison VALUES (?, ?)", entity, effect);
  }

  boolean cure(String entity) {
    return tryUpdate("DELETE FROM fencepost_poison WHERE entity = ?", entity);
  }

  /**
   * In a transaction that stays open. Undoing does not wait for the database, which may be frozen.
   */
  Undo lockBusiestRows(int most) throws SQLException {
    Connection connection = connect();
    try {
      // Otherwise MariaDB would lock the gaps between rows too.
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      List<String> entities = busiest(connection, most);
      connection.setAutoCommit(false);
      try (PreparedStatement lock =
          connection.prepareStatement(
              "SELECT 1 FROM fencepost_parts WHERE entity = ? FOR UPDATE SKIP LOCKED")) {
        for (String entity : entities) {
          lock.setString(1, entity);
          lock.execute();
        }
      }
    } catch (SQLException unreachable) {
      abort(connection);
      throw unreachable;
    }
    return () -> abort(connection);
  }

  private static List<String> busiest(Connection connection, int most) throws SQLException {
    List<String> entities = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT entity FROM fencepost_audit WHERE %s GROUP BY entity ORDER BY count(*) DESC LIMIT %d"
                    .formatted(AuditTable.IS_OF_WORKLOAD, most))) {
      while (rows.next()) {
        entities.add(rows.getString(1));
      }
    }
    return entities;
  }

  private boolean tryUpdate(String sql, String... parameters) {
    try (Connection connection = connect();
        PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        statement.setString(i + 1, parameters[i]);
      }
      statement.execute();
      return true;
    } catch (SQLException unreachable) {
      return false;
    }
  }

  private Connection connect() throws SQLException {
    return DriverManager.getConnection(Trap.withTimeouts(url));
  }

  private void abort(Connection connection) {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      throw new IllegalStateException("cannot let go of " + url, e);
    }
  }
}
