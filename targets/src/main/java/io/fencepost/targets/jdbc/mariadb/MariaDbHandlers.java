package io.fencepost.targets.jdbc.mariadb;

import static java.util.stream.Collectors.joining;

import io.fencepost.targets.jdbc.Atomicity;
import io.fencepost.targets.jdbc.mariadb.MariaDbCatalogue.Entry;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Keeps a handler of every error from swallowing one. The session counts a procedure's statements
 * that fail. It does not count those within a trigger or a function, so such code is refused. A
 * database's threads share it, and may race. See journal/applied-means-run.md.
 */
final class MariaDbHandlers {
  /** One that raises the error again, whatever it is, does not count. */
  private static final Pattern SWALLOWING =
      Pattern.compile(
          "(?is)\\b(?:SQLEXCEPTION|WHEN\\s++OTHERS\\s++THEN)\\b"
              + "(?!\\s*+(?:BEGIN\\b(?:(?!\\b(?:END|IF|CASE)\\b).){0,999}?)?\\b(?:RESIGNAL|SIGNAL|RAISE)\\b)");

  /** Only a function may have that word. */
  private static final Pattern RETURNS = Pattern.compile("(?i)\\bRETURN\\b");

  private static final String FAILURES =
      "SHOW SESSION STATUS WHERE Variable_name IN ('Handler_rollback', 'Com_signal', 'Access_denied_errors')";

  private static final String UNSEEN =
      "MariaDB would not tell if a handler in a trigger or function swallowed an error, so no update is run: %s has one that takes any. Let it name its errors or raise them again, or vouch for it in the option trusted_code.";

  private record Watch(String suspects, Sql.Reply<List<String>> before) {}

  private final List<String> trusted;
  private volatile String suspects = "";

  MariaDbHandlers(List<String> trusted) {
    this.trusted = trusted;
  }

  /** Takes the statements and all the programs that a delivery may run. */
  void learn(List<Entry> reached) throws SQLException {
    suspects = swallowersAmong(reached);
    List<Entry> withinStatements =
        reached.stream().filter(it -> it.isTrigger() || RETURNS.matcher(it.text()).find()).toList();
    String unseen =
        swallowersAmong(MariaDbCatalogue.reachedFrom(withinStatements, reached, Entry::mayName));
    if (!unseen.isEmpty()) {
      throw new SQLException(UNSEEN.formatted(unseen));
    }
  }

  /** Before any of the department's code runs. */
  void watch(Connection connection) throws SQLException {
    watchOf(connection);
  }

  void requireNoneSwallowed(Connection connection) throws SQLException {
    Watch watch = watchOf(connection);
    if (!watch.suspects().isEmpty() && !failures(connection).get().equals(watch.before().get())) {
      throw new SQLException(Atomicity.SWALLOWED.formatted(watch.suspects()), "40001");
    }
  }

  private Watch watchOf(Connection connection) throws SQLException {
    String known = suspects;
    return Transactions.of(connection)
        .once(
            this,
            Watch.class,
            () -> new Watch(known, known.isEmpty() ? List::of : failures(connection)));
  }

  private static Sql.Reply<List<String>> failures(Connection connection) {
    return Sql.queryLater(connection, FAILURES, List.of(), row -> row.getString(2));
  }

  private String swallowersAmong(List<Entry> programs) {
    return programs.stream()
        .filter(it -> !trusted.contains(it.title()))
        .filter(it -> !trusted.contains(it.schema() + "." + it.title()))
        .filter(it -> SWALLOWING.matcher(it.text()).find())
        .map(it -> it.title().isEmpty() ? "a statement of the options" : it.title())
        .distinct()
        .collect(joining(", "));
  }
}
