package io.fencepost.targets.jdbc.postgres;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Joiner;
import com.google.common.base.Throwables;
import io.fencepost.protocol.Database;
import io.fencepost.targets.jdbc.Atomicity;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.FailureKind;
import io.fencepost.targets.jdbc.FenceTable;
import io.fencepost.targets.jdbc.HistoryTable;
import io.fencepost.targets.jdbc.Inspector;
import io.fencepost.targets.jdbc.Layout;
import io.fencepost.targets.jdbc.NamedStatement;
import io.fencepost.targets.jdbc.Names;
import io.fencepost.targets.jdbc.PolicyDoubt;
import io.fencepost.targets.jdbc.StampTable;
import io.fencepost.targets.jdbc.TableSql;
import io.fencepost.targets.jdbc.children.ChildSql;
import io.fencepost.targets.jdbc.postgres.PostgresPipelines.Untyped;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.DriverSockets;
import io.fencepost.targets.jdbc.session.Session;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * PostgreSQL 12 and later.
 *
 * @param code all of the department's statements, in one text
 */
public record Postgres(String url, String code) implements Dialect {
  /**
   * The server looks for a deadlock after a second. A lock's time-out must come later, or a
   * deadlock would pass for a row that stays locked.
   */
  static final int LOCK_TIMEOUT_MILLIS = 1_500 * LOCK_WAIT_SECONDS;

  /** Every node may be in line for it, so a turn is awaited for as long as the call may last. */
  public static final String LOCK_FOR_CREATING =
      """
      SET LOCAL lock_timeout = 0; SELECT pg_advisory_xact_lock(hashtext('fencepost tables'));
      SET LOCAL lock_timeout = %s"""
          .formatted(LOCK_TIMEOUT_MILLIS);

  /** The classes of error that are about the data, or that a routine raises over it. */
  private static final Set<String> DATA_CLASSES =
      Set.of("20", "21", "22", "23", "27", "2F", "44", "P0");

  /** Those about the server, the session or the schema, whoever raises them. */
  private static final Set<String> OUTAGE_CLASSES =
      Set.of(
          "03", "0A", "0B", "0F", "0L", "0P", "0Z", "24", "25", "26", "28", "2B", "2D", "34", "38",
          "39", "3B", "3D", "3F", "40", "42", "53", "55", "57", "58", "72", "F0", "HV", "XX");

  /** The server's source files that report a bad value as a syntax error or an internal one. */
  private static final Pattern READS_VALUES =
      Pattern.compile("(tsvector_parser|tsquery|hstore_io|ltree_io|ltxtquery_io)\\.c");

  /** Those that report a limit which a value has passed. Other limits are the server's own. */
  private static final Pattern MEASURES_VALUES =
      Pattern.compile(
          "(nbt|index|heap|hio|gin|gist|spg|hash|brin|array|json|ts|to_ts|varlena|varbit|stringinfo|oracle_compat|ltree|hstore|cube)\\w*\\.c");

  /** Connections, accounts, rights, locks and resources. Their errors name no value. */
  private static final Pattern ABOUT_THE_SERVER =
      Pattern.compile("08|25|28|3D|40|42501|53|55P03|57|58");

  /** One statement that may stand within another, and what follows it. */
  private static final Pattern QUERY =
      Pattern.compile(
          "(?is)(?=[\\s(]*+(?:SELECT|WITH|VALUES)\\b)(?!.*\\b(?:INTO|DELETE|(?<!(?:FOR|KEY)\\s)UPDATE)\\b)"
              + "(?<query>[^;]*+)[\\s;]*+");

  private static final Pattern ROW_ADDRESS = Pattern.compile("\\(\\d+,\\d+\\)");

  /** Of a row of pg_locks, whether it is held or awaited. */
  static final String KEEPS_WRITERS_OUT =
      "locktype = 'relation' AND mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')";

  static final String IN_THIS_DATABASE =
      "database = (SELECT oid FROM pg_database WHERE datname = current_database())";

  private static final String TABLE_LOCKS =
      "SELECT 1 FROM pg_locks WHERE %s AND %s LIMIT 1"
          .formatted(KEEPS_WRITERS_OUT, IN_THIS_DATABASE);

