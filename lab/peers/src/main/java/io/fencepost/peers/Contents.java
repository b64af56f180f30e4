package io.fencepost.peers;

import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** All that a peer holds after a run. */
public interface Contents {
  /** A part that waits to be delivered to its database. */
  record OutboxEntry(int entity, long version, Part part) {}

  /** Gives each record with its entity. */
  void forEachRecord(ObjIntConsumer<StoredRecord> visitor);

  void forEachOutboxEntry(Consumer<OutboxEntry> visitor);
}
