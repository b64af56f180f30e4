package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Strings;
import io.fencepost.protocol.Author;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HistoryEvents;
import io.fencepost.protocol.TrailPage;
import io.fencepost.protocol.TrailRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The history database's table, with a row for each update. Its parts and events are kept as text,
 * which takes every value that another database could.
 */
public final class HistoryTable {
  public static final String NAME = "fencepost_history";

  /** The second {@code :value} stands for the events. */
  private static final String INSERT =
      "INSERT INTO "
          + NAME
          + " (entity, token, time, caller, actor, parts, events)"
          + " VALUES (:entity, :token, :time, :caller, :actor, :value, :value)";

  private static final String AFTER =
      " FROM " + NAME + " WHERE entity = ? AND token > ? ORDER BY token LIMIT ";
  private static final int ROWS_OF_A_PAGE = 500;
  private static final int BYTES_OF_A_PAGE = 512 << 10;

  private HistoryTable() {}

  /** To the rest of delivery, a history database is one with an event that ties no entities. */
  static Database asDelivered(Database database) {
    if (!HistoryEvents.goTo(database)) {
      return database;
    }
    Database.Builder delivered = database.toBuilder();
    delivered.getJdbcBuilder().putEvents(HistoryEvents.PARTS, INSERT).setIndependentEntities(true);
    return delivered.build();
  }

  /** Both of an update's events make one row. */
  static List<JsonNode> rowOf(Write update, NamedStatement insert) throws SQLException {
    Write parts = update.toBuilder().setValue(update.getEvents(0).getValue()).build();
    List<JsonNode> row = new ArrayList<>(insert.arguments(parts));
    String events =
        update.getEventsCount() > 1 ? update.getEvents(1).getValue().toStringUtf8() : "[]";
    row.set(row.size() - 1, TextNode.valueOf(events));
    return row;
  }

  /** False if it is missing. The transaction has then been rolled back. */
  static boolean exists(Dialect dialect, Connection connection) throws SQLException {
    try {
      Sql.ask(connection, "SELECT count(*) FROM " + NAME + " WHERE 1 = 0");
      return true;
    } catch (SQLException failure) {
      if (dialect.troubleOf(failure) != FailureKind.MISSING_TABLE) {
        throw failure;
      }
      connection.rollback();
      return false;
    }
  }

  /** A row may have megabytes, so it looks at their sizes first. */
  static TrailPage page(Dialect dialect, Connection connection, String entity, long afterToken)
      throws SQLException {
    List<Object> place = List.of(entity, afterToken);
    String ofSizes = "SELECT octet_length(parts) + octet_length(events)" + AFTER + ROWS_OF_A_PAGE;
    int rows = 0;
    long bytes = 0;
    for (long size : Sql.query(connection, ofSizes, place, row -> row.getLong(1))) {
      bytes += size;
      rows += rows == 0 || bytes <= BYTES_OF_A_PAGE ? 1 : 0;
    }
    String ofRows =
        "SELECT token, "
            + dialect.utcTextOf("time")
            + ", caller, actor, parts, events"
            + AFTER
            + rows;
    return TrailPage.newBuilder()
        .addAllRows(Sql.query(connection, ofRows, place, HistoryTable::read))
        .build();
  }

  private static TrailRow read(ResultSet row) throws SQLException {
    return TrailRow.newBuilder()
        .setToken(row.getLong(1))
        .setTime(Strings.nullToEmpty(row.getString(2)))
        .setAuthor(
            Author.newBuilder()
                .setCaller(Strings.nullToEmpty(row.getString(3)))
                .setActor(Strings.nullToEmpty(row.getString(4))))
        .setParts(row.getString(5))
        .setEvents(row.getString(6))
        .build();
  }
}
