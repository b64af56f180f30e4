package io.fencepost.core.courier;

import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.List;

/** One offer to a database. The entries of a chain stand together and in order. */
final class Batch {
  static final int MAX_ENTRIES = 2_000;
  static final int FULL_BYTES = 1 << 20;

  /** Kinds are never mixed, so that what has had no trouble waits for nothing that has. */
  enum Kind {
    USUAL,
    /** Of chains whose last offer got no verdict. */
    REPEAT,
    /** Of updates that have failed. See {@link Retries}. */
    RETRY,
    /** Of live updates, beside those that go in the order of commits. See {@link FastLane}. */
    OUT_OF_TURN
  }

  record Item(Chain chain, QueueEntry entry) {}

  final List<Item> items = new ArrayList<>();
  final Kind kind;

  /** Whether it has chains without a live update. Only of a usual batch. */
  boolean hasBacklog;

  private long bytes;

  Batch(Kind kind) {
    this.kind = kind;
  }

  void add(Chain chain, QueueEntry entry) {
    items.add(new Item(chain, entry));
    bytes += entry.bytes();
  }

  boolean isFull() {
    return items.size() >= MAX_ENTRIES || bytes >= FULL_BYTES;
  }

  boolean isHalfFull() {
    return 2 * items.size() >= MAX_ENTRIES || 2 * bytes >= FULL_BYTES;
  }

  /** Whether it is mostly of updates that have waited already. */
  boolean isCatchingUp() {
    return hasBacklog || kind == Kind.REPEAT;
  }

  List<Write> writes(ApplyQueue queue) {
    return items.stream().map(Item::entry).map(queue::toWrite).toList();
  }

  /** Whether the item is the last of its chain. */
  boolean endsChain(int index) {
    return index + 1 == items.size() || items.get(index + 1).chain() != items.get(index).chain();
  }
}
