package io.fencepost.targets.jdbc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ticker;
import com.google.common.collect.Sets;
import io.fencepost.protocol.JdbcOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * One database's connections, counted as its server counts them. One that was given up or lost
 * lingers until the server at that address says that it has no such work, which a server that was
 * restarted or replaced says at once. No library's pool counts so: see journal/sessions.md.
 *
 * <p>While any lingers, one place is kept for asking the server. If all were given up at once,
 * asking takes one more.
 */
final class ConnectionPool implements AutoCloseable {
  private static final long UNCHECKED_NANOS = MILLISECONDS.toNanos(500);
  private static final long LONGEST_IDLE_NANOS = MINUTES.toNanos(10);

  /** After this long, a connection follows its host's name to wherever that leads by then. */
  private static final long LONGEST_LIFE_NANOS = MINUTES.toNanos(30);

  /** Most work ends soon after its connection, which is worth waiting for. */
  private static final long ENDS_SOON_NANOS = SECONDS.toNanos(Dialect.CONNECT_SECONDS);

  private static final long POLL_NANOS = MILLISECONDS.toNanos(20);

  private record Pooled(Session session, long madeNanos, long usedNanos) {}

  private final Logins logins;
  private final int size;

  /** The latest comes first. */
  private final ArrayDeque<Pooled> idle = new ArrayDeque<>();

  /** By their marks, with when the server was first seen to be at work for each. */
  private final Map<String, Optional<Long>> lingering = new HashMap<>();

  /** Those that are being made count too. */
  private int lent;

  private long trustedSinceNanos = System.nanoTime();
  private boolean closed;

  ConnectionPool(Dialect dialect, JdbcOptions options, int size) {
    logins = new Logins(dialect, options, Ticker.systemTicker());
    this.size = size;
  }

  /** Closing it rolls back what was not committed. */
  Connection borrow() throws SQLException {
    Pooled pooled = take();
    Connection connection = Transactions.on(pooled.session(), state -> takeBack(pooled, state));
    try {
      while (!hasRoom(pooled.session(), connection)) {
        requireHope();
        LockSupport.parkNanos(POLL_NANOS);
      }
      return connection;
    } catch (SQLException | RuntimeException | Error failure) {
      connection.close();
      throw failure;
    }
  }

  /** A session may stay broken after its server is mended, and the others probably are too. */
  void distrust() {
    synchronized (this) {
      trustedSinceNanos = System.nanoTime();
    }
    closeIdle(any -> true);
  }

  String withoutPassword(String message) {
    return logins.withoutPassword(message);
  }

  /** Those that are lent are closed when they come back. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    distrust();
  }

  private Pooled take() throws SQLException {
    Optional<Pooled> found = claim();
    try {
      if (found.isPresent()) {
        if (isAlive(found.get())) {
          return found.get();
        }
        close(found.get());
        distrust();
      }
      long nowNanos = System.nanoTime();
      return new Pooled(logins.next(), nowNanos, nowNanos);
    } catch (SQLException | RuntimeException | Error failure) {
      release();
      throw failure;
    }
  }

  /** A place, with an idle connection if there is one. */
  private synchronized Optional<Pooled> claim() throws SQLException {
    long untilNanos = System.nanoTime() + SECONDS.toNanos(DatabaseCalls.DEADLINE_SECONDS);
    while (!closed && lent >= Math.max(1, places())) {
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
    return Optional.ofNullable(idle.pollFirst());
  }

  private synchronized void release() {
    lent--;
    notifyAll();
  }

  /** For connections that work. */
  private synchronized int places() {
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
      return places() > 0;
    }
  }

  private synchronized void requireHope() throws SQLException {
    long nowNanos = System.nanoTime();
    if (places() <= 0
        && lingering.values().stream()
            .allMatch(seen -> nowNanos - seen.orElse(nowNanos) > ENDS_SOON_NANOS)) {
      throw new SQLException(
          "The server is still at work on %s of this node's calls that were given up, so it gets no more. Its commits may be waiting for a standby or a disk."
              .formatted(lingering.size()));
    }
  }

  private void takeBack(Pooled pooled, Transactions.Return state) {
    long nowNanos = System.nanoTime();
    boolean isKept;
    synchronized (this) {
      if (state == Transactions.Return.LOST) {
        pooled.session().mark().ifPresent(mark -> lingering.put(mark, Optional.empty()));
      }
      isKept =
          state == Transactions.Return.SOUND
              && !closed
              && lent + idle.size() + lingering.size() <= size
              && pooled.madeNanos() - trustedSinceNanos >= 0
              && nowNanos - pooled.madeNanos() < LONGEST_LIFE_NANOS;
      if (isKept) {
        idle.addFirst(new Pooled(pooled.session(), pooled.madeNanos(), nowNanos));
        release();
      }
    }
    if (!isKept) {
      close(pooled);
      release();
    }
    closeIdle(it -> nowNanos - it.usedNanos() > LONGEST_IDLE_NANOS);
  }

  private void closeIdle(Predicate<Pooled> isUnwanted) {
    List<Pooled> unwanted = new ArrayList<>();
    synchronized (this) {
      while (!idle.isEmpty() && isUnwanted.test(idle.getLast())) {
        unwanted.add(idle.removeLast());
      }
    }
    unwanted.forEach(ConnectionPool::close);
  }

  private static boolean isAlive(Pooled pooled) throws SQLException {
    return System.nanoTime() - pooled.usedNanos() < UNCHECKED_NANOS
        || pooled.session().connection().isValid(1);
  }

  private static void close(Pooled pooled) {
    try {
      pooled.session().connection().close();
    } catch (SQLException | RuntimeException broken) {
      pooled.session().cut();
    }
  }
}
