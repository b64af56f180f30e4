package io.fencepost.targets.jdbc.mariadb;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import io.fencepost.protocol.Limits;
import io.fencepost.targets.jdbc.Atomicity;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.FailureKind;
import io.fencepost.targets.jdbc.FenceTable;
import io.fencepost.targets.jdbc.Handover;
import io.fencepost.targets.jdbc.HistoryTable;
import io.fencepost.targets.jdbc.Inspector;
import io.fencepost.targets.jdbc.KeySlots;
import io.fencepost.targets.jdbc.Layout;
import io.fencepost.targets.jdbc.Lean;
import io.fencepost.targets.jdbc.NamedStatement;
import io.fencepost.targets.jdbc.Names;
import io.fencepost.targets.jdbc.StampTable;
import io.fencepost.targets.jdbc.TableSql;
import io.fencepost.targets.jdbc.children.ChildSql;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.DriverSockets;
import io.fencepost.targets.jdbc.session.Session;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.math.BigDecimal;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** MariaDB and MySQL, both through MariaDB's driver. */
public record MariaDb(String url, boolean hostsAreEqual) implements Dialect {
  private static final int AMBIGUOUS_COLUMN = 1052;
  private static final int DUPLICATE_ENTRY = 1062;
  private static final int SYNTAX = 1064;
  public static final int NO_SUCH_TABLE = 1146;
  private static final int TABLE_NEWER_THAN_SNAPSHOT = 1412;
  private static final int ROW_NEWER_THAN_SNAPSHOT = 1020;
  private static final int OUT_OF_SERIAL_NUMBERS = 167;
  static final int LOCK_WAIT_TIMEOUT = 1205;
  private static final int SIGNALLED = 1644;

  private static final int MAX_DECIMAL_DIGITS = 65;
  private static final int MAX_DECIMAL_PLACES = 38;

  /** A table's lock gives the same error as a row's, so the length of the wait tells them apart. */
  static final int TABLE_WAIT_SECONDS = 3;

  /** Halfway from two rows' waits. The server times them by its wall clock, which may be ahead. */
  private static final long LONGEST_ROW_WAIT_NANOS = 2_500_000_000L;

  /** Only MariaDB reads the comment. MySQL always waits a second. */
  static final String NO_WAIT = "1 /*M! - 1 */";

  /**
   * Where a statement begins, and so not the DO of a loop. Before a dot, or before the next word of
   * a CASE, it is the name of a table or a column.
   */
  private static final Pattern DO =
      Pattern.compile(
          "(?i)(?:^|;|\\b(?:ATOMIC|BEGIN|THEN|ELSE|LOOP|REPEAT|DO)\\b)"
              + "\\s*+(?<word>DO)\\b(?!\\s*+(?:\\.\\D|(?:WHEN|ELSE|END)\\b))");

  private static final Pattern MAY_HAVE_DO = Pattern.compile("(?i)\\s*(DO|BEGIN|IF)\\b");

  /** Functions and triggers cannot run dynamic SQL. */
  private static final Pattern MAY_SPLICE = Pattern.compile("(?i)\\s*(CALL|BEGIN|IF)\\b");

  private static final Pattern HOSTS = Pattern.compile("(?s)([^/]*//)([^/?]*)(.*)");

  private static final String READ_ONLY = "SELECT @@read_only";
  private static final Set<String> OFF = Set.of("0", "OFF");

  static final String IS_READ_ONLY =
      "The server is read-only, and may be a replica. Name the primary.";
  static final Step REQUIRE_WRITABLE =
      Step.of(READ_ONLY).eachRow(row -> requireOff(row.getString(1)));

  /** Such a commit may keep its locks. */
  private static final String COMMIT_AWAITS_REPLICA =
      """
      SELECT 1 FROM information_schema.processlist
      WHERE state LIKE 'Waiting for semi-sync ACK%%' AND time >= %s LIMIT 1"""
          .formatted(STANDBY_SECONDS);

  private static final String BROKEN_TRIGGER = " has an error in its body";

  /** Bad data, a broken constraint, a view's check, and what a trigger usually signals. */
  private static final Set<String> REJECTING_CLASSES = Set.of("22", "23", "44", "45");

  /** Errors about the data that have some other class. */
  private static final Set<Integer> REJECTING_CODES =
      Set.of(
          1118, // The row is too large.
          1265, // Data would be cut.
          1267, // The column's character set lacks a character of the key, as do 1270 and 1271.
          1270, 1271, 1364, // A column has no default.
          1366, // A wrong value, in MySQL.
          1411, // A function got a wrong value.
          1526, // No partition takes the value.
          1643, 1644, // A SIGNAL.
          3819); // A check, in MySQL.

