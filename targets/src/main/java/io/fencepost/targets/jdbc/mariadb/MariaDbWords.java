package io.fencepost.targets.jdbc.mariadb;

import io.fencepost.targets.jdbc.FailureKind;
import java.sql.SQLException;
import java.util.regex.Pattern;

/**
 * Which words of a running statement's failure may be shown. A trigger can signal any number with
 * any text, so only the server's own sentences count as free of data, and never a number.
 */
final class MariaDbWords {
  private static final String NAME = "(?:'[^']*'|`[^`]*`)(?:[.@](?:'[^']*'|`[^`]*`))*";
  private static final Pattern SERVERS_OWN =
      Pattern.compile(
          "(?:\\(conn=\\d+\\) )?(?:%s)"
              .formatted(
                  String.join(
                          "|",
                          "Table # (?:doesn't exist(?: in engine)?|is read only)",
                          "The table # is full",
                          "Unknown column # in #",
                          "Key # doesn't exist in table #",
                          "[A-Za-z, ]+ command denied to user #(?: (?:for|in) \\w+ #)+",
                          "(?:PROCEDURE|FUNCTION) \\S+ does not exist",
                          "The user specified as a definer \\(#\\) does not exist",
                          "Trigger # has an error in its body.*",
                          "The \\w+ server is running with the \\S+ option so it cannot execute this statement",
                          "[A-Za-z ]+; try restarting transaction",
                          Pattern.quote(MariaDb.IS_READ_ONLY))
                      .replace("#", NAME)),
          Pattern.DOTALL);

  private MariaDbWords() {}

  /** A rejection keeps its words, which only {@code database parked} shows. */
  static SQLException withoutBorrowed(SQLException failure) {
    FailureKind kind = MariaDb.kindOf(failure);
    boolean isFromServer = failure.getErrorCode() > 0;
    if (!isFromServer
        || kind == FailureKind.REJECTION
        || kind == FailureKind.DUPLICATE
        || SERVERS_OWN.matcher(String.valueOf(failure.getMessage())).matches()) {
      return failure;
    }
    return new SQLException(
        "A statement failed with error %d (SQLSTATE %s). Its words are not shown, since they may quote data."
            .formatted(failure.getErrorCode(), failure.getSQLState()),
        failure.getSQLState(),
        failure.getErrorCode());
  }
}
