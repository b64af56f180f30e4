package io.fencepost.targets.jdbc;

import io.fencepost.targets.jdbc.mariadb.MariaDb;
import java.sql.SQLException;

/**
 * Fencepost's own tables are an earlier version's, with no place for what was {@link Applied}. It
 * has both servers' codes for a missing table, since it is dealt with in the same way.
 */
public final class Unmigrated extends SQLException {
  private static final long serialVersionUID = 1;

  public Unmigrated(String table) {
    super(table + " is not yet as this version needs it.", "42P01", MariaDb.NO_SUCH_TABLE);
  }
}
