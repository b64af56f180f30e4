package io.fencepost.targets.jdbc;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A DELETE IGNORE skips a row when its wait for a lock ends, and a stored program leaves no warning
 * of that. Fencepost's waits are far shorter than a department's, so it must notice such an end
 * itself. The only trace is the time that it takes. So where such code may run, every statement
 * waits for locks, and is sent and timed by itself. One that took long counts as having met a lock
 * if the server's sum of waits has grown by one. See
 * journal/bugs/YB6-procedure-skips-a-locked-row.md.
 */
final class MariaDbSkippedRows {
  private static final Pattern DELETE_IGNORE =
      Pattern.compile(
          "(?is)\\bDELETE(?:\\s++|LOW_PRIORITY|QUICK|/\\*.*?\\*/|(?:--|#)[^\\n]*+)++IGNORE\\b");

  private static final String WAIT = "SET innodb_lock_wait_timeout = " + Dialect.LOCK_WAIT_SECONDS;
  private static final String WAITED = "SHOW GLOBAL STATUS LIKE 'Innodb_row_lock_time'";

  /** Both are less than a whole wait, since the server's clock is coarse, and is not the node's. */
  private static final long SLOW_NANOS = Dialect.LOCK_WAIT_SECONDS * 500_000_000L;

  private static final long WAIT_MILLIS = Dialect.LOCK_WAIT_SECONDS * 900L;

  private final MariaDbPipelines pipelines;
  private long waitedMillis;
  private boolean wasSlow;

  /** For the statements of one pipeline. It sends those that open the transaction, if any. */
  MariaDbSkippedRows(MariaDbPipelines pipelines, List<String> opening) throws SQLException {
    this.pipelines = pipelines;
    waitedMillis =
        millisOf(pipelines.run(Stream.concat(opening.stream(), Stream.of(WAIT, WAITED)).toList()));
  }

  static boolean mayArise(String code) {
    return DELETE_IGNORE.matcher(code).find();
  }

  void time(Sql.Action statement) throws SQLException {
    long beganNanos = System.nanoTime();
    try {
      statement.run();
    } finally {
      wasSlow |= System.nanoTime() - beganNanos >= SLOW_NANOS;
    }
  }

  /** Since it was last asked. Asking may clear the session's warnings. */
  boolean mayHaveArisen() throws SQLException {
    if (!wasSlow) {
      return false;
    }
    wasSlow = false;
    long before = waitedMillis;
    waitedMillis = millisOf(pipelines.run(List.of(WAITED)));
    // The sum falls if an administrator resets it.
    return waitedMillis < before || waitedMillis - before >= WAIT_MILLIS;
  }

  private static long millisOf(List<ResultSet> answers) throws SQLException {
    ResultSet row = answers.get(0);
    row.next();
    return row.getLong(2);
  }
}
