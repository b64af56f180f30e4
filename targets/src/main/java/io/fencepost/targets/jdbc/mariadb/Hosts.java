package io.fencepost.targets.jdbc.mariadb;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.session.Logins;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among a MariaDB's hosts for each new session. The driver does that well only in the modes
 * in which it also replaces a lost session unseen.
 */
public final class Hosts {
  /** For so long, a host that gave no session is tried after the others. */
  public static final Duration TRIED_LAST = Duration.ofMinutes(1);

  private final List<String> urls;
  private final boolean areEqual;
  private final Cache<String, Boolean> failed;

  public Hosts(Dialect dialect, Ticker clock) {
    urls = dialect.urlsToChooseFrom();
    areEqual = dialect.hostsAreEqual();
    failed = CacheBuilder.newBuilder().ticker(clock).expireAfterWrite(TRIED_LAST).build();
  }

  public boolean areSeveral() {
    return urls.size() > 1;
  }

  /**
   * A read-only host is the last resort, so that the refusal says what is wrong. It may be a
   * primary under maintenance, so it gives way to a later one only if all are equal.
   */
  public Connection connect(Properties properties) throws SQLException {
    Set<String> last = Set.copyOf(failed.asMap().keySet());
    SQLException failure = null;
    String readOnly = null;
    for (String url : urls.stream().sorted(Comparator.comparing(last::contains)).toList()) {
      if (!areEqual && readOnly != null && urls.indexOf(url) > urls.indexOf(readOnly)) {
        continue;
      }
      try {
        Connection connection = unlessReadOnly(DriverManager.getConnection(url, properties));
        failed.invalidate(url);
        if (connection != null) {
          return connection;
        }
        readOnly = readOnly == null ? url : readOnly;
      } catch (SQLException unusable) {
        failed.put(url, true);
        // A refused password must be heard of, or it would be tried again at once.
        failure = failure != null && Logins.isRefusal(failure) ? failure : unusable;
      }
    }
    if (readOnly == null) {
      throw Objects.requireNonNull(failure);
    }
    return DriverManager.getConnection(readOnly, properties);
  }

  private static @Nullable Connection unlessReadOnly(Connection connection) throws SQLException {
    boolean isWanted = false;
    try {
      isWanted = !MariaDb.isReadOnly(connection);
      return isWanted ? connection : null;
    } finally {
      if (!isWanted) {
        connection.close();
      }
    }
  }
}
