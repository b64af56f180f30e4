package io.fencepost.core.courier;

import io.fencepost.core.state.QueueEntry;
import java.util.ArrayDeque;

/** What a courier has in hand of one entity's updates for its database. */
final class Chain {
  final String entity;
  final ArrayDeque<QueueEntry> fresh = new ArrayDeque<>(1);
  boolean inFlight;
  boolean listed;
  boolean parked;
  long recognised;
  long doubted;
  int unreplayed;

  Chain(String entity) {
    this.entity = entity;
  }

  void offerTo(Batch batch) {
    for (QueueEntry entry : fresh) {
      if (batch.isFull()) {
        return;
      }
      batch.add(this, entry);
    }
  }
}
