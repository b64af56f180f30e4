package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.delivery.Arrivals;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Asks why an unguarded UPDATE has counted no row, where the server may skip one that is right
 * already. That must be asked before anything else runs, at the cost of a round trip for each
 * UPDATE. So it begins only once some count has been 0. A database's threads share it.
 */
final class CountedUpdates {
  /** One transaction's. */
  final class Inquiry {
    private final Connection connection;
    private final Arrivals arrivals;
    private final boolean isAsked = hasMissed;
    private final Optional<Dialect.Redundancy> redundancy;

    private Inquiry(Connection connection, Arrivals arrivals) throws SQLException {
      this.connection = connection;
      this.arrivals = arrivals;
      redundancy = isAsked ? dialect.redundancy(connection) : Optional.empty();
    }

    /** Right after the statement has been queued. */
    void after(Write write, NamedStatement update) throws SQLException {
      if (redundancy.isPresent()) {
        Sql.flush(connection);
        if (arrivals.hasMissed(write)
            && redundancy.get().explains(update.sql(), update.arguments(write))) {
          arrivals.excuse(write);
        }
      }
    }

    /** Once all answers have come. It has the transaction run again if it came too late. */
    void requireAsked() throws Entangled {
      if (!isAsked && arrivals.hasMissedAny()) {
        hasMissed = true;
        throw Lean.surprise();
      }
    }
  }

  private final Dialect dialect;
  private volatile boolean hasMissed;

  CountedUpdates(Dialect dialect) {
    this.dialect = dialect;
  }

  Inquiry begin(Connection connection, Arrivals arrivals) throws SQLException {
    return new Inquiry(connection, arrivals);
  }
}
