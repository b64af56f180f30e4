package io.fencepost.targets.jdbc.delivery;

import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.session.SecondConnection;
import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Times the part of one transaction in which a department's code may run. Fencepost waits far less
 * for a lock than the department does, and such code may swallow that time-out, or raise it as a
 * refusal. The only trace is the time that it took. So an answer counts only if the statements
 * would have waited, and none took as long as a wait. See journal/hidden-time-outs.md.
 *
 * <p>PostgreSQL may report a deadlock sooner. A statement that took that long counts only if a
 * {@link Lookout} has seen that it did not spend the time waiting.
 */
final class WaitWatch {
  /** The transaction would have been committed, but its answers do not count. */
  static final class Doubted extends SQLException {
    private static final long serialVersionUID = 1;

    Doubted() {
      super("A wait for a lock may have run out unseen.");
    }
  }

  /** PostgreSQL reports a deadlock after a second by default, and then needs no lookout. */
  private static final long BELOW_DEADLOCK_NANOS = 990_000_000;

  private final Dialect dialect;
  private final LockWaits shared;
  private final int waitsBefore;
  private final int waits;
  private @Nullable Transactions timed;
  private @Nullable Lookout lookout;
  private long deadlockNanos = Long.MAX_VALUE;

  /** Both numbers are as {@link Dialect#waitForLocks} takes them. */
  WaitWatch(Dialect dialect, LockWaits shared, int waitsBefore, int waits) {
    this.dialect = dialect;
    this.shared = shared;
    this.waitsBefore = waitsBefore;
    this.waits = waits;
  }

  /** A little less than so many waits, since a server's clock is coarse. */
  static long doubtfulNanos(Dialect dialect, int waits) {
    long nanos = waits * (dialect.lockWaitNanos() * 4 / 5);
    return waits == 1 ? Math.min(nanos, BELOW_DEADLOCK_NANOS) : nanos;
  }

  void begin(Connection connection) throws SQLException {
    if (waits != waitsBefore) {
      dialect.waitForLocks(connection, waits);
    }
    timed = Transactions.of(connection);
    timed.timeAnew();
    dialect.askForDeadlockNanos(
        connection,
        nanos -> {
          deadlockNanos = nanos;
          shared.noteDeadlockNanos(nanos);
        });
    long expected = shared.deadlockNanos();
    if (expected < doubtfulNanos(dialect, waits)) {
      String mark = timed.session().mark().orElseThrow();
      lookout =
          Lookout.begin(
              SecondConnection.beside(connection), it -> dialect.isAtWork(it, mark), expected);
    }
  }

  void end() {
    if (lookout != null) {
      lookout.end();
    }
  }

  boolean hasBegun() {
    return timed != null;
  }

  /** Such a transaction waits for nothing. It finds locked rows, and is never committed. */
  boolean isProbe() {
    return waits == 0;
  }

  long longestNanos() {
    return timed == null ? 0 : timed.longestNanos();
  }

  boolean hasDoubt() {
    return hasBegun() && (longestNanos() >= doubtfulNanos(dialect, waits) || mayHideDeadlock());
  }

  private boolean mayHideDeadlock() {
    return longestNanos() >= deadlockNanos
        && (lookout == null || lookout.longestPossibleWait() >= deadlockNanos);
  }

  void requireNoDoubt() throws Doubted {
    if (hasDoubt()) {
      throw new Doubted();
    }
  }
}
