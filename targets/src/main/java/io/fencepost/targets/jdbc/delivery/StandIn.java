package io.fencepost.targets.jdbc.delivery;

import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.Reading;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Tells a failing update from an outage where no other update is at hand. It writes another
 * entity's row again as it is, and rolls that back.
 */
record StandIn(Delivery.Shared shared, RepeatGuard repeats) {
  private static final int ROWS_TO_CHOOSE_FROM = 8;

  /** False if it cannot tell. It is called between transactions, and leaves none open. */
  boolean passesFor(List<Write> failing, Connection connection) throws SQLException {
    try {
      rehearse(failing, connection);
    } catch (Rehearsal.Passed passed) {
      connection.rollback();
      return true;
    } catch (SQLException | RuntimeException failure) {
      throw new DatabaseCalls.Reconnect();
    }
    connection.rollback();
    return false;
  }

  private void rehearse(List<Write> failing, Connection connection) throws SQLException {
    Reading reading = new Reading(shared.dialect(), shared.strategy());
    reading.begin(connection);
    List<HeldRow> rows =
        reading.page(connection, "", ROWS_TO_CHOOSE_FROM).stream()
            .filter(row -> row.getToken() > 0 && !row.getValue().isEmpty())
            .filter(row -> failing.stream().noneMatch(it -> it.getEntity().equals(row.getEntity())))
            .toList();
    connection.rollback();
    if (rows.isEmpty()) {
      return;
    }
    HeldRow row = rows.get(ThreadLocalRandom.current().nextInt(rows.size()));
    Write again =
        Write.newBuilder()
            .setEntity(row.getEntity())
            .setPrevious(row.getToken())
            .setToken(row.getToken() + 1)
            .setAuthor(failing.get(0).getAuthor())
            .setTimeMs(failing.get(0).getTimeMs())
            .setValue(row.getValue())
            .build();
    shared
        .attempt(List.of(again), repeats, Attempt.Manner.IN_ORDER, /* isRehearsal= */ true)
        .commit(connection);
  }
}
