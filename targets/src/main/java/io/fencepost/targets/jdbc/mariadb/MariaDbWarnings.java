package io.fencepost.targets.jdbc.mariadb;

import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.collect.Range;
import io.fencepost.targets.jdbc.Lean;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Even a strict server only warns of a value that it cuts under IGNORE, in JSON_TABLE, or in a
 * procedure of a lax one. It forgets a warning at the next statement that uses a table. See
 * journal/bugs/WA2-lax-procedure-cuts-a-value.md.
 */
final class MariaDbWarnings {
  /** The server can keep no more of one statement. */
  static final int MOST_KEPT = 65_535;

  /**
   * Any other warning rejects an update. These are about a row that IGNORE skips whole, a column
   * that is given no value, a search without a result, the department's own SIGNAL, old syntax, the
   * binary log, and a partition of history that has outgrown its limit.
   */
  private static final Set<Integer> HARMLESS_CODES =
      Set.of(
          1022, 1062, 1586, 1451, 1452, 1369, 3819, 4025, 1364, 1329, 1642, 1287, 1681, 1592, 4114);

  /** A department's SIGNAL may give any other number. The server warns with none below these. */
  private static final Range<Integer> SERVERS_CODES = Range.closedOpen(1_004, 5_000);

  /** The warnings that a value was cut or replaced. A handler has to name them. */
  private static final List<Integer> ALTERING_CODES =
      List.of(
          1048, 1260, 1263, 1264, 1265, 1292, 1299, 1300, 1301, 1365, 1366, 1367, 1406, 1411, 1441,
          1916, 1917, 1918, 1977);

  private static final Pattern COMPOUND =
      Pattern.compile("(?i)\\s*(BEGIN|DECLARE|IF|CASE|LOOP|REPEAT|WHILE|FOR)\\b");

  /** Even a strict mode only warns of what a query cuts, and a variable can then keep that. */
  private static final Pattern KEEPS_A_RESULT =
      Pattern.compile("(?i)@|\\bFOR\\b|(?<!\\bINSERT\\s)\\bINTO\\b");

  private static final String HANDLERS =
      """
      DECLARE EXIT HANDLER FOR %s RESIGNAL SQLSTATE '22000';
      %%s EXIT HANDLER FOR %s RESIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = %<s;"""
          .formatted(Joiner.on(", ").join(ALTERING_CODES), MariaDb.LOCK_WAIT_TIMEOUT);

  /** It follows each of a department's statements. */
  static final Step REQUIRE_WHOLE_EFFECT =
      Step.of("SHOW WARNINGS").asDepartments().eachRow(MariaDbWarnings::requireHarmless);

  /** It follows a statement that {@link #watched} has wrapped. */
  static final Step TAKE_NOTES_AGAIN = Step.of("SET sql_notes = DEFAULT").asDepartments();

  /** A handler cannot tell a note, as of a rounded decimal, from a warning. */
  static final String WITHOUT_NOTES = " SET sql_notes = 0; ";

  private MariaDbWarnings() {}

  /**
   * Makes a compound statement fail at such a warning. Its own handlers still come first. One that
   * can store no such value is left as it is, since only its conditions can warn.
   *
   * @param modes has the session's sql_mode
   */
  static String watched(String sql, String outline, String modes) {
    if (!COMPOUND.matcher(outline).lookingAt()
        || MariaDbCuts.laxnessOf(sql, modes).isEmpty() && !KEEPS_A_RESULT.matcher(outline).find()) {
      return sql;
    }
    int end = CharMatcher.whitespace().or(CharMatcher.is(';')).trimTrailingFrom(outline).length();
    String opening =
        modes.contains("ORACLE")
            ? HANDLERS.formatted("") + " BEGIN "
            : "BEGIN NOT ATOMIC " + HANDLERS.formatted("DECLARE");
    return opening + WITHOUT_NOTES + sql.substring(0, end) + "; END";
  }

  /** In place of {@link #REQUIRE_WHOLE_EFFECT}. A statement's last answer counts its warnings. */
  static Step expectingNone(Connection connection, Step step) {
    var driver = (org.mariadb.jdbc.Connection) Transactions.of(connection).session().connection();
    return step.then(
        (rows, rowsMet) -> {
          if (driver.getContext().getWarning() > 0) {
            throw Lean.surprise();
          }
        });
  }

  private static void requireHarmless(ResultSet warning) throws SQLException {
    int code = warning.getInt(2);
    if (code == MariaDb.LOCK_WAIT_TIMEOUT) {
      throw new SQLException("A row stayed locked.", "HY000", code);
    }
    if (warning.getString(1).equals("Warning")
        && SERVERS_CODES.contains(code)
        && !HARMLESS_CODES.contains(code)) {
      throw new RejectedValue(warning.getString(3));
    }
    if (warning.getRow() == MOST_KEPT) {
      throw new RejectedValue(
          "The statement gives more warnings than the server keeps, so it may have cut a value.");
    }
  }
}
