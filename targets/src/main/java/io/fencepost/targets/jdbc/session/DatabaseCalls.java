package io.fencepost.targets.jdbc.session;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.LoginTurn;
import io.fencepost.targets.NotStamped;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.FailureKind;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs each call on one of the database's own threads, with a connection and a deadline. Marks and
 * probes have threads of their own, and the other calls leave them a connection, so that no load of
 * this node's makes the database seem silent.
 */
public final class DatabaseCalls implements AutoCloseable {
  public static final int DEADLINE_SECONDS = 10;
  private static final int DEFAULT_CONNECTIONS = 8;
  private static final int MAX_WAITING = 1_024;

  /** With fewer connections, a backlog would have the only one that live updates could use. */
  private static final int LEAST_TO_LEAVE_ONE = 3;

  /** A change, which may hang, and a read. */
  private static final int MARKS_AT_ONCE = 2;

  /** It is run again if its connection is lost, so it must be safe to repeat. */
  public interface Work<T> {
    T run(Connection connection) throws SQLException;
  }

  /** Work throws this to be run again on another connection. The one that it had is closed. */
  public static final class Reconnect extends SQLException {
    private static final long serialVersionUID = 1;
  }

  /** What was read does not count. Like a deadlock, it is a reason to begin again. */
  public static final class Outdated extends SQLException {
    private static final long serialVersionUID = 1;

    public Outdated() {
      super("A table was replaced while it was being read.", "40001");
    }
  }

  private final Dialect dialect;
  private final ConnectionPool connections;
  private final int size;
  private final ThreadPoolExecutor threads;
  private final ThreadPoolExecutor forMarks;
  private final ThreadPoolExecutor forProbes;

  /** The calls of the {@link SecondConnection}, unless these are those. */
  private final Optional<DatabaseCalls> beside;

  public DatabaseCalls(Dialect dialect, Database database) {
    this(dialect, database, new Logins(dialect, database.getJdbc(), Ticker.systemTicker()));
  }

  private DatabaseCalls(Dialect dialect, Database database, Logins logins) {
    this(
        dialect,
        database.getName(),
        logins,
        sizeFor(database.getJdbc()),
        Optional.of(
            new DatabaseCalls(
                dialect, database.getName() + "-second", logins, 1, Optional.empty())));
  }

  private DatabaseCalls(
      Dialect dialect, String name, Logins logins, int size, Optional<DatabaseCalls> beside) {
    this.dialect = dialect;
    this.beside = beside;
    connections = new ConnectionPool(logins, size);
    this.size = size;
    threads = threadsFor(name, size < LEAST_TO_LEAVE_ONE ? size : size - 1);
    forMarks = threadsFor(name + "-marks", MARKS_AT_ONCE);
    forProbes = threadsFor(name + "-probes", 1);
  }

  private static ThreadPoolExecutor threadsFor(String name, int size) {
    ThreadPoolExecutor threads =
        new ThreadPoolExecutor(
            size,
            size,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(MAX_WAITING),
            new ThreadFactoryBuilder()
                .setNameFormat("jdbc-" + name + "-%d")
                .setDaemon(true)
                .build());
    threads.allowCoreThreadTimeOut(true);
    return threads;
  }

  /** Where the second connection is in regular use, it is one of those that are allowed. */
  private static int sizeFor(JdbcOptions options) {
    int allowed = options.getConnections() == 0 ? DEFAULT_CONNECTIONS : options.getConnections();
    boolean isGuarded =
        !options.getStatements().getRead().isBlank() && !options.getStatements().getUnguarded();
    return isGuarded ? Math.max(1, allowed - 1) : allowed;
  }

  public int connections() {
    return size;
  }

  /** Calls from now on get connections that are made from now on. It does not wait. */
  public void retireConnections() {
    connections.retire();
    beside.ifPresent(DatabaseCalls::retireConnections);
  }

  /** A failure has no cause attached, and a message that is safe to log. */
  public <T> CompletableFuture<T> submit(Work<T> work) {
    return submitTo(threads, work);
  }

