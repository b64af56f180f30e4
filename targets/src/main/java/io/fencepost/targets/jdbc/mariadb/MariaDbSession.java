package io.fencepost.targets.jdbc.mariadb;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.Handover;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.DriverSockets;
import io.fencepost.targets.jdbc.session.Pipeline;
import io.fencepost.targets.jdbc.session.Session;
import io.fencepost.targets.jdbc.session.Sql;
import java.io.IOException;
import java.net.Socket;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This server has no setting that ends with a transaction. So each is set after a transaction has
 * begun, and put back before its successor in a chain ends. A pooler sees one transaction all
 * along.
 */
public final class MariaDbSession implements Session {
  private static final int NO_SUCH_SESSION = 1094;

  /** The high bits of a short UUID are the server's id and the second in which it started. */
  static final String THIS_SERVER =
      "CONCAT_WS('/', UUID_SHORT() >> 24, HEX(@@hostname), @@port, HEX(@@datadir))";

  /** They stay as the address, the driver and the server made them at the login. */
  private static final List<String> KEPT =
      List.of("character_set_client", "character_set_results", "collation_connection", "time_zone");

  private static final List<String> ONLY_ON_MARIADB =
      List.of(
          "idle_transaction_timeout",
          "idle_write_transaction_timeout",
          "idle_readonly_transaction_timeout",
          "max_statement_time");

  /**
   * For Fencepost's own statements. They keep the server from storing or showing one value for
   * another, as for key 0.
   */
  private static final List<String> WANTED_MODES =
      List.of("STRICT_ALL_TABLES", "NO_ENGINE_SUBSTITUTION", "NO_AUTO_VALUE_ON_ZERO");

  private static final Set<String> UNWANTED_MODES =
      Set.of("EMPTY_STRING_IS_NULL", "PAD_CHAR_TO_FULL_LENGTH");

  /** Those of the server that matter most. Each kind of server reads one of the comments. */
  private static final String DEFAULTS =
      """
      SELECT CONCAT_WS(' ', @@global.sql_mode, @@global.time_zone
        /*M! , @@global.tx_isolation */ /*!50720 , @@global.transaction_isolation */) LIMIT 1""";

  private static final String COMMIT = "COMMIT AND CHAIN NO RELEASE";

  /**
   * A COMMIT whose wait for a replica is cancelled, or runs out of time, is called a success. CHECK
   * TABLE commits too, and then says whether it was interrupted. This table needs no right.
   */
  private static final String TELLING_COMMIT =
      """
      BEGIN NOT ATOMIC
        IF CONCAT(@@read_only) NOT IN ('0', 'OFF') THEN
          SIGNAL SQLSTATE '25006' SET MYSQL_ERRNO = 1290, MESSAGE_TEXT = '%s';
        END IF;
        %s;
        IF @@rpl_semi_sync_master_enabled THEN
          EXECUTE IMMEDIATE 'CHECK TABLE information_schema.engines';
        END IF;
        %s;
      END"""
          .formatted(MariaDb.IS_READ_ONLY, MariaDbSyncs.SIGNAL, COMMIT);

  private static final String ISOLATE = "SET SESSION TRANSACTION ISOLATION LEVEL ";

  private final org.mariadb.jdbc.Connection connection;
  private final Socket socket = DriverSockets.takeLatest();
  private final Optional<String> mark;
  private final MariaDbPipelines pipelines;
  private final String settings;
  private final String usualSettings;
  private final String usualIsolation;
  private final String defaults;
  private final Handover handover;
  private final boolean isMariaDb;

