package io.fencepost.targets.jdbc;

import static io.fencepost.targets.jdbc.MariaDbCatalogue.reachedFrom;

import io.fencepost.targets.jdbc.MariaDbCatalogue.Entry;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;

/**
 * A write to a table without transactions cannot be taken back, so it must be foreseen. This
 * follows the names in the statements through every routine, trigger and view. Those may reach
 * tables that the account cannot see: the server is asked about a trigger, and a routine or view is
 * refused.
 */
final class MariaDbAtomicity implements Atomicity {
  private static final int INCOMPLETE_ROLLBACK = 1196;

  /** Other statements write only the table that {@link MariaDbEngines} finds. */
  private static final Pattern MAY_WRITE_A_JOIN =
      Pattern.compile("(?i)\\b(?:(?<!KEY\\s)UPDATE|DELETE)\\b");

  private static final Pattern DYNAMIC = Pattern.compile("(?i)\\bEXECUTE\\b");

  private static final List<String> SHOW_A_TABLE = List.of("SELECT", "REFERENCES");
  private static final List<String> SHOW_ALL_PROGRAMS = List.of("SELECT", "TRIGGER", "SHOW VIEW");

  private static final String UNSEEN =
      "%s runs with another account's rights, and may write a table without transactions that this one cannot see, so updates could take effect more than once. Show it the names of all tables, with GRANT REFERENCES ON *.*, or use SQL SECURITY INVOKER.";

  private static final String FRAGILE_TRIGGER =
      "A trigger for %s on %s may write a table without transactions, so updates could take effect more than once. Make every table that it writes InnoDB.";

  private final List<String> statements;
  private final MariaDbIsolation isolation;
  private final CachedCheck bill = new CachedCheck();

  MariaDbAtomicity(List<String> statements) {
    this.statements = statements;
    isolation = new MariaDbIsolation(statements);
  }

  @Override
  public Session.Isolation isolationFor(Connection connection, List<String> departments)
      throws SQLException {
    return isolation.choose(connection, departments);
  }

  @Override
  public void requireBeforeWriting(Connection connection) throws SQLException {
    MariaDb.requireWritable(connection);
    Optional<String> fault = bill.fault(connection, this::search);
    if (fault.isPresent()) {
      throw new SQLException(fault.get());
    }
  }

  @Override
  public boolean hasLeftEffects(Connection connection) {
    try (Statement rollback = connection.createStatement()) {
      // The chain keeps the session, with its warnings and settings, from a pooler.
      rollback.execute("ROLLBACK AND CHAIN NO RELEASE");
      for (SQLWarning it = rollback.getWarnings(); it != null; it = it.getNextWarning()) {
        if (it.getErrorCode() == INCOMPLETE_ROLLBACK) {
          return true;
        }
      }
      return false;
    } catch (SQLException lost) {
      return false;
    }
  }

  private Optional<String> search(Connection connection) throws SQLException {
    List<Entry> tables = MariaDbCatalogue.tablesWithoutTransactions(connection);
    List<Entry> programs = MariaDbCatalogue.programs(connection);
    List<Entry> own = MariaDbCatalogue.statements(connection, statements);
    for (Entry writer : reachedFrom(own, programs, Entry::mayName)) {
      for (Entry table : tables) {
        if (writer.mayName(table)
            && (!own.contains(writer) || MAY_WRITE_A_JOIN.matcher(writer.text()).find())) {
          return Optional.of(refusal(table, "a delivery may write it", ""));
        }
      }
    }
    // What the server says of a trigger covers all that it calls.
    BiPredicate<Entry, Entry> mayRun =
        (from, to) -> !from.isTrigger() && (isOpaque(from) || from.mayName(to));
    for (Entry program : reachedFrom(own, programs, mayRun)) {
      Optional<String> fault = faultOutOfSight(connection, program, tables);
      if (fault.isPresent()) {
        return fault;
      }
    }
    return Optional.empty();
  }

  private static Optional<String> faultOutOfSight(
      Connection connection, Entry program, List<Entry> tables) throws SQLException {
    if (program.isTrigger()) {
      return MariaDbTriggerProbe.isHarmless(connection, program)
          ? Optional.empty()
          : Optional.of(FRAGILE_TRIGGER.formatted(program.event(), program.name()));
    }
    boolean isOpaque = isOpaque(program);
    if (program.hasOthersRights()) {
      List<String> rights = MariaDbCatalogue.globalRights(connection);
      if (Collections.disjoint(rights, SHOW_A_TABLE)) {
        return Optional.of(UNSEEN.formatted(program.name()));
      }
      isOpaque |= !rights.containsAll(SHOW_ALL_PROGRAMS);
    }
    if (!isOpaque || tables.isEmpty()) {
      return Optional.empty();
    }
    String why = "this account cannot tell whether a procedure or view writes it";
    String otherwise =
        program.hasOthersRights()
            ? " If none does, give %s SQL SECURITY INVOKER, and this account no right on that table."
                .formatted(program.name())
            : " If none does, revoke its rights on that table.";
    return Optional.of(refusal(tables.get(0), why, otherwise));
  }

  private static boolean isOpaque(Entry program) {
    return program.text().isEmpty() || DYNAMIC.matcher(program.text()).find();
  }

  private static String refusal(Entry table, String why, String otherwise) {
    return "%1$s has no transactions, and %2$s, so updates could take effect more than once. Run ALTER TABLE %3$s.%1$s ENGINE = InnoDB.%4$s"
        .formatted(table.name(), why, table.schema(), otherwise);
  }
}