  public <T> CompletableFuture<T> submitMarks(Work<T> work) {
    return submitTo(forMarks, work);
  }

  public <T> CompletableFuture<T> submitProbe(Work<T> work) {
    return submitTo(forProbes, work);
  }

  private <T> CompletableFuture<T> submitTo(ThreadPoolExecutor lane, Work<T> work) {
    CompletableFuture<T> call =
        new CompletableFuture<T>().orTimeout(DEADLINE_SECONDS, TimeUnit.SECONDS);
    try {
      lane.execute(() -> run(work, call));
    } catch (RejectedExecutionException full) {
      call.completeExceptionally(new SQLException("Too many calls are waiting for the database."));
    }
    return call.exceptionallyCompose(
        failure ->
            CompletableFuture.failedFuture(
                failure instanceof NotStamped ? failure : new SQLException(describe(failure))));
  }

  /** The first line alone, since the others may quote data. */
  public String describe(Throwable failure) {
    if (failure instanceof TimeoutException) {
      return "The database did not answer within " + DEADLINE_SECONDS + " s.";
    }
    if (!(failure instanceof SQLException sql)) {
      return failure.getClass().getName()
          + " at "
          + Arrays.stream(failure.getStackTrace())
              .findFirst()
              .map(String::valueOf)
              .orElse("an unknown place");
    }
    if (failure instanceof BatchUpdateException && failure.getCause() != null) {
      return describe(failure.getCause());
    }
    String line = String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
    line = dialect.withoutData(sql, line);
    return connections.withoutPassword(line.replaceFirst("^\\(conn=\\d+\\) ", ""));
  }

  public LoginTurn loginTurn() {
    return connections.loginTurn();
  }

  /** Does not wait. The calls that are left fail. */
  @Override
  public void close() {
    threads.shutdown();
    forMarks.shutdown();
    forProbes.shutdown();
    inBackground(connections::close);
    beside.ifPresent(DatabaseCalls::close);
  }

  /** For rare work that a frozen server can hold up. */
  public static void inBackground(Runnable work) {
    Thread thread = new Thread(work, "jdbc-closer");
    thread.setDaemon(true);
    thread.start();
  }

  private <T> void run(Work<T> work, CompletableFuture<T> call) {
    boolean mayRetry = true;
    while (!call.isDone()) {
      boolean wasConnected = false;
      T result;
      try (Connection connection = connections.borrow()) {
        if (call.isDone()) {
          return;
        }
        wasConnected = true;
        result = runOn(connection, work, call);
      } catch (Reconnect | Outdated again) {
        continue;
      } catch (SQLException | RuntimeException | Error failure) {
        if (wasConnected) {
          connections.distrust();
          beside.ifPresent(it -> it.connections.distrust());
        }
        if (!(wasConnected && mayRetry && isPassing(failure))) {
          call.completeExceptionally(failure);
        }
        mayRetry = false;
        continue;
      }
      call.complete(result);
    }
  }

  private <T> T runOn(Connection connection, Work<T> work, CompletableFuture<T> call)
      throws SQLException {
    cutIfLate(Transactions.of(connection), call);
    beside.map(SecondConnection::new).ifPresent(Transactions.of(connection)::setSecond);
    try {
      T result = work.run(connection);
      if (Transactions.of(connection).isInSnapshot()) {
        dialect.requireNoneReplaced(connection);
      }
      return result;
    } catch (Reconnect wanted) {
      Transactions.of(connection).spoil();
      throw wanted;
    }
  }

  private boolean isPassing(Throwable failure) {
    return failure instanceof SQLException sql
        && (dialect.troubleOf(sql) == FailureKind.LOST_CONNECTION
            || dialect.troubleOf(sql) == FailureKind.CONFLICT);
  }

  /** A socket's time-out bounds only reads. Nothing else frees a thread that is stuck sending. */
  private static void cutIfLate(Transactions transactions, CompletableFuture<?> call) {
    call.whenComplete(
        (result, failure) -> {
          if (failure instanceof TimeoutException) {
            inBackground(transactions::cut);
          }
        });
  }
}
