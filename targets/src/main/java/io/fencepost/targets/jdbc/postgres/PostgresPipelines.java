package io.fencepost.targets.jdbc.postgres;

import static java.util.Objects.requireNonNull;

import io.fencepost.targets.jdbc.session.DuplexSocket;
import io.fencepost.targets.jdbc.session.Pipeline;
import io.fencepost.targets.jdbc.session.Step;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.BaseStatement;
import org.postgresql.core.Field;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Oid;
import org.postgresql.core.ParameterList;
import org.postgresql.core.Parser;
import org.postgresql.core.Query;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.ResultCursor;
import org.postgresql.core.ResultHandlerBase;
import org.postgresql.core.Tuple;
import org.postgresql.core.v3.QueryExecutorImpl;
import org.postgresql.jdbc.PgArray;
import org.postgresql.util.PSQLWarning;

/**
 * Sends one connection's pipelines. JDBC has no batch of different statements with parameters and
 * results, so this uses the layer of the driver beneath it. See journal/pipelines.md.
 */
final class PostgresPipelines {
  /** A parameter to which the server gives the type that its place needs. */
  record Untyped(@Nullable String text) {}

  /**
   * Begins a query of the catalogue that most transactions make. Planning one takes several times
   * as long as running it, so it stays prepared in a session that is not pooled. A statement on a
   * table must not: its types and its best plan may change.
   */
  static final String KEPT = "/* kept */ ";

  /** With this many repeats, each statement is parsed once, under a name that ends with the run. */
  private static final int REPEATS_WORTH_NAMES = 4;

  /**
   * The driver stops to wait whenever this guess reaches 64 KB, which is every 256 statements, lest
   * it jam. A {@link DuplexSocket} cannot, and no setting tells the driver so.
   */
  private static final VarHandle UNREAD_BYTES = unreadBytes();

  private final BaseConnection connection;
  private final QueryExecutor executor;

  private final boolean mayKeep;
  private final Set<String> placesOfHandledErrors = new HashSet<>();
  private final Set<PostgresNotifications.Sent> notifications = new HashSet<>();
  private final Map<String, Query> kept = new HashMap<>();

  PostgresPipelines(Connection made, boolean mayKeep) throws SQLException {
    this.mayKeep = mayKeep;
    connection = made.unwrap(BaseConnection.class);
    executor = connection.getQueryExecutor();
  }

  void send(List<String> opening, Pipeline pipeline) throws SQLException {
    List<NativeQuery> statements = new ArrayList<>();
    for (String sql : opening) {
      statements.addAll(parse(sql));
    }
    Map<String, List<NativeQuery>> parsed = new HashMap<>();
    Map<Integer, Step> byLastStatement = new HashMap<>();
    for (Step step : pipeline.steps()) {
      if (!parsed.containsKey(step.sql())) {
        parsed.put(step.sql(), parse(step.sql()));
      }
      statements.addAll(requirePlaceForEach(step.parameters(), parsed.get(step.sql())));
      byLastStatement.put(statements.size() - 1, step);
    }
    Query all = executor.wrap(statements);
    Query[] each = all.getSubqueries();
    boolean isNamed =
        each != null
            && (pipeline.steps().size() - parsed.size() >= REPEATS_WORTH_NAMES
                || statements.stream().anyMatch(it -> isKept(it.nativeSql)));
    Collection<Query> passing = isNamed ? shareRepeats(requireNonNull(each)) : List.of(all);
    ParameterList parameters = all.createParameterList();
    int index = 0;
    for (Step step : pipeline.steps()) {
      for (Object value : step.parameters()) {
        bind(parameters, ++index, value);
      }
    }
    int flags =
        QueryExecutor.QUERY_NO_BINARY_TRANSFER | (isNamed ? 0 : QueryExecutor.QUERY_ONESHOT);
    boolean hasPassed = false;
    try (Statement owner = connection.createStatement()) {
      Answers answers = new Answers(pipeline, byLastStatement, owner.unwrap(BaseStatement.class));
      UNREAD_BYTES.set(executor, Integer.MIN_VALUE);
      DuplexSocket.pipelined(() -> executor.execute(all, parameters, answers, 0, 0, flags));
      hasPassed = !answers.hasError;
    } finally {
      // The driver drops the names with its next statement, and so within this transaction.
      passing.forEach(Query::close);
      if (!hasPassed) {
        // The department's code may have deallocated them.
        kept.values().forEach(Query::close);
        kept.clear();
      }
    }
  }

  /** See {@link PostgresHandlers}, which empties it. */
  Set<String> placesOfHandledErrors() {
    return placesOfHandledErrors;
  }

  Set<PostgresNotifications.Sent> notifications() {
    return notifications;
  }

  private boolean isKept(String sql) {
    return mayKeep && sql.stripLeading().startsWith(KEPT);
  }