  /** Takes the connection that this thread has just made. */
  MariaDbSession(Connection made) throws SQLException {
    connection = made.unwrap(org.mariadb.jdbc.Connection.class);
    defaults = Sql.ask(connection, DEFAULTS);
    Map<String, Object> changed = wantedLimits();
    Map<String, String> found = describe(Iterables.concat(changed.keySet(), KEPT));
    // Only MySQL needs wait_timeout, since it cannot tell an idle transaction from an idle session.
    isMariaDb = found.keySet().containsAll(ONLY_ON_MARIADB);
    changed.keySet().removeAll(isMariaDb ? List.of("wait_timeout") : ONLY_ON_MARIADB);
    String modes = found.getOrDefault("sql_mode", "");
    changed.put("sql_mode", modesFrom(modes));
    handover =
        new Handover(
            it ->
                "SET sql_mode = "
                    + literal(it == Handover.Settings.DEPARTMENTS ? modes : modesFrom(modes)),
            // The tables all have transactions, so either strict mode will do.
            /* updatesTakeEither= */ modes.contains("STRICT_")
                && UNWANTED_MODES.stream().noneMatch(modes::contains));
    pipelines = new MariaDbPipelines(connection, handover);
    settings =
        "SET autocommit = 0, %s, %s"
            .formatted(assignments(Maps.filterKeys(found, KEPT::contains)), assignments(changed));
    usualSettings = "SET " + assignments(Maps.filterKeys(found, changed::containsKey));
    usualIsolation = nameOf(connection.getTransactionIsolation());
    // A pooler greets with a number of its own, and lends the server's session to others as well.
    String number = Long.toString(connection.getThreadId());
    mark = Optional.ofNullable(found.get("mark")).filter(it -> it.endsWith("/" + number));
  }

  @Override
  public Connection connection() {
    return connection;
  }

  @Override
  public Isolation departmentsIsolation() {
    return Isolation.named(usualIsolation);
  }

  @Override
  public Handover handover() {
    return handover;
  }

  @Override
  public boolean isCurrent() throws SQLException {
    return connection.isValid(1) && defaults.equals(Sql.ask(connection, DEFAULTS));
  }

  /** See {@link MariaDbSequences}. */
  void writeAsText(boolean asText) {
    pipelines.writeAsText(asText);
  }

  /** A transaction keeps the isolation that it began with, so it is begun once more. */
  @Override
  public void send(@Nullable Isolation beginning, Pipeline pipeline) throws SQLException {
    pipelines.send(
        beginning == null
            ? List.of()
            : List.of("START TRANSACTION", settings, ISOLATE + beginning.sql, "START TRANSACTION"),
        pipeline);
  }

  /** An account with every right can commit after a switch-over, on the server that was left. */
  @Override
  public void commit() throws SQLException {
    String writable = MariaDb.REQUIRE_WRITABLE.sql();
    // MySQL has no compound statement, and so commits all the same.
    List<ResultSet> answers =
        isMariaDb
            ? end(TELLING_COMMIT, MariaDbSyncs.ASK, writable)
            : end(MariaDbSyncs.ASK, COMMIT, MariaDbSyncs.ASK, writable);
    if (!isMariaDb) {
      MariaDbSyncs.requireNoFlawIn(answers.get(0));
    }
    while (isMariaDb && answers.size() > 2 && answers.get(0).next()) {
      if (answers.get(0).getString("Msg_type").equalsIgnoreCase("error")) {
        throw new SQLException("A commit's wait for the semi-synchronous replica was interrupted.");
      }
    }
    MariaDbSyncs.requireNoFlawIn(answers.get(answers.size() - 2));
    MariaDb.REQUIRE_WRITABLE.outcome().take(Iterables.getLast(answers), 0);
  }

  @Override
  public void rollback() throws SQLException {
    end("ROLLBACK AND CHAIN NO RELEASE");
  }

  @Override
  public void cut() {
    try {
      socket.close();
    } catch (IOException alreadyClosed) {
      // Then its thread is free.
    }
  }

  @Override
  public Optional<String> mark() {
    return mark;
  }