  static {
    // The driver would log each error, with whatever data it quotes.
    System.setProperty("mariadb.logging.disable", "true");
  }

  /**
   * In a mode such as {@code sequential}, the driver would replace a lost connection unseen, and so
   * commit an empty transaction in a session without Fencepost's settings. So it gets no mode, and
   * {@link Hosts} chooses a host. Under {@code replication} all but the first are replicas. Among
   * several hosts, none may take longer than the pool allows for it.
   */
  public static MariaDb at(String url) {
    String plain =
        url.replaceFirst("^(jdbc:\\w+:replication://[^,/]*)[^/]*", "$1")
            .replaceFirst("^jdbc:\\w+(:[a-z-]+)?://", "jdbc:mariadb://");
    boolean hasSeveralHosts = plain.matches("jdbc:mariadb://[^/]*,.*");
    return new MariaDb(
        hasSeveralHosts ? plain.replaceAll("(?i)(?<=[?&])connectTimeout=[^&]*&?", "") : plain,
        url.matches("(?is)jdbc:\\w+:load-?balance:.*"));
  }

  @Override
  public List<String> urlsToChooseFrom() {
    Matcher parts = HOSTS.matcher(url);
    if (!parts.matches()) {
      return List.of(url);
    }
    return Stream.of(parts.group(2).split(","))
        .map(host -> parts.group(1) + host + parts.group(3))
        .toList();
  }

  @Override
  public Properties driverProperties() {
    Properties properties = new Properties();
    properties.setProperty("connectTimeout", Integer.toString(CONNECT_SECONDS * 1_000));
    properties.setProperty(
        "socketTimeout", Integer.toString(DatabaseCalls.DEADLINE_SECONDS * 1_000));
    properties.setProperty("useServerPrepStmts", "true");
    // Some releases of the server hand a trigger the wrong values in a bulk statement.
    properties.setProperty("useBulkStmts", "false");
    properties.setProperty("useBulkStmtsForInserts", "false");
    // The driver would add to the server's sql_mode.
    properties.setProperty("jdbcCompliantTruncation", "false");
    properties.setProperty("allowLocalInfile", "false");
    // A server could send the driver, with its password, to a host that is not allowed.
    properties.setProperty("permitRedirect", "false");
    properties.setProperty("socketFactory", DriverSockets.class.getName());
    return properties;
  }

  @Override
  public Session sessionOn(Connection made) throws SQLException {
    return new MariaDbSession(made);
  }

  @Override
  public String quote(String name) {
    return '`' + name + '`';
  }

  @Override
  public FenceTable fenceTable(String name, boolean keepsValues) {
    return new MariaDbFence(
        Names.table(this, name), Names.table(this, name + "_sync"), keepsValues);
  }

  @Override
  public FenceTable tableBeside(String name, String ending) {
    return new MariaDbFence(
        Names.table(this, Names.beside(name, ending)), Names.table(this, name + "_sync"), false);
  }

  /** Rights are granted table by table, and an account from before stamps has them on this one. */
  @Override
  public StampTable.Shape stampTable(String fence) {
    FenceTable table = tableBeside(fence, "_sync");
    String lock = "SELECT 1 FROM %s WHERE slot = %s ".formatted(table.name(), StampTable.DATABASE);
    return new StampTable.Shape(
        table,
        "syncs",
        MariaDbFence.defineSync(table.name()),
        lock + "LOCK IN SHARE MODE",
        lock + "FOR UPDATE");
  }

  @Override
  public KeySlots.Words wordsForKeys() {
    return new KeySlots.Words(
        "ON DUPLICATE KEY UPDATE", "VALUES(%s)", "(UNIX_TIMESTAMP() DIV 3600)");
  }

  @Override
  public Inspector inspector() {
    return new MariaDbInspector(new MariaDbEngines(this));
  }

  @Override
  public Atomicity atomicity(List<String> statements, List<String> trusted) {
    return new MariaDbAtomicity(this, statements, trusted);
  }

  @Override
  public List<Enumeration> enumerationsNamedBy(Connection connection, String sql)
      throws SQLException {
    return MariaDbCatalogue.enumerations(connection, MariaDbCatalogue.statement(connection, sql));
  }

  @Override
  public List<Enumeration> enumerationsUsedBy(Connection connection, String sql)
      throws SQLException {
    return MariaDbCatalogue.enumerationsUsedBy(
        connection, MariaDbCatalogue.statement(connection, sql), NamedStatement.outline(this, sql));
  }

