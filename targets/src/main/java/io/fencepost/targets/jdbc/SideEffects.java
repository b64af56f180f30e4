package io.fencepost.targets.jdbc;

import io.fencepost.targets.jdbc.session.Sql;
import java.sql.SQLException;
import java.util.function.LongSupplier;

/** What the server does within one transaction, beyond what each statement says of each row. */
public interface SideEffects {
  /** MariaDB runs each row's triggers with that row, and lets none of them write its table. */
  SideEffects ROW_BY_ROW = new SideEffects() {};

  /** Before the first update. */
  default void begin() throws SQLException {}

  /**
   * Queues the undoing of what an update has set for the rest of its transaction. It fails as
   * {@link Entangled} if the update has left something there that cannot be undone.
   */
  default void putSettingsBack() throws SQLException {}

  /**
   * The same as {@link #putSettingsBack} after the last update, for the sake of Fencepost's own
   * statements.
   */
  default void putSettingsBackIfAllowed() {}

  /** Whether a statement on that table is done with each row, and all its code, before the next. */
  default Sql.Reply<Boolean> allowSharing(String table) {
    return () -> true;
  }

  /**
   * Queues writes to that table. They fail as {@link Entangled} if anything else writes it too.
   *
   * @param rowsWritten how many rows Fencepost itself has written, as of the answers so far
   */
  default void writeAlone(Sql.Action writing, LongSupplier rowsWritten) throws SQLException {
    writing.run();
  }

  /** Whether {@link #writeUnwatched} notices every change that others make to the table. */
  default boolean countsWrites() {
    return false;
  }

  /** Whether no trigger can change a row on its way into that table. It may take a round trip. */
  default boolean takesRowsAsGiven(String table) throws SQLException {
    return false;
  }

  /** As {@link #writeAlone}, for a {@link Lean} transaction. */
  default void writeUnwatched(String table, Sql.Action writing, LongSupplier rowsWritten)
      throws SQLException {
    writing.run();
  }

  /** Whether a statement could commit by itself, and with it the tokens of later updates. */
  default boolean mayCommit() {
    return false;
  }

  /** Queues a check that two updates of one row may share this transaction. */
  default void requireNoVersioning() {}

  /**
   * Queues writes in which Fencepost writes no row of that table twice, and then that check. It
   * passes over that table's triggers, unless they may meet other rows or something else has
   * written it too.
   */
  default void writeOnce(String table, Sql.Action writing, LongSupplier rowsWritten)
      throws SQLException {
    writing.run();
  }

  /** Whether an update may have failed so over what an earlier one left in the transaction. */
  default boolean mayBeLeftover(SQLException failure) {
    return false;
  }

  /** Whether the commit may run triggers, or empty a temporary table. */
  default boolean awaitCommit() throws SQLException {
    return false;
  }

  /** After {@link #awaitCommit}. The rows of that table, if it names one, are read back. */
  default void requireNoRowsHidden(String table) throws SQLException {}

  /** After the last write, since a trigger that has been run is deferred no longer. */
  default void runDeferredTriggers() throws SQLException {}
}