  /**
   * A server gives each number once in its life, and a mark names that life too. One that sleeps is
   * ended by its closed socket, or by its time-out.
   */
  @Override
  public Set<String> stillAtWork(Connection transaction, Set<String> marks) throws SQLException {
    String sql =
        "SELECT CONCAT(%s, '/', id) FROM information_schema.processlist WHERE command <> 'Sleep'"
            .formatted(THIS_SERVER);
    Set<String> found =
        new HashSet<>(Sql.query(transaction, sql, List.of(), row -> row.getString(1)));
    found.retainAll(marks);
    for (String lost : found) {
      try {
        Sql.run(transaction, "KILL " + Long.parseLong(lost.substring(lost.lastIndexOf('/') + 1)));
      } catch (SQLException failure) {
        if (failure.getErrorCode() != NO_SUCH_SESSION) {
          throw failure;
        }
      }
    }
    return found;
  }

  /** The time-outs must hold until the locks are gone. */
  private List<ResultSet> end(String... how) throws SQLException {
    List<String> statements = new ArrayList<>(List.of(how));
    statements.add(usualSettings);
    statements.add(ISOLATE + usualIsolation);
    statements.add("ROLLBACK AND NO CHAIN NO RELEASE");
    return pipelines.run(statements);
  }

  /** A limit that the server sets for every SELECT would stop a department's statement short. */
  public static Map<String, Object> wantedLimits() {
    Map<String, Object> limits = new LinkedHashMap<>();
    limits.put("innodb_lock_wait_timeout", Dialect.LOCK_WAIT_SECONDS);
    limits.put("lock_wait_timeout", MariaDb.TABLE_WAIT_SECONDS);
    limits.put("sql_select_limit", Long.toUnsignedString(-1));
    limits.put("max_error_count", MariaDbWarnings.MOST_KEPT);
    limits.put("net_read_timeout", Dialect.IDLE_SECONDS);
    limits.put("net_write_timeout", Dialect.IDLE_SECONDS);
    limits.put("idle_transaction_timeout", Dialect.IDLE_SECONDS);
    // Each of these two would overrule that one.
    limits.put("idle_write_transaction_timeout", Dialect.IDLE_SECONDS);
    limits.put("idle_readonly_transaction_timeout", Dialect.IDLE_SECONDS);
    limits.put("max_statement_time", DatabaseCalls.DEADLINE_SECONDS);
    limits.put("wait_timeout", DatabaseCalls.DEADLINE_SECONDS);
    return limits;
  }

  /** Those of the variables that this server has, and also the modes and the mark. */
  private Map<String, String> describe(Iterable<String> variables) throws SQLException {
    List<String> columns = new ArrayList<>();
    for (String name : variables) {
      String column = ", @@%1$s AS %1$s".formatted(name);
      columns.add(ONLY_ON_MARIADB.contains(name) ? " /*M! " + column + " */" : column);
    }
    String sql =
        "SELECT CONCAT(%s, '/', CONNECTION_ID()) AS mark, @@sql_mode AS sql_mode%s LIMIT 1"
            .formatted(THIS_SERVER, String.join("", columns));
    Map<String, String> found = new LinkedHashMap<>();
    try (var statement = connection.createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      row.next();
      for (int i = 1; i <= row.getMetaData().getColumnCount(); i++) {
        found.put(row.getMetaData().getColumnLabel(i), Objects.toString(row.getString(i), ""));
      }
    }
    return found;
  }

  private static String modesFrom(String usual) {
    return Stream.concat(
            Splitter.on(',').omitEmptyStrings().splitToStream(usual), WANTED_MODES.stream())
        .filter(mode -> !UNWANTED_MODES.contains(mode))
        .collect(joining(","));
  }

  private static String assignments(Map<String, ?> values) {
    return values.entrySet().stream()
        .map(it -> it.getKey() + " = " + literal(it.getValue().toString()))
        .collect(joining(", "));
  }

  private static String literal(String value) {
    return value.matches("[\\d.]+") ? value : "'" + value.replace("'", "''") + "'";
  }

  private static String nameOf(int isolation) {
    return switch (isolation) {
      case Connection.TRANSACTION_READ_UNCOMMITTED -> "read uncommitted";
      case Connection.TRANSACTION_READ_COMMITTED -> Isolation.LATEST.sql;
      case Connection.TRANSACTION_SERIALIZABLE -> "serializable";
      default -> Isolation.SNAPSHOT.sql;
    };
  }
}
