package io.fencepost.targets.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Sees to it that whatever a delivery writes, also through procedures, triggers and views, commits
 * and rolls back with the fence. A database's threads share it.
 */
interface Atomicity {
  /** That under which a department's statements, and its triggers, are as safe as on their own. */
  default Session.Isolation isolationFor(Connection connection, List<String> departments)
      throws SQLException {
    return Transactions.of(connection).departmentsIsolation();
  }

  /** Fails if the transaction might write something that no rollback would undo. */
  default void requireBeforeWriting(Connection connection) throws SQLException {}

  /** Fails if the transaction has written something that a crash could take from it. */
  default void requireBeforeCommit(Connection connection) throws SQLException {}

  /** After a failure: whether some of its effects are there for good. It may roll back to learn. */
  default boolean hasLeftEffects(Connection connection) {
    return false;
  }
}
