package io.fencepost.targets.jdbc;

import java.sql.Connection;
import java.sql.SQLException;

/**
 * A table that was rewritten, reloaded or renamed into place after a snapshot was taken shows that
 * snapshot no rows, without an error. See journal/bugs/FD10-rewritten-table-passes-for-empty.md.
 */
final class PostgresRewrites {
  /**
   * The locks name every table that was read, also behind views and functions. The catalogue's rows
   * are those of the snapshot, whereas its functions answer for the present.
   */
  private static final String ANY_REPLACED =
      """
      SELECT 1 FROM pg_locks AS l
      WHERE l.pid = pg_backend_pid() AND l.locktype = 'relation' AND l.relation >= 16384
        AND pg_relation_filenode(l.relation) IS NOT NULL AND NOT EXISTS (
          SELECT FROM pg_class AS c JOIN pg_namespace AS n ON n.oid = c.relnamespace
          WHERE c.oid = l.relation AND (c.relpersistence = 't'
            OR c.relfilenode = pg_relation_filenode(l.relation)
              AND c.relispartition = (pg_partition_root(l.relation) IS NOT NULL)
              AND ARRAY[n.nspname, c.relname]::text[]
                = (pg_identify_object_as_address('pg_class'::regclass, l.relation, 0)).object_names)
          OFFSET 0)
      LIMIT 1""";

  private PostgresRewrites() {}

  static void requireNoneReplaced(Connection connection) throws SQLException {
    if (!Sql.text(connection, ANY_REPLACED).isEmpty()) {
      throw new DatabaseCalls.Outdated();
    }
  }
}
