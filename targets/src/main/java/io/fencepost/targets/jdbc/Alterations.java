package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Write;
import io.fencepost.targets.NotStamped;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Lets Fencepost's own tables follow a change to the department's. If that fails, as for want of a
 * right, only what needs it is to fail, and {@link Checkup} names the statements.
 */
public final class Alterations {
  public static final String AWAITED =
      "Its key does not fit the table of deleted keys, which has yet to follow the key column. See `fencepost database check`.";

  /** One that fails may have held its table for long, or kept a batch waiting for it. */
  private static final long REST_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** That is an outage, and no reason to rest once it is over. */
  private static final String READ_ONLY = "25006";

  private final Dialect dialect;
  private final WriteStrategy strategy;
  private final StampTable stamps;
  private volatile long restsUntilNanos = System.nanoTime();

  Alterations(Dialect dialect, WriteStrategy strategy, StampTable stamps) {
    this.dialect = dialect;
    this.strategy = strategy;
    this.stamps = stamps;
  }

  /**
   * Whether it is a deletion with a value that did not fit, while a table has yet to be altered.
   */
  public static boolean mayMend(
      Connection connection, WriteStrategy strategy, Write write, SQLException refusal)
      throws SQLException {
    if (!write.getValue().isEmpty()
        || write.getKind() == Write.Kind.TOKEN_ONLY
        || strategy.mayAwaitAlterations()
        || !String.valueOf(refusal.getSQLState()).startsWith("22")) {
      return false;
    }
    boolean isBehind = !strategy.alterations(connection).isEmpty();
    connection.rollback();
    return isBehind;
  }

  /** Outside a transaction. It begins none that lasts. */
  void make(Connection connection) throws SQLException {
    make(connection, () -> true);
  }

  /** It asks only if there is something to make. */
  void make(Connection connection, BooleanSupplier mayMake) throws SQLException {
    if (!isResting() && !needed(connection).isEmpty() && mayMake.getAsBoolean()) {
      makeInTurn(connection);
    }
  }

  /** One at a time, or each of a node's shards would wait out the table's lock after the other. */
  private synchronized void makeInTurn(Connection connection) throws SQLException {
    if (isResting()) {
      return;
    }
    // MariaDB would let an account with every right alter a replica.
    dialect.requirePrimary(connection);
    try {
      List<String> statements = strategy.alterations(connection);
      if (!statements.isEmpty()) {
        stamps.requireOwn(connection);
        dialect.createTables(connection, statements);
      }
    } catch (NotStamped mayBeAnothers) {
      // The call that follows finds out whose they are.
    } catch (SQLException failure) {
      restAfter(failure);
    }
    connection.rollback();
  }

  private List<String> needed(Connection connection) throws SQLException {
    List<String> statements = List.of();
    try {
      statements = strategy.alterations(connection);
    } catch (SQLException failure) {
      restAfter(failure);
    }
    connection.rollback();
    return statements;
  }

  private void restAfter(SQLException failure) throws SQLException {
    if (READ_ONLY.equals(failure.getSQLState())) {
      throw failure;
    }
    restsUntilNanos = System.nanoTime() + REST_NANOS;
    if (dialect.troubleOf(failure) == FailureKind.LOST_CONNECTION) {
      throw failure;
    }
  }

  private boolean isResting() {
    return System.nanoTime() - restsUntilNanos < 0;
  }
}
