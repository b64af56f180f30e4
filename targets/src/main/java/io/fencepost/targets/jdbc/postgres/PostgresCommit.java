package io.fencepost.targets.jdbc.postgres;

import io.fencepost.targets.jdbc.session.Step;
import java.sql.SQLException;
import java.util.List;

/**
 * A commit counts only if the server synced its commits both before and after it. A reload may
 * change that at any time, so both questions travel with each commit.
 */
final class PostgresCommit {
  static final String NOT_SYNCED = "A power cut would lose updates. Set fsync = on.";

  private static final String NO_SUCH_SETTING = "42704";

  /**
   * Plain SQL cannot raise an error. Asking for a missing setting does, and is readable in a log.
   */
  private static final Step REQUIRE_SYNCS =
      Step.of(
              """
              SELECT pg_catalog.current_setting(CASE pg_catalog.current_setting('fsync')
                WHEN 'on' THEN 'fsync' ELSE 'Fencepost commits only while fsync is on' END)""")
          .failingAs(
              it -> NO_SUCH_SETTING.equals(it.getSQLState()) ? new SQLException(NOT_SYNCED) : it);

  /** The server skips whatever follows an error. */
  static final List<Step> STEPS = List.of(REQUIRE_SYNCS, Step.of("COMMIT"), REQUIRE_SYNCS);

  private PostgresCommit() {}
}
