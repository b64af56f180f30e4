package io.fencepost.targets.jdbc.mariadb;

import static io.fencepost.targets.jdbc.mariadb.MariaDbCatalogue.reachedFrom;

import io.fencepost.targets.jdbc.NamedStatement;
import io.fencepost.targets.jdbc.mariadb.MariaDbCatalogue.Entry;
import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Keeps clear of a defect of the server. A statement that is prepared, or run again in a procedure,
 * may reach the sequence of a column's default through another session, and so take that session's
 * number or crash the server. One that comes as text is safe, with all its triggers. See
 * journal/bugs/QB6-default-gets-another-patients-number.md.
 */
final class MariaDbSequences {
  private static final Pattern RUNS_AGAIN =
      Pattern.compile("(?i)\\b(?:CALL|END\\s+(?:LOOP|WHILE|REPEAT|FOR))\\b");
  private static final Pattern MAY_USE_DEFAULTS =
      Pattern.compile("(?i)\\b(?:INSERT|REPLACE|SET\\b[^;]*=\\s*DEFAULT)\\b");

  private static final String REFUSAL =
      "A procedure or loop may insert into %1$s, where the default of %2$s uses a sequence. MariaDB can then take another session's number, or crash, so no update is run. Drop that default, and set %2$s in a BEFORE INSERT trigger on %1$s.";

  private final MariaDb dialect;
  private volatile boolean mayMeetOne;

  MariaDbSequences(MariaDb dialect) {
    this.dialect = dialect;
  }

  /**
   * Fails if a procedure may meet such a default, since the server keeps its statements prepared.
   *
   * @param reached all that a delivery may run
   */
  void learn(Connection connection, List<Entry> own, List<Entry> programs, List<Entry> reached)
      throws SQLException {
    List<Entry> tables = MariaDbCatalogue.tablesWithSequences(connection);
    List<Entry> calls =
        own.stream()
            .filter(it -> RUNS_AGAIN.matcher(NamedStatement.outline(dialect, it.text())).find())
            .toList();
    for (Entry program : reachedFrom(calls, programs, Entry::mayName)) {
      for (Entry table : tables) {
        if (program.mayName(table) && MAY_USE_DEFAULTS.matcher(program.text()).find()) {
          throw new SQLException(REFUSAL.formatted(table.name(), table.text()));
        }
      }
    }
    mayMeetOne =
        !tables.isEmpty()
            || (reached.stream().anyMatch(Entry::hasOthersRights)
                && !MariaDbCatalogue.showsAllTables(connection));
  }

  /** Before a transaction writes. */
  void prepare(Connection connection) {
    ((MariaDbSession) Transactions.of(connection).session()).writeAsText(mayMeetOne);
  }
}
