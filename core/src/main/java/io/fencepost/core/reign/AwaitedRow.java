package io.fencepost.core.reign;

import com.google.protobuf.ByteString;
import io.fencepost.core.port.Databases;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.StoredPart;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a wait must find in a row. A token shows that a part was written, and the digest beside it
 * that the row still holds that, which a table that was restored without its fence does not. An
 * imported part has neither, nor has one from before the mapping changed.
 *
 * @param part null if a queued update has replaced it, so that only its presence is known
 * @param wasWritten whether it was written under its token, and by today's mapping
 */
record AwaitedRow(Database database, @Nullable ByteString part, boolean wasWritten) {
  /**
   * Empty if only the token can tell.
   *
   * @param oldest the entity's first queued update
   */
  static Optional<AwaitedRow> of(
      ApplyQueue queue, String entity, StoredPart latest, @Nullable QueueEntry oldest) {
    Database database = queue.database();
    long valueToken = RecordDraft.valueTokenOf(latest);
    long written = oldest == null ? valueToken : Math.min(valueToken, oldest.previous());
    boolean isPresent = oldest == null ? !latest.getValue().isEmpty() : !oldest.first();
    boolean mayBeOther = written == 0 || queue.predatesMapping(written);
    boolean wasWritten = !mayBeOther && !database.getMovedToEmptyTable();
    if (!(wasWritten ? hasRowsApartFromTokens(database) : isPresent)
        || queue.givenUp().contains(entity, written)) {
      return Optional.empty();
    }
    ByteString part =
        oldest == null || written == valueToken ? latest.getValue() : oldest.replaces();
    return Optional.of(
        new AwaitedRow(database, mayBeOther || wasWritten ? part : null, wasWritten));
  }

  /** For a worker. A digest shows that the part was written, even if a column has altered it. */
  boolean isMetBy(HeldRow row, Databases databases) {
    if (!row.hasValue()) {
      return true;
    } else if (wasWritten) {
      return !hasChangedSinceWrite(row)
          || (part != null && databases.matches(database, part, row.getValue()));
    }
    boolean isAsWritten =
        row.getSince() == HeldRow.Since.UNCHANGED && row.getUnwrittenColumnsCount() == 0;
    return !row.getValue().isEmpty()
        && (part == null || isAsWritten || databases.matches(database, part, row.getValue()));
  }

  /** Own statements may round, sort and leave out, so only their read-back shows a change. */
  private boolean hasChangedSinceWrite(HeldRow row) {
    return row.getSince() == HeldRow.Since.CHANGED
        && (!database.getJdbc().hasStatements() || row.getUnlikeReadBack());
  }

  private static boolean hasRowsApartFromTokens(Database database) {
    return database.getJdbc().hasColumns()
        || !database.getJdbc().getStatements().getRead().isBlank();
  }
}
