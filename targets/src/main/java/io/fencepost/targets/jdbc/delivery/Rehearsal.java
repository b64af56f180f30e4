package io.fencepost.targets.jdbc.delivery;

import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.Atomicity;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Stops a transaction just before its commit, to learn whether the database takes writes at all.
 */
record Rehearsal(Atomicity real) implements Atomicity {
  /** The transaction would have been committed. */
  static final class Passed extends SQLException {
    private static final long serialVersionUID = 1;

    Passed() {
      super("The transaction was only a rehearsal.");
    }
  }

  @Override
  public void requireBeforeWriting(Connection connection) throws SQLException {
    real.requireBeforeWriting(connection);
  }

  @Override
  public void requireRepeatable(Connection connection, List<Write> writes) throws SQLException {
    real.requireRepeatable(connection, writes);
  }

  @Override
  public void requireBeforeCommit(Connection connection) throws SQLException {
    real.requireBeforeCommit(connection);
    Sql.flush(connection);
    throw new Passed();
  }

  @Override
  public boolean hasLeftEffects(Connection connection) {
    return real.hasLeftEffects(connection);
  }
}
