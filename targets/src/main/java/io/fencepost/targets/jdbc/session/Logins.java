package io.fencepost.targets.jdbc.session;

import com.google.common.base.Ticker;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.LoginTurn;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.mariadb.Hosts;
import java.io.File;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * Makes one database's sessions, each with the password as it is then. A server may block an
 * account after a few refusals, so logins go one at a time, and a refused password rests.
 */
public final class Logins {
  static final Duration FIRST_REST = Duration.ofSeconds(30);
  private static final Duration LONGEST_REST = Duration.ofMinutes(15);
  private static final int REST_GROWTH = 4;

  /**
   * @param savedMillis when its file was written, so that saving it again asks for another try
   */
  private record Password(String text, long savedMillis) {}

  private record Refusal(Password password, SQLException words, long atNanos, long restNanos) {}

  final LoginTurn turn = new LoginTurn();
  private final Dialect dialect;
  private final JdbcOptions options;
  private final Hosts hosts;
  private final Ticker clock;
  private volatile String latestPassword = "";
  private volatile @Nullable SQLException latestFailure;
  private @Nullable Refusal refusal;

  public Logins(Dialect dialect, JdbcOptions options, Ticker clock) {
    this.dialect = dialect;
    this.options = options;
    this.clock = clock;
    hosts = new Hosts(dialect, clock);
  }

  /** The class of errors in which the server does not let that account in. */
  public static boolean isRefusal(SQLException failure) {
    return Objects.toString(failure.getSQLState(), "").startsWith("28");
  }

  /** Whoever waited in line behind a login that failed shares its failure. */
  public Session next() throws SQLException {
    SQLException before = latestFailure;
    synchronized (this) {
      SQLException since = latestFailure;
      if (since != null && !since.equals(before)) {
        throw since;
      }
      try {
        return logIn(readPassword());
      } catch (SQLException failure) {
        latestFailure = failure;
        throw failure;
      }
    }
  }

  String withoutPassword(String message) {
    String plain = message.replaceAll("(?i)(password=)[^&;\\s]*", "$1***");
    String secret = latestPassword;
    return secret.isEmpty() ? plain : plain.replace(secret, "***");
  }

  private Session logIn(Password password) throws SQLException {
    Refusal before = refusal != null && refusal.password().equals(password) ? refusal : null;
    if (before != null && clock.read() - before.atNanos() < restNanosAfter(before)) {
      throw before.words();
    }
    Connection connection;
    try {
      connection = connect(password.text());
    } catch (SQLException failure) {
      throw isRefusal(failure) && !password.text().isEmpty()
          ? rest(password, failure, before)
          : failure;
    }
    refusal = null;
    turn.noteRefused(false);
    try {
      return dialect.sessionOn(connection);
    } catch (SQLException | RuntimeException failure) {
      connection.close();
      throw failure;
    }
  }

  private SQLException rest(Password password, SQLException failure, @Nullable Refusal before) {
    long restNanos = before == null ? FIRST_REST.toNanos() : longerThan(before);
    String words =
        "%s (So that the account is not blocked, this password gets its next try %s s after the last%s.)"
            .formatted(
                String.valueOf(failure.getMessage()).lines().findFirst().orElse(""),
                Duration.ofNanos(restNanos).toSeconds(),
                options.hasPasswordFile() ? ", or when its file is saved again" : "");
    SQLException told = new SQLException(words, failure.getSQLState(), failure.getErrorCode());
    refusal = new Refusal(password, told, clock.read(), restNanos);
    turn.noteRefused(true);
    return told;
  }

  /** The peer's password may be another, and stay wrong, so this one only rests a step longer. */
  private long restNanosAfter(Refusal last) {
    return turn.isLeftToPeer() ? longerThan(last) : last.restNanos();
  }

  private static long longerThan(Refusal last) {
    return Math.min(LONGEST_REST.toNanos(), REST_GROWTH * last.restNanos());
  }

  private Password readPassword() throws SQLException {
    Credentials credentials = new Credentials(dialect.url(), options, System::getenv);
    credentials.requireOrdinaryFiles();
    latestPassword = credentials.password();
    long savedMillis =
        options.hasPasswordFile() ? new File(options.getPasswordFile()).lastModified() : 0;
    return new Password(latestPassword, savedMillis);
  }

  private Connection connect(String password) throws SQLException {
    Properties properties = dialect.driverProperties();
    if (!options.getUser().isEmpty()) {
      properties.setProperty("user", options.getUser());
    }
    // Even if it is empty, or PostgreSQL's driver would look for one in the user's .pgpass.
    properties.setProperty("password", password);
    return hosts.areSeveral()
        ? hosts.connect(properties)
        : DriverManager.getConnection(dialect.url(), properties);
  }
}
