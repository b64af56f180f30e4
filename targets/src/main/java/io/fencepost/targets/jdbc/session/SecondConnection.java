package io.fencepost.targets.jdbc.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Sees what an open transaction cannot: the data without its changes, and whether it waits for a
 * lock. All calls to one database share it, and its work waits for none of theirs. Thread-safe.
 */
public final class SecondConnection {
  /** The asking transaction holds locks, and perhaps a pooler's last session. */
  private static final int PATIENCE_SECONDS = 3;

  private final DatabaseCalls calls;

  SecondConnection(DatabaseCalls calls) {
    this.calls = calls;
  }

  /** Takes a connection that {@link DatabaseCalls} has lent. */
  public static SecondConnection beside(Connection lent) {
    return Transactions.of(lent).second();
  }

  public <T> CompletableFuture<T> submit(DatabaseCalls.Work<T> work) {
    return calls.submit(work);
  }

  /**
   * Any failure is an outage.
   *
   * @param complaint a sentence that says what could not be done
   */
  public <T> T await(DatabaseCalls.Work<T> work, String complaint) throws SQLException {
    try {
      return submit(work).get(PATIENCE_SECONDS, SECONDS);
    } catch (TimeoutException late) {
      throw new SQLException("%s It got no answer in %d s.".formatted(complaint, PATIENCE_SECONDS));
    } catch (ExecutionException failed) {
      throw new SQLException(complaint + " " + calls.describe(Throwables.getRootCause(failed)));
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
      throw new SQLException(complaint, stopped);
    }
  }
}
