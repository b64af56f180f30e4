package io.fencepost.targets.jdbc.postgres;

import io.fencepost.protocol.Finding;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.targets.Findings;
import io.fencepost.targets.jdbc.Inspector;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.ties.KeyCatalogue;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.postgresql.core.BaseConnection;

final class PostgresInspector implements Inspector {
  private static final Pattern SELECT_INTO = Pattern.compile("(?is)\\s*SELECT\\b.*\\bINTO\\b.*");

  @Override
  public void vet(Connection connection, String sql) throws SQLException {
    if (sql.startsWith("CREATE")) {
      // All nodes check at once, and one of them may be making the table for good.
      Sql.run(connection, Postgres.LOCK_FOR_CREATING);
      Sql.run(connection, sql);
      return;
    }
    vetOwn(connection, sql, sql);
  }

  /** Only EXPLAIN tests rights without running a statement, and it takes no CALL. */
  @Override
  public void vetOwn(Connection connection, String sql, String outline) throws SQLException {
    if (SELECT_INTO.matcher(outline).matches()) {
      throw new SQLException("SELECT INTO makes a table, and so works only once.");
    }
    // The driver would run each, and only its own reading of comments and quotes counts.
    if (connection.unwrap(BaseConnection.class).createQuery(sql, true, true).query.getSubqueries()
        != null) {
      throw new SQLException("A statement cannot be used: it is more than one.");
    }
    int parameters;
    try (PreparedStatement described = connection.prepareStatement(sql)) {
      parameters = described.getParameterMetaData().getParameterCount();
    }
    if (!outline.matches("(?is)\\s*CALL\\b.*")) {
      requireSequences(
          connection,
          Sql.query(
              connection,
              "EXPLAIN VERBOSE " + sql,
              Collections.nCopies(parameters, null),
              row -> row.getString(1)));
    }
  }

  @Override
  public List<Finding> checkSettings(Connection connection) throws SQLException {
    List<Finding> findings = new ArrayList<>();
    findings.add(
        is(connection, "fsync", "on")
            ? Findings.good("durability", "Each commit is synced before it is answered.")
            : Findings.problem("durability", PostgresCommit.NOT_SYNCED));
    if (!is(connection, "full_page_writes", "on")) {
      findings.add(
          Findings.warning(
              "durability", "Set full_page_writes = on, unless the disk never tears a page."));
    }
    if (is(connection, "transaction_read_only", "on")) {
      findings.add(Findings.problem("rights", "The server is read-only. Name the primary."));
    }
    if (PostgresEncoding.known(connection).isEmpty()) {
      findings.add(
          Findings.problem(
              "mapping",
              "One key that the database's encoding lacks would stop verify and resync. Use UTF8."));
    } else if (!is(connection, "server_encoding", "UTF8")) {
      findings.add(
          Findings.warning(
              "mapping", "The database's encoding is not UTF8, so some text may be rejected."));
    }
    findings.addAll(PostgresStandbys.check(connection));
    return findings;
  }

  @Override
  public List<Finding> checkStorage(Connection connection, String table) throws SQLException {
    return fragileAmong(connection, "SELECT ?::regclass::oid", List.of(table));
  }

  /** Planning a statement locks the tables that it names for writing, also through views. */
  @Override
  public List<Finding> checkWritten(Connection connection, List<String> statements)
      throws SQLException {
    String locked =
        "SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'";
    return fragileAmong(connection, locked, List.of());
  }

  @Override
  public String placeOf(Connection connection, String table) throws SQLException {
    String sql =
        """
        SELECT concat_ws('/', extract(epoch FROM pg_postmaster_start_time()), current_database(),
          ?::regclass::oid)""";
    return Sql.text(connection, sql, table);
  }

  @Override
  public CompletableFuture<Optional<ServerEpoch>> epoch(DatabaseCalls calls) {
    return calls.submit(PostgresEpoch::of);
  }

  @Override
  public List<Index> indexes(Connection connection, String table) throws SQLException {
    String sql =
        """
        SELECT ARRAY(SELECT coalesce((SELECT '"' || attname || '"' FROM pg_attribute
            WHERE attrelid = indrelid AND attnum = indkey[n]), '')
          FROM generate_series(0, indnkeyatts - 1) AS n ORDER BY n), indisunique
        FROM pg_index WHERE indrelid = ?::regclass AND indisvalid AND indpred IS NULL""";
    return Sql.query(
        connection,
        sql,
        List.of(table),
        row -> new Index(List.of((String[]) row.getArray(1).getArray()), row.getBoolean(2)));
  }

  /**
   * EXPLAIN does not test this right. But a plan shows the defaults of columns and domains that it
   * uses, with the bodies of simple functions. An identity column needs no right, and has no cast.
   */
  private static void requireSequences(Connection connection, List<String> plan)
      throws SQLException {
    String sql =
        """
        SELECT seqrelid::regclass::text FROM pg_sequence
        WHERE NOT has_sequence_privilege(seqrelid, 'USAGE, UPDATE') AND strpos(replace(?, '(', '( '),
          ' nextval( ' || quote_literal(seqrelid::regclass::text) || '::regclass') > 0""";
    String forbidden = Sql.text(connection, sql, String.join(" ", plan));
    if (!forbidden.isEmpty()) {
      throw new SQLException(
          "A statement draws from the sequence %s, which the account may not use. Grant USAGE on it."
              .formatted(forbidden));
    }
  }

  @Override
  public KeyCatalogue keys() {
    return new PostgresKeys();
  }

  @Override
  public boolean isSameColumn(String one, String other) {
    return one.equals(other);
  }

  @Override
  public List<String> requiredColumns(Connection connection, String table) throws SQLException {
    String sql =
        """
        SELECT '"' || attname || '"' FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0
          AND attnotnull AND NOT atthasdef AND attidentity = '' AND NOT attisdropped""";
    return Sql.query(connection, sql, List.of(table), row -> row.getString(1));
  }

  /** Takes a query for tables, and looks at their partitions and children too. */
  private static List<Finding> fragileAmong(
      Connection connection, String tables, List<?> parameters) throws SQLException {
    String sql =
        """
        WITH RECURSIVE tree(member) AS (
          %s UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = member)
        SELECT oid::regclass::text FROM pg_class JOIN tree ON oid = member
        WHERE relkind = 'f' OR relkind IN ('r', 'p') AND relpersistence <> 'p' ORDER BY 1 LIMIT 5"""
            .formatted(tables);
    return Sql.query(
        connection,
        sql,
        parameters,
        row ->
            Findings.problem(
                "durability",
                row.getString(1)
                    + " is unlogged or foreign, and may lose commits. Use an ordinary table."));
  }

  private static boolean is(Connection connection, String setting, String value)
      throws SQLException {
    return Sql.text(connection, "SELECT current_setting(?)", setting).equals(value);
  }
}
