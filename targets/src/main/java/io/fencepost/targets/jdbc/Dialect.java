package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.targets.jdbc.children.ChildSql;
import io.fencepost.targets.jdbc.mariadb.Enumeration;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.Session;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.function.LongConsumer;

/** All that differs between one kind of server and another. */
public interface Dialect {
  /** How long a transaction may wait for its node before the server ends it. */
  int IDLE_SECONDS = 2;

  /**
   * A whole batch waits this long for one locked row. MariaDB can wait no less, unless not at all.
   */
  int LOCK_WAIT_SECONDS = 1;

  /** A commit that has waited this long for a standby shows an outage. */
  int STANDBY_SECONDS = 5;

  int CONNECT_SECONDS = 2;

  /** The URL as the driver wants it. */
  String url();

  /** One for each host, if {@link Hosts} must choose among them in the driver's place. */
  default List<String> urlsToChooseFrom() {
    return List.of(url());
  }

  /** Whether the URL asks for writes to any of its hosts, even while all of them answer. */
  default boolean hostsAreEqual() {
    return false;
  }

  Properties driverProperties();

  /** Takes a connection that this thread has just made, with {@link #driverProperties}. */
  Session sessionOn(Connection made) throws SQLException;

  /** Takes a name that {@link Names} has passed. */
  String quote(String name);

  FenceTable fenceTable(String name, boolean keepsValues);

  /** One more table of tokens, whose name is the fence's with that ending. */
  FenceTable tableBeside(String name, String ending);

  StampTable.Shape stampTable(String fence);

  /** Whether a step's parameter may be a {@code long[]}. */
  default boolean takesArrays() {
    return false;
  }

  default KeySlots.Words wordsForKeys() {
    return new KeySlots.Words(
        "ON CONFLICT (slot) DO UPDATE SET",
        "excluded.%s",
        "(extract(epoch FROM now())::bigint / 3600)");
  }

  Inspector inspector();

  /** Takes {@link WriteStrategy#writing}, and the names of the code that is vouched for. */
  Atomicity atomicity(List<String> statements, List<String> trusted);

  /** Those of the tables and routines that the statement names, if they take positions. */
  default List<Enumeration> enumerationsNamedBy(Connection connection, String sql)
      throws SQLException {
    return List.of();
  }

  /** The same for those that it may give a value to, but cheap enough for every transaction. */
  default List<Enumeration> enumerationsUsedBy(Connection connection, String sql)
      throws SQLException {
    return List.of();
  }

  /** A regular expression for the strings and quoted names, in which a colon is no parameter. */
  String quotedText();

  /** A department's statement, in a form in which the server takes its parameters whole. */
  default String fitForParameters(String sql) {
    return sql;
  }

  /** Whether the server may run some of what {@link NamedStatement} takes for this comment. */
  default boolean mayRun(String comment) {
    return false;
  }

  /** The indexes of the parameters for which the server would refuse a fraction by a mere guess. */
  default List<Integer> takenForIntegers(Connection connection, String sql) throws SQLException {
    return List.of();
  }

  /**
   * Queues a department's statement.
   *
   * @param met is told how many rows it has found to write, if the server says so
   */
  void run(Connection connection, String sql, List<JsonNode> arguments, Step.CountCheck met)
      throws SQLException;

  /** The statement that makes the {@link HistoryTable}, if it is missing. */
  String defineHistory();

  /** An expression that spells that column of the {@link HistoryTable} as RFC 3339 does. */
  String utcTextOf(String column);

  /** What tells the server that a time's text is in UTC, or "" if no text can. */
  default String utcSuffix() {
    return "";
  }

  /** For a department's statement, which decides the parameter's type. */
  default void bindText(PreparedStatement statement, int index, String text) throws SQLException {
    statement.setString(index, text);
  }

  /** The same as a parameter of a {@link Step}. */
  default Object textParameter(String text) throws SQLException {
    return text;
  }

  /** Right after {@link #beginSnapshot}. */
  void forbidWrites(Connection connection) throws SQLException;

  /** After a savepoint, if the server can do that in the middle of a transaction. */
  default void forbidWritesUntilRollback(Connection connection) throws SQLException {}

  /** Takes a description of the key column and then the mapped ones. Fails on a refused type. */
  TableSql rows(
      Connection connection, Layout layout, String keyPrefix, Sql.Reply<ResultSetMetaData> columns)
      throws SQLException;

