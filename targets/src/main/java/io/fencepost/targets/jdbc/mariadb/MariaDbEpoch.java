package io.fencepost.targets.jdbc.mariadb;

import com.google.common.base.Splitter;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * Which server this is, and whose replica it has been. There are no timelines, so all are on the
 * first. A replica takes whole transactions, so its tables are behind together.
 */
final class MariaDbEpoch {
  /**
   * A dump may bring a position along, but no replication that was stopped. One that still runs may
   * yet deliver what the server lacks.
   */
  private static final String HAS_STOPPED_FOLLOWING =
      """
      SELECT SUM(variable_name IN ('COM_STOP_SLAVE', 'COM_STOP_ALL_SLAVES') AND variable_value <> '0') > 0
        AND SUM(variable_name = 'SLAVES_RUNNING' AND variable_value = '0') > 0
      FROM information_schema.global_status""";

  private MariaDbEpoch() {}

  static Optional<ServerEpoch> of(Connection connection) throws SQLException {
    if (MariaDb.isReadOnly(connection)) {
      throw new SQLException("The server has not been promoted yet.");
    }
    ServerEpoch.Builder epoch =
        ServerEpoch.newBuilder()
            .setTimeline(1)
            .setServer(Long.parseLong(Sql.ask(connection, "SELECT @@global.server_id")));
    List<Long> followed = serversIn(Sql.ask(connection, "SELECT @@global.gtid_slave_pos"));
    if (!followed.isEmpty() && Sql.ask(connection, HAS_STOPPED_FOLLOWING).equals("1")) {
      epoch.setWasStandby(true).addAllFollowed(followed);
    }
    return Optional.of(epoch.build());
  }

  /** A position has the last transaction of each domain, as DOMAIN-SERVER-NUMBER. */
  private static List<Long> serversIn(String position) {
    return Splitter.on(',')
        .trimResults()
        .omitEmptyStrings()
        .splitToStream(position)
        .map(last -> Long.parseLong(Splitter.on('-').splitToList(last).get(1)))
        .sorted()
        .toList();
  }
}