  @Override
  public String quotedText() {
    return "'(?:[^'\\\\]++|\\\\.)*+'|\"(?:[^\"\\\\]++|\\\\.)*+\"|`[^`]*`|#[^\\n]*";
  }

  @Override
  public String fitForParameters(String sql) {
    return MariaDbValueLists.asUnions(this, sql);
  }

  /** Without a space after them, two dashes are two signs. */
  @Override
  public boolean mayRun(String comment) {
    return comment.matches("(?s)(--\\S|/\\*M?!).*");
  }

  @Override
  public void run(Connection connection, String sql, List<JsonNode> run, Step.CountCheck met)
      throws SQLException {
    MariaDbLiterals forms =
        Transactions.of(connection).once(sql, MariaDbLiterals.class, () -> vetted(connection, sql));
    Supplier<List<Boolean>> storedWhole =
        Suppliers.memoize(
            () -> new Destinations(sql, NamedStatement.outline(this, sql)).storedWhole());

    List<@Nullable Object> arguments = new ArrayList<>();
    for (JsonNode value : run) {
      boolean keepsSpelling = isNoPlainDecimal(value) && storedWhole.get().get(arguments.size());
      boolean asNumber = isBeyondLong(value) && !keepsSpelling;
      arguments.add(asNumber ? numberOf(value) : bound(value));
    }
    MariaDbHandlers.statementsRun(connection).add(sql);
    String sent = forms.sqlFor(run);
    Step step =
        Step.of(sent, arguments)
            .asDepartments()
            .counting(met)
            .failingAs(it -> withoutSplicedData(sql, it));
    if (Lean.of(connection).isOn()) {
      Sql.queue(connection, MariaDbWarnings.expectingNone(connection, step));
    } else {
      Sql.queue(connection, step);
      Sql.queue(connection, MariaDbWarnings.REQUIRE_WHOLE_EFFECT);
    }
    if (sent.contains(MariaDbWarnings.WITHOUT_NOTES)) {
      Sql.queue(connection, MariaDbWarnings.TAKE_NOTES_AGAIN);
    }
  }

  @Override
  public boolean countsRowsMet() {
    return !url.matches("(?is).*[?&]useAffectedRows(?!=(?:false|0)(?:&|$)).*");
  }

  /** A department's statement as it is sent. */
  private MariaDbLiterals vetted(Connection connection, String sql) throws SQLException {
    Optional<String> refusal = new MariaDbEngines(this).refusal(connection, sql);
    if (refusal.isPresent()) {
      throw new SQLException(refusal.get());
    }
    String sent = withoutDo(sql);
    String modes =
        Transactions.of(connection)
            .session()
            .handover()
            .statementFor(Handover.Settings.DEPARTMENTS);
    String watched = MariaDbWarnings.watched(sent, NamedStatement.outline(this, sent), modes);
    return new MariaDbLiterals(watched, NamedStatement.outline(this, watched));
  }

  @Override
  public TableSql rows(
      Connection connection, Layout layout, String keyPrefix, Sql.Reply<ResultSetMetaData> columns)
      throws SQLException {
    return new MariaDbRows(connection, layout, keyPrefix, columns);
  }

  @Override
  public ChildSql childRows(
      Connection connection, Layout layout, Sql.Reply<ResultSetMetaData> columns)
      throws SQLException {
    return new MariaDbChildRows(new MariaDbRows(connection, layout, "", columns), layout);
  }

  @Override
  public String defineDeleted(Layout layout) {
    return """
        CREATE TABLE IF NOT EXISTS %1$s (PRIMARY KEY (%2$s)) ENGINE = InnoDB
        SELECT %2$s FROM %3$s WHERE 1 = 0"""
        .formatted(layout.deleted(), layout.key(), layout.table());
  }

  @Override
  public String defineHistory() {
    return """
        CREATE TABLE IF NOT EXISTS %s (entity VARBINARY(%s), token BIGINT, time DATETIME(6),
        caller TEXT, actor TEXT, parts LONGTEXT NOT NULL, events LONGTEXT NOT NULL, PRIMARY KEY (entity, token))
        ENGINE = InnoDB CHARACTER SET utf8mb4 COLLATE utf8mb4_bin"""
        .formatted(HistoryTable.NAME, Limits.MAX_KEY_BYTES);
  }

  @Override
  public String utcTextOf(String column) {
    return "DATE_FORMAT(" + column + ", '%Y-%m-%dT%H:%i:%s.%fZ')";
  }