  /** The same for a layout {@linkplain Layout#ofChildren of children}. */
  ChildSql childRows(Connection connection, Layout layout, Sql.Reply<ResultSetMetaData> columns)
      throws SQLException;

  /** The statement that makes {@link Layout#deleted}, if it is missing. */
  String defineDeleted(Layout layout);

  /** The statements that make its column a copy of the key column again. None, if it is one. */
  List<String> alignDeleted(Connection connection, Layout layout) throws SQLException;

  /** Runs the statements and commits, although other nodes may be doing the same. */
  default void createTables(Connection connection, List<String> definition) throws SQLException {
    createTables(connection, definition, unused -> true);
  }

  /** Makes none unless they are still wanted at the last moment that the server allows. */
  void createTables(
      Connection connection, List<String> definition, DatabaseCalls.Work<Boolean> isWanted)
      throws SQLException;

  /** Before a write, where a replica would not always refuse it. */
  default void requirePrimary(Connection connection) throws SQLException {}

  FailureKind troubleOf(SQLException failure);

  boolean lacksRight(SQLException failure);

  /** All that the server said of a rejection, which may quote data. */
  String wordsOf(SQLException rejection);

  /** The first line of what was said of any other failure, without what may be data. */
  String withoutData(SQLException failure, String line);

  static String raisedByDepartment(SQLException failure) {
    return "A trigger or procedure raised SQLSTATE %s. Its words are not shown, since they may quote data."
        .formatted(failure.getSQLState());
  }

  static SQLException awaitsStandby() {
    return new SQLException("The server's commits are waiting for its synchronous standby.");
  }

  /** From the first quote on, since what is quoted may have quotes in it, or be cut short. */
  static String withoutQuotes(String words) {
    return words.replaceFirst("(?s)['\"`«»“„].*", "...");
  }

  /** Rolls back, and begins a transaction whose reads all see one moment of the primary. */
  void beginSnapshot(Connection connection) throws SQLException;

  /**
   * The isolation under which a transaction cannot overwrite a change that its plain reads have
   * missed. Either they lock their rows, or the write fails as in a deadlock.
   */
  Session.Isolation againstLostUpdates();

  /**
   * Right after {@link #beginSnapshot}. Where a snapshot is taken only by the first read of a row,
   * this keeps the queries' tables from being replaced after that moment. Their answers do not
   * count.
   */
  default void holdTablesOf(Connection connection, List<Step> queries) throws SQLException {}

  /**
   * Where a snapshot is taken sooner, this fails as {@link DatabaseCalls.Outdated} if a table that
   * was read is newer. It must come before any rollback of those reads.
   */
  default void requireNoneReplaced(Connection connection) throws SQLException {}

  /**
   * After a savepoint and some reads: whether a policy may have hidden rows from them. If so, any
   * read that a policy applies to fails from now on, until the rollback.
   */
  default boolean refusePoliciesIfInDoubt(Connection connection) throws SQLException {
    return false;
  }

  /** How long a transaction waits for a locked row, unless it is told otherwise. */
  long lockWaitNanos();

  /**
   * Queues the question how long this transaction must wait for a lock to be told of a deadlock.
   * There is no answer where a hidden deadlock leaves another trace than its time.
   */
  default void askForDeadlockNanos(Connection connection, LongConsumer answer) {}

  /** Whether the transaction of the session with that mark is open, and waits for no lock. */
  default boolean isAtWork(Connection another, String mark) throws SQLException {
    return false;
  }

  /** A query whose answer changes with every commit on the server, if there is one. */
  default Optional<String> queryOfCommits() {
    return Optional.empty();
  }

  /** From now on, this transaction waits that many times as long. With 0 it does not wait. */
  void waitForLocks(Connection connection, int waits) throws SQLException;

  /**
   * After a lock's time-out: whether that was a whole table's, and so an outage. It fails if
   * commits are keeping their locks while they wait for a standby.
   *
   * @param nanos how long the transaction had lasted
   */
  boolean isTableLocked(Connection connection, SQLException timeOut, long nanos)
      throws SQLException;

  /**
   * Ends the transactions of frozen nodes, where the server's own time-outs might not.
   *
   * @param stamp the table that every delivery locks
   */
  void endStalledTransactions(Connection connection, FenceTable stamp) throws SQLException;
}