  /** A snapshot may be older than the lock. It then fails if the stamp has changed in between. */
  private static final String LOCK_STAMP =
      """
      LOCK TABLE %1$s IN ROW SHARE MODE; SELECT FROM %1$s
      WHERE slot = %2$s AND current_setting('transaction_isolation') <> 'read committed' FOR SHARE""";

  private static final String LOCK_STAMP_ALONE =
      "LOCK TABLE %1$s IN EXCLUSIVE MODE; UPDATE %1$s SET number = number WHERE slot = %2$s";

  /** Such a commit keeps its locks. */
  private static final String COMMIT_AWAITS_STANDBY =
      """
      SELECT 1 FROM pg_stat_activity
      WHERE wait_event = 'SyncRep' AND query_start < clock_timestamp() - interval '%s s' LIMIT 1"""
          .formatted(STANDBY_SECONDS);

  private static final String COUNT = "SELECT count(fencepost_rows.*)";

  public static Postgres of(Database database) {
    List<Object> all = new ArrayList<>(database.getJdbc().getStatements().getAllFields().values());
    all.addAll(database.getJdbc().getEventsMap().values());
    return new Postgres(database.getAddress(), Joiner.on('\n').join(all));
  }

  @Override
  public Properties driverProperties() {
    Properties properties = new Properties();
    properties.setProperty("ApplicationName", "fencepost");
    // The driver then gives that name in its greeting, and sets nothing for the session.
    properties.setProperty("assumeMinServerVersion", "12");
    properties.setProperty("connectTimeout", Integer.toString(CONNECT_SECONDS));
    properties.setProperty("socketTimeout", Integer.toString(DatabaseCalls.DEADLINE_SECONDS));
    properties.setProperty("targetServerType", "primary");
    // Unless the URL names them, the driver would present those in the user's home folder.
    properties.setProperty("sslcert", "");
    properties.setProperty("sslkey", "");
    // Otherwise a failure's message quotes the values that were bound.
    properties.setProperty("logServerErrorDetail", "false");
    // A plan kept from when a table was small would scan it when it is large.
    properties.setProperty("prepareThreshold", "0");
    // One that outlived its transaction would keep its parameters' types when a column is altered.
    properties.setProperty("preparedStatementCacheQueries", "0");
    properties.setProperty("socketFactory", DriverSockets.ForPostgres.class.getName());
    properties.setProperty("sslfactory", PostgresTlsSockets.class.getName());
    return properties;
  }

  @Override
  public Session sessionOn(Connection made) throws SQLException {
    return new PostgresSession(made, code);
  }

  @Override
  public String quote(String name) {
    return '"' + name + '"';
  }

  @Override
  public FenceTable fenceTable(String name, boolean keepsValues) {
    return new PostgresFence(Names.table(this, name), Names.table(this, name), keepsValues);
  }

  @Override
  public FenceTable tableBeside(String name, String ending) {
    return new PostgresFence(
        Names.table(this, Names.beside(name, ending)), Names.table(this, name), false);
  }

  /** Locks on rows would let a stream of deliveries starve a stamp. Neither keeps a backup out. */
  @Override
  public StampTable.Shape stampTable(String fence) {
    FenceTable table = tableBeside(fence, "_owner");
    String name = table.name();
    return new StampTable.Shape(
        table,
        "number",
        "CREATE TABLE IF NOT EXISTS " + name + " (slot int PRIMARY KEY, number bigint NOT NULL)",
        LOCK_STAMP.formatted(name, StampTable.DATABASE),
        LOCK_STAMP_ALONE.formatted(name, StampTable.DATABASE));
  }

  @Override
  public boolean takesArrays() {
    return true;
  }

  @Override
  public Inspector inspector() {
    return new PostgresInspector();
  }

  @Override
  public Atomicity atomicity(List<String> statements, List<String> trusted) {
    return new PostgresAtomicity(trusted);
  }

  @Override
  public String quotedText() {
    return "\\b[eE]'(?:[^'\\\\]++|\\\\.|'')*+'|'[^']*'|\"[^\"]*\"|(?<tag>\\$\\w*\\$).*?\\k<tag>";
  }

