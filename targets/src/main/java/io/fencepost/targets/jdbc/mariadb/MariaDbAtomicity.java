package io.fencepost.targets.jdbc.mariadb;

import static io.fencepost.targets.jdbc.mariadb.MariaDbCatalogue.reachedFrom;

import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.Atomicity;
import io.fencepost.targets.jdbc.CachedCheck;
import io.fencepost.targets.jdbc.mariadb.MariaDbCatalogue.Entry;
import io.fencepost.targets.jdbc.session.Session;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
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
  private static final int NO_SUCH_SAVEPOINT = 1305;
  private static final String MARK = "SAVEPOINT fencepost_whole";

  /** Other statements write only the table that {@link MariaDbEngines} finds. */
  private static final Pattern MAY_WRITE_A_JOIN =
      Pattern.compile("(?i)\\b(?:(?<!KEY\\s)UPDATE|DELETE)\\b");

  private static final Pattern DYNAMIC = Pattern.compile("(?i)\\bEXECUTE\\b");

  private static final String UNSEEN =
      "%s runs with another account's rights, and may write a table without transactions that this one cannot see, so updates could take effect more than once. Show it the names of all tables, with GRANT REFERENCES ON *.*, or use SQL SECURITY INVOKER.";

  private static final String FRAGILE_TRIGGER =
      "A trigger for %s on %s may write a table without transactions, so updates could take effect more than once. Make every table that it writes InnoDB.";

  /** Any account may see how many such statements the server has been given. */
  private static final String CHANGES_OF_SCHEMA =
      """
      SHOW GLOBAL STATUS WHERE Variable_name IN ('Com_alter_table', 'Com_create_table',
        'Com_rename_table', 'Com_create_view', 'Com_create_trigger', 'Com_create_procedure',
        'Com_create_function')""";

  private record Update(String entity, long token) {
    Update(Write write) {
      this(write.getEntity(), write.getToken());
    }
  }

  /** Until the next search. If that finds a fault, they count as half done. */
  private final Set<Update> interrupted = ConcurrentHashMap.newKeySet();

  /** Until each is rejected, after which the operator decides. */
  private final Set<Update> halfDone = ConcurrentHashMap.newKeySet();

  private final AtomicReference<List<String>> changesOfSchema = new AtomicReference<>(List.of());
  private volatile long changingUntilNanos = System.nanoTime();
  private volatile boolean versionsByTransaction;
  private final List<String> statements;
  private final List<String> trusted;
  private final MariaDbIsolation isolation;
  private final MariaDbHandlers handlers;
  private final MariaDbSequences sequences;
  private final CachedCheck bill = new CachedCheck();

  MariaDbAtomicity(MariaDb dialect, List<String> statements, List<String> trusted) {
    this.trusted = trusted;
    this.statements = statements;
    isolation = new MariaDbIsolation(statements);
    handlers = new MariaDbHandlers(dialect, trusted);
    sequences = new MariaDbSequences(dialect);
  }

  @Override
  public Session.Isolation isolationFor(Connection connection, List<String> departments)
      throws SQLException {
    return isolation.choose(connection, departments);
  }

  @Override
  public void requireBeforeWriting(Connection connection) throws SQLException {
    Sql.queue(connection, MariaDb.REQUIRE_WRITABLE);
    MariaDbCatalogue.askForSchema(connection);
    List<Update> doubted = List.copyOf(interrupted);
    if (mayBeOutdated(connection) || !doubted.isEmpty()) {
      bill.forget();
    }
    Optional<String> fault = bill.fault(connection, this::search);
    fault.ifPresent(found -> halfDone.addAll(doubted));
    doubted.forEach(interrupted::remove);
    if (fault.isPresent() && halfDone.isEmpty()) {
      throw new SQLException(fault.get());
    }
    sequences.prepare(connection);
    // Those that are half done are to be parked first, which needs their tokens.
    Transactions.of(connection).once(this, String.class, () -> fault.orElse(""));
  }

  @Override
  public void requireRepeatable(Connection connection, List<Write> writes) throws SQLException {
    if (writes.stream().map(Update::new).anyMatch(halfDone::contains)) {
      if (writes.size() == 1) {
        halfDone.remove(new Update(writes.get(0)));
      }
      throw new RejectedValue(HALF_DONE);
    }
    String fault = Transactions.of(connection).once(this, String.class, () -> "");
    if (!fault.isEmpty()) {
      throw new SQLException(fault);
    }
  }

  @Override
  public void markTransaction(Connection connection) throws SQLException {
    Sql.queue(connection, Step.of(MARK));
    handlers.watch(connection);
  }

  @Override
  public void requireNoneSwallowed(Connection connection) throws SQLException {
    handlers.requireNoneSwallowed(connection);
  }

  /** A deadlock rolls the whole transaction back, and a handler can swallow its error. */
  @Override
  public boolean hasEndedUnseen(Connection connection) throws SQLException {
    try {
      Sql.await(connection, List.of(Step.of("RELEASE " + MARK)));
      return false;
    } catch (SQLException failure) {
      if (failure.getErrorCode() != NO_SUCH_SAVEPOINT) {
        throw failure;
      }
      Sql.flush(connection); // It fails again if the error was an earlier statement's.
      return true;
    }
  }

  @Override
  public boolean versionsByTransaction() {
    return versionsByTransaction;
  }

  @Override
  public void interrupted(List<Write> writes) {
    writes.forEach(write -> interrupted.add(new Update(write)));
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

  /** A statement is counted when it begins, so the engines are watched for a while afterwards. */
  private boolean mayBeOutdated(Connection connection) throws SQLException {
    Sql.Reply<List<String>> counts =
        Sql.queryLater(connection, CHANGES_OF_SCHEMA, List.of(), row -> row.getString(2));
    boolean seesFragileTable =
        System.nanoTime() - changingUntilNanos < 0
            && !MariaDbCatalogue.tablesWithoutTransactions(connection).isEmpty();
    List<String> before = changesOfSchema.getAndSet(counts.get());
    boolean hasChanged = !before.isEmpty() && !before.equals(counts.get());
    if (hasChanged) {
      changingUntilNanos = System.nanoTime() + CachedCheck.VALID_NANOS;
    }
    return hasChanged || seesFragileTable;
  }

  /** It fails for code that may cut a value, which leaves no update half done. */
  private Optional<String> search(Connection connection) throws SQLException {
    List<Entry> tables = MariaDbCatalogue.tablesWithoutTransactions(connection);
    versionsByTransaction = MariaDbCatalogue.hasVersioningByTransaction(connection);
    List<Entry> programs = MariaDbCatalogue.programs(connection);
    List<Entry> own = MariaDbCatalogue.statements(connection, statements);
    List<Entry> writers = reachedFrom(own, programs, Entry::mayName);
    for (Entry writer : writers) {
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
    boolean mayNameAny = own.stream().anyMatch(MariaDbAtomicity::isOpaque);
    MariaDbCuts.requireNoneUnseen(
        connection, mayNameAny ? programs : writers.subList(own.size(), writers.size()), trusted);
    handlers.learn(own, writers);
    sequences.learn(connection, own, programs, mayNameAny ? programs : writers);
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
      if (!MariaDbCatalogue.showsAllTables(connection)) {
        return Optional.of(UNSEEN.formatted(program.name()));
      }
      isOpaque |= !MariaDbCatalogue.showsAllPrograms(connection);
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
