package io.fencepost.core.reign;

import io.fencepost.core.Call;
import io.fencepost.core.state.ApplyQueues;
import io.fencepost.protocol.EntityRecord;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.StoredPart;
import io.fencepost.protocol.StoredRecord;

/**
 * Linearizable reads, which take no lock. An update is acknowledged only once this leader has
 * replayed it, so its replayed state is the latest, provided that it is still the leader.
 */
final class Reads {
  private final Context reign;

  Reads(Context reign) {
    this.reign = reign;
  }

  /** The record as callers see it: by database name, and without deleted parts. */
  static EntityRecord shown(StoredRecord stored, ApplyQueues queues) {
    EntityRecord.Builder record = EntityRecord.newBuilder().setVersion(stored.getVersion());
    for (StoredPart part : stored.getPartsList()) {
      if (!part.getValue().isEmpty()) {
        String database = queues.withId(part.getDatabase()).database().getName();
        record.addParts(Part.newBuilder().setDatabase(database).setValue(part.getValue()));
      }
    }
    return record.build();
  }

  void read(Call call) {
    reign.confirmations().thenWithRecord(call, record -> answer(call, record));
  }

  private void answer(Call call, StoredRecord record) {
    call.answer(Response.newBuilder().setRecord(shown(record, reign.state().queues())));
  }
}