  @Override
  public List<String> alignDeleted(Connection connection, Layout layout) throws SQLException {
    return MariaDbRows.alignDeleted(connection, layout);
  }

  @Override
  public void createTables(
      Connection connection, List<String> definition, DatabaseCalls.Work<Boolean> isWanted)
      throws SQLException {
    requireWritable(connection);
    for (String statement : definition) {
      if (isWanted.run(connection)) {
        Sql.run(connection, statement);
      }
    }
    connection.commit();
  }

  @Override
  public boolean lacksRight(SQLException failure) {
    return failure.getErrorCode() == MariaDbFence.NO_RIGHT;
  }

  @Override
  public FailureKind troubleOf(SQLException failure) {
    return kindOf(failure);
  }

  static FailureKind kindOf(SQLException failure) {
    SQLException first = firstOf(failure);
    String stateClass = Ascii.truncate(Objects.toString(first.getSQLState(), ""), 2, "");
    int code = first.getErrorCode();
    if (stateClass.equals("08")) {
      return FailureKind.LOST_CONNECTION;
    }
    if (stateClass.equals("40")) {
      return FailureKind.CONFLICT;
    }
    return switch (code) {
      case DUPLICATE_ENTRY -> FailureKind.DUPLICATE;
      case LOCK_WAIT_TIMEOUT -> FailureKind.LOCK_TIMEOUT;
      case NO_SUCH_TABLE -> FailureKind.MISSING_TABLE;
      case TABLE_NEWER_THAN_SNAPSHOT, ROW_NEWER_THAN_SNAPSHOT -> FailureKind.CONFLICT;
      case AMBIGUOUS_COLUMN, OUT_OF_SERIAL_NUMBERS -> FailureKind.OUTAGE;
      default ->
          REJECTING_CLASSES.contains(stateClass) || REJECTING_CODES.contains(code)
              ? FailureKind.REJECTION
              : FailureKind.OUTAGE;
    };
  }

  @Override
  public String wordsOf(SQLException rejection) {
    return String.valueOf(firstOf(rejection).getMessage()).replaceFirst("^\\(conn=\\d+\\) ", "");
  }

  /** The catch-all state has errors that quote a value. */
  @Override
  public String withoutData(SQLException failure, String line) {
    if (failure.getErrorCode() == SIGNALLED) {
      return Dialect.raisedByDepartment(failure);
    }
    if (failure.getErrorCode() == SYNTAX && line.contains(BROKEN_TRIGGER)) {
      // It keeps a trigger as broken if a statement was killed while loading it.
      return line.replaceFirst(BROKEN_TRIGGER + ".*", "")
          + " could not be loaded. If it worked before, have an administrator run FLUSH TABLES.";
    }
    return "HY000".equals(failure.getSQLState()) ? line.replaceFirst("'(.*'|.*)", "'...'") : line;
  }

  @Override
  public Session.Isolation againstLostUpdates() {
    return Session.Isolation.SERIALIZABLE;
  }

  @Override
  public void beginSnapshot(Connection connection) throws SQLException {
    Transactions.of(connection).beginSnapshot();
    requireWritable(connection);
  }

  /** The server itself refuses a table that was rebuilt, but not one that was only renamed. */
  @Override
  public void holdTablesOf(Connection connection, List<Step> queries) throws SQLException {
    try {
      Sql.await(connection, queries);
    } catch (SQLException failure) {
      // Any other leaves the transaction as it is, and the read itself will meet it if it matters.
      if (List.of(FailureKind.LOST_CONNECTION, FailureKind.LOCK_TIMEOUT, FailureKind.CONFLICT)
          .contains(troubleOf(failure))) {
        throw failure;
      }
    }
  }

  /** The server takes this only at a transaction's start. The settings and isolation stay. */
  @Override
  public void forbidWrites(Connection connection) throws SQLException {
    Sql.run(connection, "START TRANSACTION READ ONLY");
  }

  @Override
  public long lockWaitNanos() {
    return LOCK_WAIT_SECONDS * 1_000_000_000L;
  }

  /** It goes alone, since a pipeline ends with the waits that it began with. */
  @Override
  public void waitForLocks(Connection connection, int waits) throws SQLException {
    Sql.flush(connection);
    Sql.run(
        connection,
        "SET innodb_lock_wait_timeout = %s, lock_wait_timeout = %d"
            .formatted(
                waits == 0 ? NO_WAIT : waits * LOCK_WAIT_SECONDS,
                Math.max(1, waits) * TABLE_WAIT_SECONDS));
  }

