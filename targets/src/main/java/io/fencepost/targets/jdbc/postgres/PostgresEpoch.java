package io.fencepost.targets.jdbc.postgres;

import io.fencepost.protocol.ServerEpoch;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Which server this is. The timeline rises when a standby is promoted or a backup is recovered,
 * which takes all tables back together. A crash, a dump or a change of rows leaves it as it is.
 */
final class PostgresEpoch {
  /** Every account may, unless an administrator has revoked that. */
  private static final String MAY_ASK =
      """
      SELECT 1 WHERE has_function_privilege('pg_control_system()', 'EXECUTE')
        AND has_function_privilege('pg_walfile_name(pg_lsn)', 'EXECUTE')
        AND has_function_privilege('pg_current_wal_lsn()', 'EXECUTE')""";

  private static final String SYSTEM = "SELECT system_identifier FROM pg_control_system()";

  /** It fails on a standby. */
  private static final String TIMELINE =
      "SELECT substr(pg_walfile_name(pg_current_wal_lsn()), 1, 8)";

  private PostgresEpoch() {}

  static Optional<ServerEpoch> of(Connection connection) throws SQLException {
    if (Sql.text(connection, MAY_ASK).isEmpty()) {
      return Optional.empty();
    }
    long system = Long.parseLong(Sql.text(connection, SYSTEM));
    return Optional.of(
        ServerEpoch.newBuilder().setSystem(system).setTimeline(timelineOf(connection)).build());
  }

  private static int timelineOf(Connection connection) throws SQLException {
    return Integer.parseUnsignedInt(Sql.text(connection, TIMELINE), 16);
  }
}
