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
 * What a wait must find in a row for which no token vouches. A token vouches only for a part that
 * was written under it, and by today's mapping. An imported part was not, nor was one from before
 * the mapping changed.
 *
 * @param part null if a queued update has replaced it, so that only its presence is known
 */
record AwaitedRow(Database database, @Nullable ByteString part) {
  /**
   * Empty if the token is enough.
   *
   * @param oldest the entity's first queued update
   */
  static Optional<AwaitedRow> of(
      ApplyQueue queue, String entity, StoredPart latest, @Nullable QueueEntry oldest) {
    long valueToken = RecordDraft.valueTokenOf(latest);
    long written = oldest == null ? valueToken : Math.min(valueToken, oldest.previous());
    boolean isPresent = oldest == null ? !latest.getValue().isEmpty() : !oldest.first();
    boolean isVouchedFor =
        written > 0 && !queue.predatesMapping(written) && !queue.database().getMovedToEmptyTable();
    if (!isPresent || isVouchedFor || queue.givenUp().contains(entity, written)) {
      return Optional.empty();
    }
    ByteString part =
        oldest == null || written == valueToken ? latest.getValue() : oldest.replaces();
    boolean mayBeOther = written == 0 || queue.predatesMapping(written);
    return Optional.of(new AwaitedRow(queue.database(), mayBeOther ? part : null));
  }

  /** For a worker. A digest shows that the part was written, even if a column has altered it. */
  boolean isMetBy(HeldRow row, Databases databases) {
    if (!row.hasValue()) {
      return true;
    }
    boolean isAsWritten =
        row.getSince() == HeldRow.Since.UNCHANGED && row.getUnwrittenColumnsCount() == 0;
    return !row.getValue().isEmpty()
        && (part == null || isAsWritten || databases.matches(database, part, row.getValue()));
  }
}
