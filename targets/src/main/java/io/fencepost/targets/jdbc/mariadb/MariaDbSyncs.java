package io.fencepost.targets.jdbc.mariadb;

import static java.util.stream.Collectors.joining;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/**
 * The settings under which a crash undoes commits. No session can overrule them, and they may
 * change at any time. So a commit counts only if none held just before it or just after it.
 */
final class MariaDbSyncs {
  record Flaw(String condition, String words) {}

  static final List<Flaw> FLAWS =
      List.of(
          new Flaw(
              "@@innodb_flush_log_at_trx_commit NOT IN (1, 3)",
              "A crash would lose updates. Set innodb_flush_log_at_trx_commit = 1."),
          new Flaw(
              "@@log_bin AND @@sync_binlog <> 1",
              "Recovery undoes commits that the binary log lost. Set sync_binlog = 1."));

  /** Gives the words of the first that holds, or none. */
  static final String ASK =
      FLAWS.stream()
          .map(it -> "WHEN %s THEN '%s'".formatted(it.condition(), it.words()))
          .collect(joining(" ", "SELECT CASE ", " ELSE '' END"));

  /** For a compound statement, which it ends if any holds. */
  static final String SIGNAL =
      FLAWS.stream()
          .map(
              it ->
                  "IF %s THEN SIGNAL SQLSTATE '25006' SET MYSQL_ERRNO = 1290, MESSAGE_TEXT = '%s'; END IF"
                      .formatted(it.condition(), it.words()))
          .collect(joining("; "));

  private MariaDbSyncs() {}

  static void requireNoFlawIn(ResultSet answer) throws SQLException {
    answer.next();
    if (!answer.getString(1).isEmpty()) {
      throw new SQLException(answer.getString(1));
    }
  }
}
