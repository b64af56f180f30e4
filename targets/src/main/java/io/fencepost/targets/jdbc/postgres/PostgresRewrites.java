package io.fencepost.targets.jdbc.postgres;

import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * A table that was rewritten, reloaded or renamed into place after a snapshot was taken shows that
 * snapshot no rows, without an error. See journal/bugs/FD10-rewritten-table-passes-for-empty.md.
 */
final class PostgresRewrites {
  /**
   * The locks name every table that was read, also behind views and functions. The catalogue's rows
   * are those of the snapshot, whereas its functions answer for the present. A view's query, or a
   * table's link to a partition, is outdated if a transaction that the snapshot misses has ended
   * it.
   */
  private static final String ANY_REPLACED =
      """
      WITH l AS (SELECT relation FROM pg_locks
        WHERE pid = pg_backend_pid() AND locktype = 'relation' AND relation >= 16384)
      SELECT 1 FROM l WHERE pg_relation_filenode(l.relation) IS NOT NULL AND NOT EXISTS (
          SELECT FROM pg_class AS c JOIN pg_namespace AS n ON n.oid = c.relnamespace
          WHERE c.oid = l.relation AND (c.relpersistence = 't'
            OR c.relfilenode = pg_relation_filenode(l.relation)
              AND c.relispartition = (pg_partition_root(l.relation) IS NOT NULL)
              AND ARRAY[n.nspname, c.relname]::text[]
                = (pg_identify_object_as_address('pg_class'::regclass, l.relation, 0)).object_names)
          OFFSET 0)
      UNION ALL SELECT 1
      FROM (SELECT w.xmax::text::int8 AS ended FROM l JOIN pg_rewrite AS w ON ev_class = relation
          UNION ALL SELECT i.xmax::text::int8 FROM l JOIN pg_inherits AS i ON inhparent = relation) AS links,
        txid_current_snapshot() AS seen, txid_snapshot_xmax(seen) AS near,
        LATERAL (SELECT near + (((ended - near) << 32) >> 32) AS ender) AS widened
      WHERE CASE WHEN ended = 0 OR ender < txid_snapshot_xmin(seen) THEN false
        WHEN txid_visible_in_snapshot(ender, seen) THEN txid_status(ender) = 'committed' ELSE true END
      LIMIT 1""";

  private PostgresRewrites() {}

  static void requireNoneReplaced(Connection connection) throws SQLException {
    if (!Sql.text(connection, ANY_REPLACED).isEmpty()) {
      throw new DatabaseCalls.Outdated();
    }
  }
}
