package io.fencepost.targets.jdbc;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableMap;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** The server itself takes back what a transaction has set locally. */
final class PostgresSession implements Session {
  /** The first half of the key of a lock that each of Fencepost's transactions holds. */
  private static final int LOCK_CLASS = 0x46504f53;

  /** The sessions that are in one of Fencepost's transactions, with their marks. */
  static final String MARKED =
      "(SELECT pid, objid::text AS mark FROM pg_locks WHERE locktype = 'advisory' AND classid = %s AND objsubid = 2) AS marked"
          .formatted(LOCK_CLASS);

  /** Time-outs, and hints for the planner. None changes what a statement means. */
  static final ImmutableMap<String, String> LIMITS =
      ImmutableMap.of(
          "idle_in_transaction_session_timeout", Dialect.IDLE_SECONDS + "s",
          "lock_timeout", Postgres.LOCK_TIMEOUT_MILLIS + "ms",
          "statement_timeout", DatabaseCalls.DEADLINE_SECONDS + "s",
          "jit", "off",
          "random_page_cost", "1.1");

  /**
   * Values are printed whole, and in one way. A stricter synchronous_commit than "off" is the
   * administrator's choice, and stays. NULL undoes what another user of the session has set. The
   * lock keeps nobody out, and is only there to be seen.
   */
  private static final String SETTINGS =
      """
      SELECT %s,
        set_config('client_min_messages', 'warning', true),
        set_config('extra_float_digits', '3', true), set_config('bytea_output', 'hex', true),
        set_config('IntervalStyle', 'postgres', true), set_config('xmloption', 'content', true),
        set_config('array_nulls', 'on', true),
        set_config('TimeZone', '%s', true), set_config('DateStyle', '%s', true),
        set_config('search_path', NULL, true), set_config('role', NULL, true),
        set_config('synchronous_commit',
          replace(current_setting('synchronous_commit'), 'off', 'on'), true),
        pg_advisory_xact_lock_shared(%s, %s)""";

  /** What is set for the account or the database, or NULL. */
  private static final String OWN_SETTING =
      """
      (SELECT split_part(entry, '=', 2) FROM pg_db_role_setting, unnest(setconfig) AS entry
        WHERE lower(split_part(entry, '=', 1)) = '%s'
          AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
          AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        ORDER BY setrole DESC, setdatabase DESC LIMIT 1)""";

  /**
   * The driver sets a time zone of its own, which puts the server's default out of sight. So the
   * zone is the one that is set for the account or the database, or else that of the server's log,
   * which begins as the same. The driver's style of dates likewise hides the order of day and month
   * that is set for either.
   */
  private static final String ZONE_AND_DATES =
      """
      SELECT coalesce(%s, current_setting('log_timezone')), CASE WHEN it ~* 'ymd' THEN 'ISO, YMD'
        WHEN it ~* 'mdy|us|noneuro' THEN 'ISO, MDY' WHEN it ~* 'dmy|euro|german' THEN 'ISO, DMY'
        ELSE 'ISO' END FROM (SELECT %s AS it) AS own"""
          .formatted(OWN_SETTING.formatted("timezone"), OWN_SETTING.formatted("datestyle"));

  /**
   * One that waits for its client, or works through a pipeline, has not heard that the connection
   * is gone. Ending a commit that waits for a standby would only make room for the next.
   */
  private static final String AT_WORK =
      """
      SELECT mark, CASE WHEN wait_event_type = 'Client' OR state = 'active' AND query <> 'COMMIT'
        THEN pg_terminate_backend(pid) END
      FROM %s JOIN pg_stat_activity USING (pid) WHERE mark = ANY (string_to_array(?, ','))"""
          .formatted(MARKED);

  private final Connection connection;
  private final String mark =
      Integer.toString(ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE));
  private final String settings;
  private final PostgresPipelines pipelines;

  PostgresSession(Connection connection) throws SQLException {
    this.connection = connection;
    pipelines = new PostgresPipelines(connection);
    PGConnection driver = connection.unwrap(PGConnection.class);
    settings =
        Sql.query(
                connection,
                ZONE_AND_DATES,
                List.of(),
                row ->
                    SETTINGS.formatted(
                        LIMITS.entrySet().stream()
                            .map(
                                it ->
                                    "set_config('%s', '%s', true)"
                                        .formatted(it.getKey(), it.getValue()))
                            .collect(joining(", ")),
                        driver.escapeLiteral(row.getString(1)),
                        row.getString(2),
                        LOCK_CLASS,
                        mark))
            .get(0);
    connection.setAutoCommit(false);
  }

  @Override
  public Connection connection() {
    return connection;
  }

  @Override
  public void send(@Nullable Isolation beginning, Pipeline pipeline) throws SQLException {
    pipelines.send(
        beginning == null
            ? List.of()
            : List.of("SET TRANSACTION ISOLATION LEVEL " + beginning.sql, settings),
        pipeline);
  }

  @Override
  public void commit() throws SQLException {
    connection.commit();
  }

  @Override
  public void rollback() throws SQLException {
    connection.rollback();
  }

  @Override
  public void cut() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException alreadyClosed) {
      // Then its thread is free.
    }
  }

  @Override
  public Optional<String> mark() {
    return Optional.of(mark);
  }

  @Override
  public Set<String> stillAtWork(Connection transaction, Set<String> marks) throws SQLException {
    return new HashSet<>(
        Sql.query(transaction, AT_WORK, List.of(String.join(",", marks)), row -> row.getString(1)));
  }
}
