package io.fencepost.targets.jdbc.postgres;

import static io.fencepost.targets.jdbc.postgres.PostgresPipelines.KEPT;

import io.fencepost.targets.jdbc.Handover;
import io.fencepost.targets.jdbc.session.Pipeline;
import io.fencepost.targets.jdbc.session.Session;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The server itself takes back what a transaction has set locally. */
final class PostgresSession implements Session {
  /** The first half of the key of a lock that each of Fencepost's transactions holds. */
  private static final int LOCK_CLASS = 0x46504f53;

  /** The sessions that are in one of Fencepost's transactions, with their marks. */
  static final String MARKED =
      "(SELECT pid, objid::text AS mark FROM pg_locks WHERE locktype = 'advisory' AND classid = %s AND objsubid = 2) AS marked"
          .formatted(LOCK_CLASS);

  /** Of the transaction with the given mark. It is NULL if there is none. */
  static final String HOLDS_ALL_IT_WANTS =
      "SELECT bool_and(granted) FROM %s JOIN pg_locks USING (pid) WHERE mark = ?".formatted(MARKED);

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
  private final PostgresSettings settings;
  private final List<String> opening;
  private final Handover handover;
  private final Map<String, PostgresNumbers> statements = new HashMap<>();
  private final PostgresPipelines pipelines;

  PostgresSession(Connection connection, String code) throws SQLException {
    this.connection = connection;
    settings = new PostgresSettings(connection, code);
    pipelines = new PostgresPipelines(connection, /* mayKeep= */ !settings.isPooled());
    handover = settings.handover();
    opening = new ArrayList<>(settings.opening());
    // The lock keeps nobody out, and is only there to be seen.
    opening.add(KEPT + "SELECT pg_advisory_xact_lock_shared(%s, %s)".formatted(LOCK_CLASS, mark));
    connection.setAutoCommit(false);
  }

  @Override
  public Connection connection() {
    return connection;
  }

  /** What it has learned of a department's statements, by their text. */
  Map<String, PostgresNumbers> statements() {
    return statements;
  }

  Set<String> placesOfHandledErrors() {
    return pipelines.placesOfHandledErrors();
  }

  @Override
  public Isolation departmentsIsolation() {
    return settings.isolation();
  }

  @Override
  public Handover handover() {
    return handover;
  }

  @Override
  public boolean isCurrent() throws SQLException {
    return settings.areCurrent();
  }

  @Override
  public void send(@Nullable Isolation beginning, Pipeline pipeline) throws SQLException {
    List<String> first = new ArrayList<>();
    if (beginning != null) {
      first.add("SET TRANSACTION ISOLATION LEVEL " + beginning.sql);
      first.addAll(opening);
    }
    pipelines.send(first, pipeline);
  }

  @Override
  public void commit() throws SQLException {
    Pipeline pipeline = new Pipeline(PostgresCommit.STEPS);
    try {
      pipelines.send(List.of(), pipeline);
    } catch (SQLException failure) {
      pipeline.failed(failure);
    }
    // One that was stopped short of its commit is still open. Otherwise the driver sends nothing.
    if (!connection.isClosed()) {
      connection.rollback();
    }
    pipeline.requireAllPassed();
  }

  @Override
  public void rollback() throws SQLException {
    connection.rollback();
  }

  @Override
  public Optional<Step> rollbackAsStep() {
    return Optional.of(Step.of("ROLLBACK"));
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
