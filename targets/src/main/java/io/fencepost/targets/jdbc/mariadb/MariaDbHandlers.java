package io.fencepost.targets.jdbc.mariadb;

import static java.util.stream.Collectors.joining;

import io.fencepost.targets.jdbc.Atomicity;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.NamedStatement;
import io.fencepost.targets.jdbc.mariadb.MariaDbCatalogue.Entry;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a handler of every error from swallowing one. The session counts a procedure's statements
 * that fail. It does not count those within a trigger or a function, so such code is refused. A
 * database's threads share it, and may race. See journal/applied-means-run.md.
 */
final class MariaDbHandlers {
  private static final Pattern TAKES_ANY =
      Pattern.compile("(?i)\\b(?:SQLEXCEPTION|WHEN\\s++OTHERS\\s++THEN)\\b");

  /** In an outline: the handler's other conditions, and its code up to a signal that must come. */
  private static final Pattern UP_TO_SIGNAL =
      Pattern.compile(
          "(?is)(?:\\s*+,\\s*+(?:SQLSTATE\\b\\s*+(?:VALUE\\s*+)?'++|NOT\\s++FOUND|[\\w$']++))*+\\s*+"
              + "(?:BEGIN\\b(?:(?:(?!\\b(?:END|THEN)\\b).){0,999}?;)??\\s*+)?(?:RESIGNAL|SIGNAL|RAISE)\\b\\s*+");

  /** A signal of that class is only a warning. */
  private static final Pattern MILD_STATE =
      Pattern.compile("(?i)SQLSTATE\\s*+(?:VALUE\\s*+)?['\"]01");

  private static final Pattern MILD_CONDITION =
      Pattern.compile("(?i)\\bCONDITION\\s++FOR\\s++" + MILD_STATE.pattern());

  private static final Pattern NAMES_NO_CONDITION = Pattern.compile("(?i);|$|(?:SET|SQLSTATE)\\b");

  /** Only a function may have that word. */
  private static final Pattern RETURNS = Pattern.compile("(?i)\\bRETURN\\b");

  private static final String FAILURES =
      "SHOW SESSION STATUS WHERE Variable_name IN ('Handler_rollback', 'Com_signal', 'Access_denied_errors')";

  private static final String UNSEEN =
      "MariaDB would not tell if a handler in a trigger or function swallowed an error, so no update is run: %s has one that takes any. Let it name its errors or raise them again, or vouch for it in the option trusted_code.";

  /** It has the suspects that each statement may reach, or nothing if there are none at all. */
  private record Watch(Map<String, List<String>> suspects, Sql.Reply<List<String>> before) {}

  private record Run(Set<String> statements) {}

  private final Dialect dialect;
  private final List<String> trusted;
  private volatile Map<String, List<String>> suspects = Map.of();

  MariaDbHandlers(Dialect dialect, List<String> trusted) {
    this.dialect = dialect;
    this.trusted = trusted;
  }

  /** Gives the department's statements that the transaction has run. The caller may add one. */
  static Set<String> statementsRun(Connection connection) throws SQLException {
    return Transactions.of(connection)
        .once(Run.class, Run.class, () -> new Run(new HashSet<>()))
        .statements();
  }

  /** Takes the statements, and those together with all the programs that a delivery may run. */
  void learn(List<Entry> own, List<Entry> reached) throws SQLException {
    Map<String, List<String>> found = new HashMap<>();
    if (!swallowersAmong(reached).isEmpty()) {
      List<Entry> programs = reached.subList(own.size(), reached.size());
      for (Entry statement : own) {
        found.put(
            statement.text(),
            swallowersAmong(
                MariaDbCatalogue.reachedFrom(List.of(statement), programs, Entry::mayName)));
      }
    }
    suspects = found;
    List<Entry> withinStatements =
        reached.stream().filter(it -> it.isTrigger() || RETURNS.matcher(it.text()).find()).toList();
    List<String> unseen =
        swallowersAmong(MariaDbCatalogue.reachedFrom(withinStatements, reached, Entry::mayName));
    if (!unseen.isEmpty()) {
      throw new SQLException(UNSEEN.formatted(String.join(", ", unseen)));
    }
  }

  /** Before any of the department's code runs. */
  void watch(Connection connection) throws SQLException {
    watchOf(connection);
  }

  void requireNoneSwallowed(Connection connection) throws SQLException {
    Watch watch = watchOf(connection);
    String reached =
        statementsRun(connection).stream()
            .flatMap(sql -> watch.suspects().getOrDefault(sql, List.of()).stream())
            .distinct()
            .collect(joining(", "));
    if (!reached.isEmpty() && !failures(connection).get().equals(watch.before().get())) {
      throw new SQLException(Atomicity.SWALLOWED.formatted(reached), "40001");
    }
  }

  private Watch watchOf(Connection connection) throws SQLException {
    Map<String, List<String>> known = suspects;
    return Transactions.of(connection)
        .once(
            this,
            Watch.class,
            () -> new Watch(known, known.isEmpty() ? List::of : failures(connection)));
  }

  private static Sql.Reply<List<String>> failures(Connection connection) {
    return Sql.queryLater(connection, FAILURES, List.of(), row -> row.getString(2));
  }

  private List<String> swallowersAmong(List<Entry> programs) {
    return programs.stream()
        .filter(it -> !trusted.contains(it.title()))
        .filter(it -> !trusted.contains(it.schema() + "." + it.title()))
        .filter(it -> maySwallow(it.text()))
        .map(it -> it.title().isEmpty() ? "a statement of the options" : it.title())
        .distinct()
        .toList();
  }

  /** It errs towards yes: a handler counts even in a comment, but a signal only in the code. */
  private boolean maySwallow(String code) {
    return TAKES_ANY.matcher(code).results().anyMatch(it -> !raisesAgain(code, it.end()));
  }

  private boolean raisesAgain(String code, int from) {
    String rest = code.substring(from);
    Matcher signal = UP_TO_SIGNAL.matcher(NamedStatement.outline(dialect, rest));
    if (!signal.lookingAt()) {
      return false;
    }
    String raised = rest.substring(signal.end());
    return NAMES_NO_CONDITION.matcher(raised).lookingAt()
        ? !MILD_STATE.matcher(raised).lookingAt()
        : !MILD_CONDITION.matcher(code).find();
  }
}