  private List<NativeQuery> parse(String sql) throws SQLException {
    boolean standardStrings = executor.getStandardConformingStrings();
    return Parser.parseJdbcSql(
        Parser.replaceProcessing(sql, true, standardStrings),
        standardStrings,
        /* withParameters= */ true,
        /* splitStatements= */ true,
        /* isBatchedReWriteConfigured= */ false,
        /* quoteReturningIdentifiers= */ true);
  }

  /** They are numbered through the pipeline, so one too few would shift those of all the rest. */
  private static List<NativeQuery> requirePlaceForEach(List<?> parameters, List<NativeQuery> parsed)
      throws SQLException {
    int places = parsed.stream().mapToInt(it -> it.bindPositions.length).sum();
    if (places != parameters.size() || parsed.isEmpty()) {
      throw new SQLException(
          "A statement has %d places for its %d parameters.".formatted(places, parameters.size()));
    }
    return parsed;
  }

  /** Returns those that are not kept. */
  private Collection<Query> shareRepeats(Query[] statements) {
    Map<String, Query> firsts = new HashMap<>();
    for (int i = 0; i < statements.length; i++) {
      String sql = statements[i].getNativeSql();
      statements[i] = (isKept(sql) ? kept : firsts).merge(sql, statements[i], (first, it) -> first);
    }
    return firsts.values();
  }

  private void bind(ParameterList parameters, int index, Object value) throws SQLException {
    if (value instanceof Untyped untyped) {
      if (untyped.text() == null) {
        parameters.setNull(index, Oid.UNSPECIFIED);
      } else {
        parameters.setStringParameter(index, untyped.text(), Oid.UNSPECIFIED);
      }
    } else if (value instanceof String[]) {
      parameters.setBinaryParameter(index, bytesOf("text", value), Oid.TEXT_ARRAY);
    } else if (value instanceof long[]) {
      parameters.setBinaryParameter(index, bytesOf("int8", value), Oid.INT8_ARRAY);
    } else if (value instanceof Long || value instanceof Integer) {
      parameters.setLiteralParameter(
          index, value.toString(), value instanceof Long ? Oid.INT8 : Oid.INT4);
    } else if (value instanceof Boolean) {
      parameters.setLiteralParameter(index, value.toString(), Oid.BOOL);
    } else {
      parameters.setStringParameter(index, (String) value, Oid.VARCHAR);
    }
  }

  private byte[] bytesOf(String type, Object array) throws SQLException {
    return requireNonNull(((PgArray) connection.createArrayOf(type, array)).toBytes());
  }

  private static VarHandle unreadBytes() {
    try {
      return MethodHandles.privateLookupIn(QueryExecutorImpl.class, MethodHandles.lookup())
          .findVarHandle(QueryExecutorImpl.class, "estimatedReceiveBufferBytes", int.class);
    } catch (ReflectiveOperationException changed) {
      throw new LinkageError("This is not the PostgreSQL driver that Fencepost needs.", changed);
    }
  }

  /** Each statement gives either rows or a count. After an error the server skips the rest. */
  private final class Answers extends ResultHandlerBase {
    private final Pipeline pipeline;
    private final Map<Integer, Step> byLastStatement;
    private final BaseStatement owner;
    private int next;
    private boolean hasError;

    Answers(Pipeline pipeline, Map<Integer, Step> byLastStatement, BaseStatement owner) {
      this.pipeline = pipeline;
      this.byLastStatement = byLastStatement;
      this.owner = owner;
    }

    @Override
    public void handleResultRows(
        Query query, Field[] fields, List<Tuple> rows, @Nullable ResultCursor cursor) {
      try {
        answer(owner.createResultSet(query, fields, rows, cursor), rows.size());
      } catch (SQLException failure) {
        pipeline.failed(failure);
      }
    }

    @Override
    public void handleCommandStatus(String status, long rowsMet, long insertedOid) {
      answer(null, rowsMet);
    }

    @Override
    public void handleError(SQLException error) {
      hasError = true;
      pipeline.failed(error);
    }

    /**
     * A cancelled wait for a synchronous standby is only a warning. When the write is offered
     * again, locking its row makes that commit wait in turn. Nobody reads the others, of which a
     * trigger may raise one for each row.
     */
    @Override
    public void handleWarning(SQLWarning notice) {
      PostgresHandlers.placeIn(notice).ifPresent(placesOfHandledErrors::add);
      PostgresNotifications.sentBy(notice).ifPresent(notifications::add);
      if (notice instanceof PSQLWarning warning
          && "SyncRepWaitForLSN".equals(warning.getServerErrorMessage().getRoutine())) {
        pipeline.failed(
            new SQLException("A commit's wait for the synchronous standby was cancelled."));
      }
    }

    private void answer(@Nullable ResultSet rows, long rowsMet) {
      Step step = byLastStatement.get(next++);
      if (step != null) {
        pipeline.answered(step, rows, rowsMet);
      }
    }
  }
}
