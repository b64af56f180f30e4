package io.fencepost.targets.jdbc.postgres;

import io.fencepost.protocol.ServerEpoch;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * Which server this is. The timeline rises when a standby is promoted or a backup is recovered,
 * which takes all tables back together. A crash, a dump or a change of rows leaves it as it is. Two
 * standbys that know nothing of each other take the same number.
 */
final class PostgresEpoch {
  /** Every account may, unless an administrator has revoked that. */
  private static final String MAY_ASK =
      """
      SELECT 1 WHERE has_function_privilege('pg_control_system()', 'EXECUTE')
        AND has_function_privilege('pg_walfile_name(pg_lsn)', 'EXECUTE')
        AND has_function_privilege('pg_current_wal_lsn()', 'EXECUTE')
        AND has_function_privilege('pg_postmaster_start_time()', 'EXECUTE')
        AND has_function_privilege('pg_last_wal_receive_lsn()', 'EXECUTE')""";

  /**
   * It fails on a standby. The position stays until a restart, and the target until it is removed.
   */
  private static final String EPOCH =
      """
      SELECT system_identifier, substr(pg_walfile_name(pg_current_wal_lsn()), 1, 8),
        (date_part('epoch', pg_postmaster_start_time()) * 1e6)::bigint,
        pg_last_wal_receive_lsn() IS NOT NULL,
        concat(current_setting('recovery_target', true),
          current_setting('recovery_target_name', true), current_setting('recovery_target_time', true),
          current_setting('recovery_target_xid', true), current_setting('recovery_target_lsn', true)) <> ''
      FROM pg_control_system()""";

  private PostgresEpoch() {}

  static Optional<ServerEpoch> of(Connection connection) throws SQLException {
    if (Sql.text(connection, MAY_ASK).isEmpty()) {
      return Optional.empty();
    }
    return Sql.query(connection, EPOCH, List.of(), PostgresEpoch::in).stream().findFirst();
  }

  private static ServerEpoch in(ResultSet row) throws SQLException {
    return ServerEpoch.newBuilder()
        .setSystem(row.getLong(1))
        .setTimeline(Integer.parseUnsignedInt(row.getString(2), 16))
        .setServer(row.getLong(3))
        .setWasStandby(row.getBoolean(4))
        .setMayBeMeant(row.getBoolean(5))
        .build();
  }
}