  @Override
  public boolean isTableLocked(Connection connection, SQLException timeOut, long nanos)
      throws SQLException {
    if (!Sql.ask(connection, COMMIT_AWAITS_REPLICA).isEmpty()) {
      throw Dialect.awaitsStandby();
    }
    return nanos > LONGEST_ROW_WAIT_NANOS;
  }

  /** The session's time-outs cover every wait for a node. */
  @Override
  public void endStalledTransactions(Connection connection, FenceTable stamp) {}

  @Override
  public void requirePrimary(Connection connection) throws SQLException {
    requireWritable(connection);
  }

  /** The server itself would let an account with every right write to a replica. */
  static void requireWritable(Connection connection) throws SQLException {
    requireOff(Sql.ask(connection, READ_ONLY));
  }

  static boolean isReadOnly(Connection connection) throws SQLException {
    return !OFF.contains(Sql.ask(connection, READ_ONLY));
  }

  private static void requireOff(String readOnly) throws SQLException {
    if (!OFF.contains(readOnly)) {
      throw new SQLException(IS_READ_ONLY);
    }
  }

  /** A fraction goes as text, and so keeps its digits. */
  public static @Nullable Object bound(JsonNode value) {
    if (value.isBoolean() || value.isIntegralNumber() && value.canConvertToLong()) {
      return value.asLong();
    }
    return Fields.text(value);
  }

  static boolean isBeyondLong(JsonNode value) {
    return value.isNumber() && !(value.isIntegralNumber() && value.canConvertToLong());
  }

  static boolean fitsDecimal(BigDecimal number) {
    long whole = Math.max(1, (long) number.precision() - number.scale());
    return number.scale() <= MAX_DECIMAL_PLACES
        && whole + Math.max(0, number.scale()) <= MAX_DECIMAL_DIGITS;
  }

  /** Such as 1e3 and -0, which a column of text would get in another spelling. */
  static boolean isNoPlainDecimal(JsonNode value) {
    return isBeyondLong(value)
        && !(fitsDecimal(value.decimalValue())
            && value.decimalValue().toPlainString().equals(value.asText()));
  }

  /** A statement would compare two texts letter by letter, and compute with them inexactly. */
  private static Number numberOf(JsonNode value) throws RejectedValue {
    BigDecimal given = value.decimalValue();
    BigDecimal exact = new BigDecimal(given.unscaledValue(), given.scale());
    if (fitsDecimal(exact)) {
      return exact;
    }
    double near = exact.doubleValue();
    if (Double.isFinite(near) && BigDecimal.valueOf(near).compareTo(exact) == 0) {
      return near;
    }
    throw new RejectedValue(
        "Neither a DECIMAL nor a DOUBLE can hold one of its numbers. Round it, or save it as a string.");
  }

  /** A procedure may splice data into SQL of its own, which the server's complaint then quotes. */
  private SQLException withoutSplicedData(String sql, SQLException failure) {
    SQLException first = firstOf(failure);
    String words = String.valueOf(first.getMessage());
    boolean mayQuoteData =
        Set.of(FailureKind.OUTAGE, FailureKind.MISSING_TABLE).contains(troubleOf(failure))
            && MAY_SPLICE.matcher(NamedStatement.outline(this, sql)).lookingAt()
            && !words.contains(BROKEN_TRIGGER);
    if (!mayQuoteData) {
      return failure;
    }
    String shown =
        Objects.toString(first.getSQLState()).startsWith("42")
            ? Dialect.raisedByDepartment(first)
            : Dialect.withoutQuotes(words);
    return new SQLException(
        "%s (error %d)".formatted(shown, first.getErrorCode()),
        first.getSQLState(),
        first.getErrorCode());
  }

  /** DO is a SELECT that returns nothing, and that turns a function's error into a warning. */
  private String withoutDo(String sql) {
    String outline = NamedStatement.outline(this, sql);
    if (!MAY_HAVE_DO.matcher(outline).lookingAt()) {
      return sql;
    }
    StringBuilder changed = new StringBuilder();
    int from = 0;
    for (Matcher found = DO.matcher(outline); found.find(); ) {
      changed.append(sql, from, found.start("word")).append("SELECT");
      from = found.end("word");
    }
    return changed.append(sql, from, sql.length()).toString();
  }

  private static SQLException firstOf(SQLException failure) {
    return failure instanceof BatchUpdateException
            && failure.getCause() instanceof SQLException cause
        ? firstOf(cause)
        : failure;
  }
}
