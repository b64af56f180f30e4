package io.fencepost.targets.jdbc.mariadb;

import io.fencepost.targets.jdbc.CachedCheck;
import io.fencepost.targets.jdbc.mariadb.MariaDbCatalogue.Entry;
import io.fencepost.targets.jdbc.session.Session.Isolation;
import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Chooses a delivery's isolation. Under this server's REPEATABLE READ, a department's transaction
 * locks the gaps that it searches, and its first plain read sees every commit so far. In a batch,
 * that read would get the snapshot of an earlier one. Only SERIALIZABLE gives it both. SQL that
 * searches nothing cannot tell the levels apart, and is spared those locks.
 *
 * <p>A database's threads share it, and may race.
 */
final class MariaDbIsolation {
  private static final Pattern SEARCHING_STATEMENT =
      Pattern.compile("(?is)\\bSELECT\\b.*\\bFROM\\b|\\bJOIN\\b|;\\s*+\\S");
  private static final Pattern SEARCHING_PROGRAM =
      Pattern.compile("(?i)^$|\\b(?:FROM|(?<!KEY\\s)UPDATE|EXECUTE)\\b");

  private final List<String> statements;
  private volatile boolean programSearches;
  private volatile long untilNanos = System.nanoTime();

  /** Takes all of a delivery's statements. */
  MariaDbIsolation(List<String> statements) {
    this.statements = statements;
  }

  /** Takes those among them that a department has written. */
  Isolation choose(Connection connection, List<String> departments) throws SQLException {
    Isolation usual = Transactions.of(connection).session().departmentsIsolation();
    if (usual != Isolation.SNAPSHOT) {
      return usual;
    }
    return departments.stream().anyMatch(SEARCHING_STATEMENT.asPredicate())
            || programSearches(connection)
        ? Isolation.SERIALIZABLE
        : Isolation.LATEST;
  }

  private boolean programSearches(Connection connection) throws SQLException {
    if (System.nanoTime() - untilNanos >= 0) {
      List<Entry> own = MariaDbCatalogue.statements(connection, statements);
      programSearches =
          MariaDbCatalogue.reachedFrom(own, MariaDbCatalogue.programs(connection), Entry::mayName)
              .stream()
              .anyMatch(it -> !own.contains(it) && SEARCHING_PROGRAM.matcher(it.text()).find());
      untilNanos = System.nanoTime() + CachedCheck.VALID_NANOS;
    }
    return programSearches;
  }
}
