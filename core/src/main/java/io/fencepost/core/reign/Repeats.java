package io.fencepost.core.reign;

import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Receipts;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.core.state.ShardState;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Receipt;
import io.fencepost.protocol.Saved;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the repeat of a patch may still see of its receipt. */
final class Repeats {
  private Repeats() {}

  /** Without the parts that have been deleted since, by themselves or with their database. */
  static Receipt shown(Receipt receipt, String entity, ShardState state) {
    Saved saved = receipt.getSaved();
    if (saved.getPartsCount() == 0 && saved.getUnknownPartsCount() == 0) {
      return receipt;
    }
    // An earlier version took no note of deletions.
    RecordDraft record = new RecordDraft(state.records().read(entity));
    Predicate<Part> isGone =
        part -> {
          ApplyQueue queue = queueOf(part.getDatabase(), saved, state);
          if (queue == null) {
            return true;
          }
          int database = queue.database().getId();
          return !part.getValue().isEmpty()
              && (record.value(database).isEmpty()
                  || state.receipts().wasDeletedAfter(saved.getVersion(), entity, database));
        };
    Saved.Builder shown = Receipts.withoutParts(saved, isGone).toBuilder().clearUnknownParts();
    saved.getUnknownPartsList().stream()
        .filter(name -> queueOf(name, saved, state) != null)
        .forEach(shown::addUnknownParts);
    return receipt.toBuilder().setSaved(shown).build();
  }

  /** A receipt names its parts, and such a name may be gone by now, or be another database's. */
  private static @Nullable ApplyQueue queueOf(String database, Saved saved, ShardState state) {
    ApplyQueue queue = state.queues().named(database);
    return queue != null && queue.existedAt(saved.getVersion()) ? queue : null;
  }
}
