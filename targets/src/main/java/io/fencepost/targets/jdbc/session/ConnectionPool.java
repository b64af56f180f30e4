package io.fencepost.targets.jdbc.session;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.LoginTurn;
import io.fencepost.targets.jdbc.Dialect;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.pool2.BasePooledObjectFactory;
import org.apache.commons.pool2.PooledObject;
import org.apache.commons.pool2.impl.DefaultPooledObject;
import org.apache.commons.pool2.impl.GenericObjectPool;
import org.apache.commons.pool2.impl.GenericObjectPoolConfig;

/**
 * One database's connections. Commons Pool keeps, checks and retires them, and {@link
 * ConnectionPlaces} says how many there may be. A pool made for JDBC would retry refused logins and
 * count only open sockets: see journal/sessions.md.
 */
public final class ConnectionPool implements AutoCloseable {
  private static final Duration UNCHECKED = Duration.ofMillis(500);
  private static final int CHECK_MILLIS = 1_000;

  /** A busy connection is checked this often, so that it gives way when a default has changed. */
  private static final Duration LONGEST_UNCHECKED = Duration.ofSeconds(2);

  private static final Duration LONGEST_IDLE = Duration.ofMinutes(10);

  /** After this long, a connection follows its host's name to wherever that leads by then. */
  private static final Duration LONGEST_LIFE = Duration.ofMinutes(30);

  /** Its times are monotonic, which those of the library are not. */
  private static final class Pooled {
    final long madeNanos;
    final Session session;
    volatile long usedNanos = System.nanoTime();
    volatile long checkedNanos = usedNanos;

    Pooled(long madeNanos, Session session) {
      this.madeNanos = madeNanos;
      this.session = session;
    }
  }

  private final class Lifecycle extends BasePooledObjectFactory<Pooled> {
    @Override
    public Pooled create() throws SQLException {
      return new Pooled(System.nanoTime(), logins.next());
    }

    @Override
    public PooledObject<Pooled> wrap(Pooled pooled) {
      return new DefaultPooledObject<>(pooled);
    }

    @Override
    public boolean validateObject(PooledObject<Pooled> held) {
      if (held.getBorrowedCount() > 1 && isRetired(held.getObject())) {
        return false;
      }
      boolean isSound = held.getBorrowedCount() == 1 || isAlive(held.getObject());
      if (!isSound) {
        distrust();
      }
      return isSound;
    }

    @Override
    public void destroyObject(PooledObject<Pooled> held) {
      Session session = held.getObject().session;
      try {
        session.connection().close();
      } catch (SQLException | RuntimeException broken) {
        session.cut();
      }
    }
  }

  private final Logins logins;
  private final ConnectionPlaces places;
  private final GenericObjectPool<Pooled> pool;
  private final AtomicLong trustedSinceNanos = new AtomicLong(System.nanoTime());

  public ConnectionPool(Dialect dialect, JdbcOptions options, int size) {
    this(new Logins(dialect, options, Ticker.systemTicker()), size);
  }

  ConnectionPool(Logins logins, int size) {
    this.logins = logins;
    places = new ConnectionPlaces(size);
    GenericObjectPoolConfig<Pooled> config = new GenericObjectPoolConfig<>();
    config.setMaxTotal(-1);
    config.setMaxIdle(size);
    config.setTestOnBorrow(true);
    config.setMinEvictableIdleDuration(LONGEST_IDLE);
    config.setTimeBetweenEvictionRuns(LONGEST_IDLE.dividedBy(2));
    config.setNumTestsPerEvictionRun(size);
    config.setJmxEnabled(false);
    pool = new GenericObjectPool<>(new Lifecycle(), config);
  }

  /** Closing it rolls back what was not committed. */
  public Connection borrow() throws SQLException {
    Pooled pooled = take();
    Connection connection = Transactions.on(pooled.session, state -> takeBack(pooled, state));
    try {
      places.awaitRoom(pooled.session, connection);
      return connection;
    } catch (SQLException | RuntimeException | Error failure) {
      connection.close();
      throw failure;
    }
  }

  /** A session may stay broken after its server is mended, and the others probably are too. */
  public void distrust() {
    retire();
    pool.clear();
  }

  /** None that is open now is lent again. */
  void retire() {
    trustedSinceNanos.set(System.nanoTime());
  }

  LoginTurn loginTurn() {
    return logins.turn;
  }

  String withoutPassword(String message) {
    return logins.withoutPassword(message);
  }

  /** Those that are lent are closed when they come back. */
  @Override
  public void close() {
    places.close();
    pool.close();
  }

  private Pooled take() throws SQLException {
    places.claim();
    try {
      return pool.borrowObject();
    } catch (Exception | Error failure) {
      places.release();
      Throwables.throwIfInstanceOf(failure, SQLException.class);
      Throwables.throwIfUnchecked(failure);
      throw new SQLException("No connection could be made.", failure);
    }
  }

  private void takeBack(Pooled pooled, Transactions.Return state) {
    if (state == Transactions.Return.LOST) {
      pooled.session.mark().ifPresent(places::keepFor);
    }
    pooled.usedNanos = System.nanoTime();
    boolean isFit =
        state == Transactions.Return.SOUND
            && !isRetired(pooled)
            && pooled.usedNanos - pooled.madeNanos < LONGEST_LIFE.toNanos();
    try {
      if (!isFit || !places.keepIdleIfRoom(pool::getNumIdle, () -> pool.returnObject(pooled))) {
        discard(pooled);
      }
    } finally {
      places.release();
    }
  }

  private boolean isRetired(Pooled pooled) {
    return pooled.madeNanos - trustedSinceNanos.get() < 0;
  }

  private void discard(Pooled pooled) {
    try {
      pool.invalidateObject(pooled);
    } catch (Exception unexpected) {
      pooled.session.cut();
    }
  }

  private static boolean isAlive(Pooled pooled) {
    long now = System.nanoTime();
    if (now - pooled.usedNanos < UNCHECKED.toNanos()
        && now - pooled.checkedNanos < LONGEST_UNCHECKED.toNanos()) {
      return true;
    }
    pooled.checkedNanos = now;
    Connection connection = pooled.session.connection();
    try {
      int usualMillis = connection.getNetworkTimeout();
      connection.setNetworkTimeout(Runnable::run, CHECK_MILLIS);
      boolean isCurrent = pooled.session.isCurrent();
      connection.setNetworkTimeout(Runnable::run, usualMillis);
      return isCurrent;
    } catch (SQLException broken) {
      return false;
    }
  }
}