  /**
   * Arguments go as text of no type, but see {@link PostgresNumbers}.
   *
   * <p>A query is run for its effects, and may give any number of rows. So the server only counts
   * them, in a way that makes it compute every column.
   */
  @Override
  public void run(Connection connection, String sql, List<JsonNode> arguments, Step.CountCheck met)
      throws SQLException {
    PostgresNumbers statement =
        ((PostgresSession) Transactions.of(connection).session())
            .statements()
            .computeIfAbsent(sql, it -> new PostgresNumbers(this, withoutRows(it)));
    PolicyDoubt doubt = PolicyDoubt.of(connection);
    List<Untyped> parameters = new ArrayList<>();
    for (JsonNode argument : arguments) {
      parameters.add(new Untyped(requireStorable(Fields.text(argument))));
    }
    Step step = Step.of(statement.sqlFor(connection, arguments), parameters).asDepartments();
    Sql.queue(
        connection,
        step.sql().startsWith(COUNT)
            ? step.eachRow(count -> doubt.noteRowsMet(count.getLong(1)))
            : step.counting(doubt::noteRowsMet).counting(met));
  }

  @Override
  public String defineHistory() {
    return """
        CREATE TABLE IF NOT EXISTS %s (entity text COLLATE "C", token bigint, time timestamptz,
        caller text, actor text, parts text NOT NULL, events text NOT NULL, PRIMARY KEY (entity, token))"""
        .formatted(HistoryTable.NAME);
  }

  @Override
  public String utcTextOf(String column) {
    return "to_char(" + column + " AT TIME ZONE 'UTC', 'YYYY-MM-DD\"T\"HH24:MI:SS.US\"Z\"')";
  }

  @Override
  public String utcSuffix() {
    return "+00";
  }

  @Override
  public List<Integer> takenForIntegers(Connection connection, String sql) throws SQLException {
    return new PostgresNumbers(this, withoutRows(sql)).takenForIntegers(connection);
  }

  @Override
  public void bindText(PreparedStatement statement, int index, @Nullable String text)
      throws SQLException {
    statement.setObject(index, requireStorable(text), Types.OTHER);
  }

  @Override
  public Object textParameter(String text) throws SQLException {
    return new Untyped(requireStorable(text));
  }

  private static @Nullable String requireStorable(@Nullable String text) throws RejectedValue {
    if (text != null && text.indexOf('\0') >= 0) {
      throw new RejectedValue("PostgreSQL's text cannot hold character 0.");
    }
    return text;
  }

  private String withoutRows(String sql) {
    Matcher query = QUERY.matcher(NamedStatement.outline(this, sql));
    return query.matches()
        ? "%s FROM (%s\n) AS fencepost_rows".formatted(COUNT, sql.substring(0, query.end("query")))
        : sql;
  }

  @Override
  public void forbidWritesUntilRollback(Connection connection) throws SQLException {
    forbidWrites(connection);
  }

  @Override
  public void forbidWrites(Connection connection) throws SQLException {
    Sql.run(connection, "SET TRANSACTION READ ONLY");
  }

  @Override
  public TableSql rows(
      Connection connection, Layout layout, String keyPrefix, Sql.Reply<ResultSetMetaData> columns)
      throws SQLException {
    return new PostgresRows(connection, layout, keyPrefix, columns);
  }

  @Override
  public ChildSql childRows(
      Connection connection, Layout layout, Sql.Reply<ResultSetMetaData> columns)
      throws SQLException {
    return new PostgresChildRows(new PostgresRows(connection, layout, "", columns), layout);
  }

  @Override
  public String defineDeleted(Layout layout) {
    String index = layout.deleted().replaceFirst("^.*\\.", "").replaceFirst("\"$", "_key\"");
    return """
        CREATE TABLE IF NOT EXISTS %1$s AS SELECT %2$s FROM %3$s WITH NO DATA;
        CREATE UNIQUE INDEX IF NOT EXISTS %4$s ON %1$s (%2$s)"""
        .formatted(layout.deleted(), layout.key(), layout.table(), index);
  }

