package io.fencepost.peers.postgres;

import com.google.common.net.HostAndPort;
import io.fencepost.harness.workload.Draws;
import io.fencepost.peers.Startup;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A record is one row, with a column for each of the entity's home databases: one row to lock, read
 * and write, yet a write sends only the parts that changed.
 */
final class Schema {
  /** Room in each page keeps updates off the index. An outbox without one is cheapest to write. */
  private static final String TABLES =
      """
      DROP TABLE IF EXISTS record, outbox;
      CREATE TABLE record (entity int PRIMARY KEY, version bigint NOT NULL, %s)
        WITH (fillfactor = 70, toast_tuple_target = 8160);
      ALTER TABLE record %s;
      CREATE TABLE outbox (version bigint, entity int, database int, part bytea)
        WITH (autovacuum_enabled = off, toast_tuple_target = 8160);
      ALTER TABLE outbox ALTER part SET STORAGE EXTERNAL
      """
          .formatted(eachPart("# bytea"), eachPart("ALTER # SET STORAGE EXTERNAL"));

  private Schema() {}

  /** The text for each part's column, whose name stands for {@code #}, with commas between. */
  static String eachPart(String text) {
    return IntStream.range(0, Draws.HOME_DATABASES)
        .mapToObj(home -> text.replace("#", "part" + home))
        .collect(Collectors.joining(", "));
  }

  static Connection connect(HostAndPort server) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s/postgres?user=bench&sslmode=disable&prepareThreshold=1"
            .formatted(server));
  }

  /** Empty if the query has no row, or the server does not answer. */
  static Optional<String> ask(HostAndPort server, String query) {
    try (Connection connection = connect(server);
        ResultSet rows = connection.createStatement().executeQuery(query)) {
      return rows.next() ? Optional.of(rows.getString(1)) : Optional.empty();
    } catch (SQLException notUpYet) {
      return Optional.empty();
    }
  }

  /** Empties the tables, and has each server recycle its log now rather than during the run. */
  static void reset(List<HostAndPort> servers) throws SQLException {
    HostAndPort primary = servers.get(0);
    awaitStandbys(primary);
    execute(primary, TABLES);
    checkpoint(servers);
  }

  static void checkpoint(List<HostAndPort> servers) {
    try {
      execute(servers.get(0), "CHECKPOINT");
      awaitStandbys(servers.get(0));
      for (HostAndPort standby : servers.subList(1, servers.size())) {
        execute(standby, "CHECKPOINT");
      }
    } catch (SQLException e) {
      throw new IllegalStateException("cannot checkpoint PostgreSQL: " + e.getMessage(), e);
    }
  }

  private static void awaitStandbys(HostAndPort primary) {
    String caughtUp =
        "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'quorum'"
            + " AND replay_lsn >= pg_current_wal_flush_lsn() HAVING count(*) = 2";
    Startup.await("two standbys to follow the primary at " + primary, () -> ask(primary, caughtUp));
  }

  private static void execute(HostAndPort server, String sql) throws SQLException {
    try (Connection connection = connect(server);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
