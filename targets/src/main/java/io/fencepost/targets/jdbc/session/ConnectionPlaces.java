package io.fencepost.targets.jdbc.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Sets;
import io.fencepost.targets.jdbc.Dialect;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

/**
 * Counts one database's connections as its server counts them. One that was given up or lost
 * lingers until the server at that address says that it has no such work, which a server that was
 * restarted or replaced says at once. Thread-safe.
 *
 * <p>While any lingers, one place is kept for asking the server. If all were given up at once,
 * asking takes one more.
 */
final class ConnectionPlaces {
  /** Most work ends soon after its connection, which is worth waiting for. */
  private static final long ENDS_SOON_NANOS = SECONDS.toNanos(Dialect.CONNECT_SECONDS);

  private static final long POLL_NANOS = MILLISECONDS.toNanos(20);

  private final int size;

  /** By their marks, with when the server was first seen to be at work for each. */
  private final Map<String, Optional<Long>> lingering = new HashMap<>();

  /** Those that are being made count too. */
  private int lent;

  private boolean closed;

  ConnectionPlaces(int size) {
    this.size = size;
  }

  synchronized void claim() throws SQLException {
    long untilNanos = System.nanoTime() + SECONDS.toNanos(DatabaseCalls.DEADLINE_SECONDS);
    while (!closed && lent >= Math.max(1, forWork())) {
      long leftNanos = untilNanos - System.nanoTime();
      if (leftNanos <= 0) {
        throw new SQLException("No connection to the database came free.");
      }
      try {
        NANOSECONDS.timedWait(this, leftNanos);
      } catch (InterruptedException stopped) {
        Thread.currentThread().interrupt();
        throw new SQLException("The wait for a connection was interrupted.", stopped);
      }
    }
    if (closed) {
      throw new SQLException("The connections to this database were closed.");
    }
    lent++;
  }

  synchronized void release() {
    lent--;
    notifyAll();
  }

  /** The connection with that mark is lost, and its server may still be at work for it. */
  synchronized void keepFor(String mark) {
    lingering.put(mark, Optional.empty());
  }

  /** For a connection that is still lent. False if there is no room to keep it. */
  synchronized boolean keepIdleIfRoom(IntSupplier idle, Runnable keep) {
    boolean hasRoom = !closed && lent + idle.getAsInt() + lingering.size() <= size;
    if (hasRoom) {
      keep.run();
    }
    return hasRoom;
  }

  /** Asks the server, on a connection that has claimed a place, until that may be used for work. */
  void awaitRoom(Session session, Connection connection) throws SQLException {
    while (!hasRoom(session, connection)) {
      requireHope();
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  synchronized void close() {
    closed = true;
    notifyAll();
  }

  private synchronized int forWork() {
    return lingering.isEmpty() ? size : size - lingering.size() - 1;
  }

  private boolean hasRoom(Session session, Connection connection) throws SQLException {
    Set<String> marks;
    synchronized (this) {
      if (lingering.isEmpty()) {
        return true;
      }
      marks = Set.copyOf(lingering.keySet());
    }
    Set<String> atWork = session.stillAtWork(connection, marks);
    connection.rollback();
    synchronized (this) {
      lingering.keySet().removeAll(Sets.difference(marks, atWork));
      lingering.replaceAll(
          (mark, seen) ->
              seen.isEmpty() && atWork.contains(mark) ? Optional.of(System.nanoTime()) : seen);
      notifyAll();
      return forWork() > 0;
    }
  }

  private synchronized void requireHope() throws SQLException {
    long nowNanos = System.nanoTime();
    if (forWork() <= 0
        && lingering.values().stream()
            .allMatch(seen -> nowNanos - seen.orElse(nowNanos) > ENDS_SOON_NANOS)) {
      throw new SQLException(
          "The server is still at work on %s of this node's calls that were given up, so it gets no more. Its commits may be waiting for a standby or a disk."
              .formatted(lingering.size()));
    }
  }
}