  /**
   * Text has no USING, whose cast would cut a key that is too long without an error. A domain has
   * the output function of its base type.
   */
  @Override
  public List<String> alignDeleted(Connection connection, Layout layout) throws SQLException {
    String sql =
        """
        SELECT change FROM pg_attribute AS k, pg_attribute AS d, LATERAL (VALUES
          (1, d.attname <> k.attname, format('RENAME %I TO %I', d.attname, k.attname)),
          (2, (d.atttypid, d.atttypmod, d.attcollation) <> (k.atttypid, k.atttypmod, k.attcollation),
            format('ALTER %I TYPE %s%s%s', k.attname, format_type(k.atttypid, k.atttypmod),
              (SELECT format(' COLLATE %s.%I', collnamespace::regnamespace, collname)
               FROM pg_collation WHERE oid = k.attcollation),
              CASE WHEN (SELECT typoutput FROM pg_type WHERE oid = k.atttypid)
                  = ANY ('{uuid_out,int2out,int4out,int8out}'::regproc[])
                THEN format(' USING %I::text::%s', k.attname, k.atttypid::regtype) END))) AS c(turn, is_needed, change)
        WHERE k.attrelid = to_regclass(?) AND '"' || k.attname || '"' = ?
          AND d.attrelid = to_regclass(?) AND d.attnum = 1 AND NOT d.attisdropped AND is_needed
        ORDER BY turn""";
    return Sql.query(
        connection,
        sql,
        List.of(layout.table(), layout.key(), layout.deleted()),
        row -> "ALTER TABLE " + layout.deleted() + " " + row.getString(1));
  }

  /** IF NOT EXISTS does not see a rival's uncommitted table, so creators take turns. */
  @Override
  public void createTables(
      Connection connection, List<String> definition, DatabaseCalls.Work<Boolean> isWanted)
      throws SQLException {
    Sql.run(connection, LOCK_FOR_CREATING);
    for (String statement : definition) {
      Sql.run(connection, statement);
    }
    if (isWanted.run(connection)) {
      connection.commit();
    } else {
      connection.rollback();
    }
  }

  @Override
  public boolean lacksRight(SQLException failure) {
    return "42501".equals(failure.getSQLState());
  }

  @Override
  public FailureKind troubleOf(SQLException failure) {
    ServerErrorMessage said = serverMessageOf(failure);
    String state = Objects.toString(said == null ? failure.getSQLState() : said.getSQLState(), "");
    if (state.startsWith("08") || state.startsWith("57P") || state.equals("25P03")) {
      return FailureKind.LOST_CONNECTION;
    }
    // A row's policy has the same state as a missing right.
    if (said != null && "ExecWithCheckOptions".equals(said.getRoutine())) {
      return FailureKind.REJECTION;
    }
    if (said != null
        && (state.startsWith("42") || state.equals("XX000"))
        && READS_VALUES.matcher(Objects.toString(said.getFile())).matches()) {
      return FailureKind.REJECTION;
    }
    return switch (state) {
      case "23505" -> FailureKind.DUPLICATE;
      case "40001", "40P01" -> FailureKind.CONFLICT;
      case "55P03" -> FailureKind.LOCK_TIMEOUT;
      case "42P01" -> FailureKind.MISSING_TABLE;
      case "2200H" -> FailureKind.OUTAGE; // A sequence has reached its end.
      case "54000" ->
          said != null && MEASURES_VALUES.matcher(Objects.toString(said.getFile())).matches()
              ? FailureKind.REJECTION
              : FailureKind.OUTAGE;
      default ->
          said != null && isAboutData(state, said) ? FailureKind.REJECTION : FailureKind.OUTAGE;
    };
  }

  /** A department's code may also refuse with a class of its own. */
  private static boolean isAboutData(String state, ServerErrorMessage said) {
    String kind = state.substring(0, 2);
    return DATA_CLASSES.contains(kind)
        || state.equals("54001") // The value is nested too deeply.
        || ("exec_stmt_raise".equals(said.getRoutine()) && !OUTAGE_CLASSES.contains(kind));
  }

  @Override
  public String wordsOf(SQLException rejection) {
    ServerErrorMessage said = requireNonNull(serverMessageOf(rejection));
    return said.getMessage() + (said.getDetail() == null ? "" : ". " + said.getDetail());
  }

