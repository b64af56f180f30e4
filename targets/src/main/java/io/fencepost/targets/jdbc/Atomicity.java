package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.session.Session;
import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Sees to it that whatever a delivery writes, also through procedures, triggers and views, commits
 * and rolls back with the fence. A database's threads share it.
 */
public interface Atomicity {
  String HALF_DONE =
      "Its transaction failed after writing a table without transactions, so it may have taken effect. Make every table that it writes InnoDB, temporary ones too. Then give it up if its effect is there, and otherwise retry it.";

  String SWALLOWED =
      "An error may have been swallowed in %s, by a handler that takes any, so the update is not committed. Let the handler name its errors or raise them again, or vouch for it in the option trusted_code.";

  /** That under which a department's statements, and its triggers, are as safe as on their own. */
  default Session.Isolation isolationFor(Connection connection, List<String> departments)
      throws SQLException {
    return Transactions.of(connection).session().departmentsIsolation();
  }

  /** Fails if the transaction might write something that no rollback would undo. */
  default void requireBeforeWriting(Connection connection) throws SQLException {}

  /** Before these take effect. Fails if an earlier try may have left effects of one. */
  default void requireRepeatable(Connection connection, List<Write> writes) throws SQLException {}

  /** After {@link #requireBeforeWriting}: whether a table keeps one version for each commit. */
  default boolean versionsByTransaction() {
    return false;
  }

  /** Their transaction has ended without a rollback that {@link #hasLeftEffects} could judge. */
  default void interrupted(List<Write> writes) {}

  /** Before any of the department's code writes. */
  default void markTransaction(Connection connection) throws SQLException {}

  /**
   * Once that code is done. Fails as in a deadlock if a handler of every error may have had one.
   */
  default void requireNoneSwallowed(Connection connection) throws SQLException {}

  /** Whether the transaction that was marked has ended without an error, and another has begun. */
  default boolean hasEndedUnseen(Connection connection) throws SQLException {
    return false;
  }

  /** Fails if the transaction has written something that a crash could take from it. */
  default void requireBeforeCommit(Connection connection) throws SQLException {}

  /** After a failure: whether some of its effects are there for good. It may roll back to learn. */
  default boolean hasLeftEffects(Connection connection) {
    return false;
  }
}
