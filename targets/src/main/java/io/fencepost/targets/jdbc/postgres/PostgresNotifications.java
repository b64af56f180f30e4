package io.fencepost.targets.jdbc.postgres;

import io.fencepost.targets.jdbc.Entangled;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.postgresql.util.PSQLWarning;
import org.postgresql.util.ServerErrorMessage;

/**
 * Keeps two updates that notify one channel out of one transaction, where the server would send
 * their equal notifications as one. It tells the channel of each, but not the payload. See
 * journal/bugs/QK19-batch-merges-the-notifications-of-its-updates.md.
 */
final class PostgresNotifications {
  /**
   * @param words name the channel
   * @param place names the routines that it came through
   */
  record Sent(String words, String place) {}

  private final Connection connection;
  private final Set<String> ofEarlierUpdates = new HashSet<>();
  private List<String> trusted = List.of();
  private int updates;

  private PostgresNotifications(Connection connection) {
    this.connection = connection;
  }

  static PostgresNotifications of(Connection connection) throws SQLException {
    return Transactions.of(connection)
        .once(
            PostgresNotifications.class,
            PostgresNotifications.class,
            () -> new PostgresNotifications(connection));
  }

  /** Empty unless the notice tells of one. */
  static Optional<Sent> sentBy(SQLWarning notice) {
    ServerErrorMessage said =
        notice instanceof PSQLWarning warning ? warning.getServerErrorMessage() : null;
    return said != null && "Async_Notify".equals(said.getRoutine())
        ? Optional.of(
            new Sent(String.valueOf(said.getMessage()), Objects.toString(said.getWhere(), "")))
        : Optional.empty();
  }

  /**
   * Before any of the department's code runs.
   *
   * @param routines those whose notifications may be merged
   */
  void watch(List<String> routines) {
    trusted = routines;
    Sql.queue(
        connection,
        Step.of(
                PostgresPipelines.KEPT
                    + "SELECT set_config('trace_notify', 'on', true), set_config('client_min_messages', 'debug1', true)")
            .counting(any -> sent().clear()));
  }

  /** Once an update's statements are queued. */
  void endUpdate() throws SQLException {
    Sql.afterQueued(connection, this::requireOtherChannels);
  }

  private void requireOtherChannels() throws Entangled {
    updates++;
    if (sent().isEmpty()) {
      return;
    }
    List<String> channels = sent().stream().filter(it -> !isTrusted(it)).map(Sent::words).toList();
    sent().clear();
    if (!Collections.disjoint(ofEarlierUpdates, channels)) {
      // If the first two do, probably all do, and halving would only take longer.
      throw new Entangled(updates == 2 ? Entangled.By.COMMIT : Entangled.By.ROW);
    }
    ofEarlierUpdates.addAll(channels);
  }

  private boolean isTrusted(Sent one) {
    return trusted.stream().anyMatch(name -> PostgresHandlers.isIn(one.place(), name));
  }

  private Set<Sent> sent() {
    return ((PostgresSession) Transactions.of(connection).session()).notifications();
  }
}
