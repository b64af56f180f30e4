package io.fencepost.targets.jdbc;

import com.google.common.base.Ticker;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.JdbcAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * One database's pool. It exists only while the database can be reached: a pool left to itself
 * backs off for seconds, and keeps the password that it began with.
 */
final class ConnectionPool implements AutoCloseable {
  private final Dialect dialect;
  private final JdbcOptions options;
  private final int size;
  private final Hosts choice;
  private @Nullable HikariDataSource pool;
  private volatile String password = "";
  private boolean closed;

  ConnectionPool(Dialect dialect, JdbcOptions options, int size) {
    this.dialect = dialect;
    this.options = options;
    this.size = size;
    choice = new Hosts(dialect, Ticker.systemTicker());
  }

  /** Closing it rolls back what was not committed. */
  Connection borrow() throws SQLException {
    HikariDataSource from = pool();
    try {
      return from.getConnection();
    } catch (SQLException unreachable) {
      discard(from);
      throw unreachable.getCause() instanceof SQLException cause ? cause : unreachable;
    }
  }

  /** A session may stay broken after its server is mended, and the others probably are too. */
  synchronized void distrust() {
    if (pool != null) {
      pool.getHikariPoolMXBean().softEvictConnections();
    }
  }

  /** The pool does not take it back. */
  synchronized void evict(Connection borrowed) {
    if (pool != null) {
      pool.evictConnection(borrowed);
    }
  }

  String withoutPassword(String message) {
    String plain = message.replaceAll("(?i)(password=)[^&;\\s]*", "$1***");
    String secret = password;
    return secret.isEmpty() ? plain : plain.replace(secret, "***");
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (pool != null) {
      pool.close();
    }
  }

  private synchronized HikariDataSource pool() throws SQLException {
    if (closed) {
      throw new SQLException("The connections to this database were closed.");
    }
    if (pool == null) {
      Properties properties = properties();
      if (choice.areSeveral()) {
        choice.connect(properties).close();
      } else {
        DriverManager.getConnection(dialect.url(), properties).close();
      }
      pool = new HikariDataSource(config(properties));
    }
    return pool;
  }

  private synchronized void discard(HikariDataSource failed) {
    if (pool == failed) {
      pool = null;
      // Closing waits for a connection that is being made.
      DatabaseCalls.inBackground(failed::close);
    }
  }

  private HikariConfig config(Properties properties) {
    HikariConfig config = new HikariConfig();
    if (choice.areSeveral()) {
      config.setDataSource(choice.source(properties));
    } else {
      config.setJdbcUrl(dialect.url());
      config.setDataSourceProperties(properties);
    }
    config.setMaximumPoolSize(size);
    config.setMinimumIdle(0);
    config.setInitializationFailTimeout(-1);
    // A new connection may wait for each silent host in turn.
    int hosts = JdbcAddress.parse(dialect.url()).hostsWithPorts().size();
    config.setConnectionTimeout(hosts * Dialect.CONNECT_SECONDS * 1_000L);
    config.setValidationTimeout(1_000);
    config.setAutoCommit(false);
    // A lock must return the latest token, and must not cover the gaps between rows.
    config.setTransactionIsolation("TRANSACTION_READ_COMMITTED");
    config.setConnectionInitSql(dialect.sessionSettings());
    config.setIsolateInternalQueries(true);
    return config;
  }

  private Properties properties() throws SQLException {
    Properties properties = dialect.driverProperties();
    if (!options.getUser().isEmpty()) {
      properties.setProperty("user", options.getUser());
    }
    Credentials credentials = new Credentials(dialect.url(), options, System::getenv);
    credentials.requireOrdinaryFiles();
    password = credentials.password();
    // Even if it is empty, or PostgreSQL's driver would look for one in the user's .pgpass.
    properties.setProperty("password", password);
    return properties;
  }
}
