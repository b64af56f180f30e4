package io.fencepost.targets.jdbc.delivery;

import com.google.common.collect.Lists;
import io.fencepost.protocol.ConfirmedWrite;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.NotStamped;
import io.fencepost.targets.jdbc.WriteStrategy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * The confirmed writes that a batch in the order of commits must follow. A database that lacks one
 * has gone back in time, and the lost updates may return. See journal/barrier.md.
 */
final class Predecessors {
  private final WriteStrategy strategy;
  private boolean isInOrder;
  private List<ConfirmedWrite> ofBatch = List.of();

  /** Behind a pooler, each transaction may meet another server than the last. */
  private List<ConfirmedWrite> lastCommitted = List.of();

  Predecessors(WriteStrategy strategy) {
    this.strategy = strategy;
  }

  void prepareFor(List<Write> batch) {
    isInOrder = batch.get(0).getCommittedUs() != 0;
    ofBatch = isInOrder ? batch.get(0).getFollowsList() : List.of();
  }

  /** Within each transaction, before it applies anything. */
  void require(Connection connection) throws SQLException {
    List<ConfirmedWrite> due = lastCommitted.isEmpty() ? ofBatch : lastCommitted;
    if (due.isEmpty()) {
      return;
    }
    List<String> entities = Lists.transform(due, ConfirmedWrite::getEntity);
    List<HeldRow> rows = strategy.read(connection, entities, /* withValues= */ false);
    for (int i = 0; i < due.size(); i++) {
      if (rows.get(i).getToken() < due.get(i).getToken()) {
        throw new NotStamped("It lacks updates that it has confirmed, so later ones must wait.");
      }
    }
  }

  /** That transaction has seen all before it, and so stands for them. */
  void committed(List<Write> applied) {
    if (isInOrder && !applied.isEmpty()) {
      Write last = applied.get(applied.size() - 1);
      lastCommitted =
          List.of(
              ConfirmedWrite.newBuilder()
                  .setEntity(last.getEntity())
                  .setToken(last.getToken())
                  .build());
    }
  }
}