  /**
   * Class 38 is for the errors of procedures in other languages. An error that points into the
   * statement, and not into a function, quotes only that: data is bound, and never in its text.
   */
  @Override
  public String withoutData(SQLException failure, String line) {
    ServerErrorMessage said = serverMessageOf(failure);
    if (said == null) {
      return line;
    }
    String state = Objects.toString(said.getSQLState());
    if ("exec_stmt_raise".equals(said.getRoutine()) || state.startsWith("38")) {
      return Dialect.raisedByDepartment(failure);
    }
    if (ABOUT_THE_SERVER.matcher(state).lookingAt()
        || "CheckCmdReplicaIdentity".equals(said.getRoutine())) {
      return line;
    }
    if (said.getWhere() != null) {
      return Dialect.raisedByDepartment(failure);
    }
    return said.getPosition() > 0
        ? line
        : Dialect.withoutQuotes(line) + " (SQLSTATE " + state + ")";
  }

  @Override
  public Session.Isolation againstLostUpdates() {
    return Session.Isolation.SNAPSHOT;
  }

  @Override
  public void beginSnapshot(Connection connection) throws SQLException {
    Transactions.of(connection).beginSnapshot();
  }

  @Override
  public void requireNoneReplaced(Connection connection) throws SQLException {
    PostgresRewrites.requireNoneReplaced(connection);
  }

  @Override
  public boolean refusePoliciesIfInDoubt(Connection connection) throws SQLException {
    return PostgresPolicies.refuseIfInDoubt(connection);
  }

  @Override
  public long lockWaitNanos() {
    return LOCK_TIMEOUT_MILLIS * 1_000_000L;
  }

  @Override
  public void askForDeadlockNanos(Connection connection, LongConsumer answer) {
    Sql.queue(
        connection,
        Step.of("SELECT date_part('epoch', current_setting('deadlock_timeout')::interval)")
            .eachRow(row -> answer.accept((long) (row.getDouble(1) * 1e9))));
  }

  @Override
  public boolean isAtWork(Connection another, String mark) throws SQLException {
    return Sql.text(another, PostgresSession.HOLDS_ALL_IT_WANTS, mark).equals("t");
  }

  @Override
  public Optional<String> queryOfCommits() {
    return Optional.of("SELECT txid_current_snapshot()::text");
  }

  /** A time-out of 0 would mean none. */
  @Override
  public void waitForLocks(Connection connection, int waits) throws SQLException {
    Sql.run(connection, "SET LOCAL lock_timeout = " + Math.max(1, waits * LOCK_TIMEOUT_MILLIS));
  }

  /** The error names the row only for the first who waits for it. */
  @Override
  public boolean isTableLocked(Connection connection, SQLException timeOut, long nanos)
      throws SQLException {
    if (!Sql.ask(connection, COMMIT_AWAITS_STANDBY).isEmpty()) {
      throw Dialect.awaitsStandby();
    }
    String where = Objects.toString(requireNonNull(serverMessageOf(timeOut)).getWhere(), "");
    return !ROW_ADDRESS.matcher(where).find() && !Sql.text(connection, TABLE_LOCKS).isEmpty();
  }

  /**
   * No time-out runs while the server waits for the rest of a half-sent batch. A delivery locks the
   * stamp before it has an id, and the address may give sessions another name. The department's own
   * may have either name too, which a pooler passes on, but they neither lock the stamp nor are
   * marked.
   */
  @Override
  public void endStalledTransactions(Connection connection, FenceTable stamp) throws SQLException {
    Sql.query(
        connection,
        """
        SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE usename = session_user AND datname = current_database()
          AND application_name IN ('fencepost', NULLIF(current_setting('application_name'), ''))
          AND (pid IN (SELECT pid FROM %s) AND backend_xid IS NOT NULL OR pid IN (
            SELECT pid FROM pg_locks WHERE relation = to_regclass(?) AND mode <> 'AccessShareLock'))
          AND wait_event_type = 'Client' AND state_change < clock_timestamp() - interval '%s s'"""
            .formatted(PostgresSession.MARKED, IDLE_SECONDS),
        List.of(stamp.name()),
        row -> true);
  }

  static @Nullable ServerErrorMessage serverMessageOf(SQLException failure) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof PSQLException own && own.getServerErrorMessage() != null) {
        return own.getServerErrorMessage();
      }
    }
    return null;
  }
}
