package io.fencepost.targets.jdbc.mariadb;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fencepost.targets.jdbc.mariadb.MariaDbCatalogue.Entry;
import io.fencepost.targets.jdbc.session.Sql;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.mariadb.jdbc.Statement;
import org.mariadb.jdbc.client.Completion;
import org.mariadb.jdbc.client.Context;
import org.mariadb.jdbc.client.ReadableByteBuf;
import org.mariadb.jdbc.client.socket.Reader;
import org.mariadb.jdbc.client.socket.Writer;
import org.mariadb.jdbc.client.util.ClosableLock;
import org.mariadb.jdbc.export.ExceptionFactory;
import org.mariadb.jdbc.message.ClientMessage;
import org.mariadb.jdbc.message.client.QueryPacket;
import org.mariadb.jdbc.message.server.ErrorPacket;
import org.mariadb.jdbc.message.server.OkPacket;

/**
 * Asks the server what a trigger may write, which takes no right to read it. Even a statement that
 * meets no row locks every table that its triggers could reach, and the server can report whether
 * one without transactions is among them. The driver drops that report, so this reads the answer
 * itself.
 */
final class MariaDbTriggerProbe implements ClientMessage {
  /** The transaction's state, in which a "w" would stand before the "W". */
  private static final Pattern ONLY_SOUND_WRITES = Pattern.compile("\\x08[TI][r_][R_]_W[sSL_]{3}");

  private static final String COLUMN_WITH_RIGHT =
      """
      SELECT column_name FROM information_schema.columns
      WHERE table_schema = ? AND table_name = ? AND FIND_IN_SET(LOWER(?), privileges) LIMIT 1""";

  private final String sql;
  private String answer = "";

  private MariaDbTriggerProbe(String sql) {
    this.sql = sql;
  }

  /** True too if the account has no right to fire it. */
  static boolean isHarmless(Connection connection, Entry trigger) throws SQLException {
    String event = trigger.event();
    String table = quote(trigger.schema()) + "." + quote(trigger.name());
    String sql = "DELETE FROM " + table;
    if (!event.equals("DELETE")) {
      String column =
          Sql.text(connection, COLUMN_WITH_RIGHT, trigger.schema(), trigger.name(), event);
      if (column.isEmpty()) {
        return true;
      }
      sql =
          event.equals("INSERT")
              ? "INSERT IGNORE INTO %s (%s) SELECT NULL FROM DUAL".formatted(table, quote(column))
              : "UPDATE %s SET %s = NULL".formatted(table, quote(column));
    }
    MariaDbTriggerProbe probe = new MariaDbTriggerProbe(sql + " WHERE FALSE LIMIT 1");
    // Only a change of state is reported, and turning the reports on clears it.
    Sql.run(connection, "SET session_track_transaction_info = OFF");
    Sql.run(connection, "SET session_track_transaction_info = STATE");
    try {
      connection.unwrap(org.mariadb.jdbc.Connection.class).getClient().execute(probe, false);
      return ONLY_SOUND_WRITES.matcher(probe.answer).find();
    } catch (SQLException failure) {
      if (failure.getErrorCode() != MariaDbFence.NO_RIGHT) {
        throw failure;
      }
      return true;
    } finally {
      Sql.run(connection, "SET session_track_transaction_info = OFF");
    }
  }

  @Override
  public int encode(Writer writer, Context context) throws IOException {
    return new QueryPacket(sql).encode(writer, context);
  }

  @Override
  public Completion readPacket(
      Statement statement,
      int fetchSize,
      long maxRows,
      int concurrency,
      int type,
      boolean closeOnCompletion,
      Reader reader,
      Writer writer,
      Context context,
      ExceptionFactory exceptions,
      ClosableLock lock,
      boolean traces,
      ClientMessage message,
      Consumer<String> redirect)
      throws IOException, SQLException {
    byte[] packet = reader.readPacket(traces);
    if (packet[0] != 0) {
      ErrorPacket error = new ErrorPacket(new ReadableByteBuf(packet), context);
      throw exceptions.create(error.getMessage(), error.getSqlState(), error.getErrorCode());
    }
    answer = new String(packet, ISO_8859_1);
    return OkPacket.parse(new ReadableByteBuf(packet), context);
  }

  private static String quote(String name) {
    return '`' + name.replace("`", "``") + '`';
  }
}
