package io.fencepost.node.storage.records;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Changes that are not rows yet, one for each key. The shard's thread fills it, and then hands it
 * to the {@link RecordWriter}. Any thread may read it.
 */
final class Memtable {
  private static final int FULL_BYTES = 4 << 20;
  private static final int HEAP_BYTES_PER_CHANGE = 150;

  record Change(byte[] key, long follows, long version, byte[] value, UnaryOperator<byte[]> fold) {
    private Change then(Change later) {
      return new Change(key, follows, later.version, Parts.merge(value, later.value), later.fold);
    }

    int bytes() {
      return HEAP_BYTES_PER_CHANGE + key.length + value.length;
    }
  }

  private final Map<Fingerprint, Change> changes;

  /** Of all that was added. A busy entity's changes merge, but must reach the disk all the same. */
  private int bytes;

  Memtable(int expectedKeys) {
    changes = new ConcurrentHashMap<>(expectedKeys);
  }

  int bytes() {
    return bytes;
  }

  int keys() {
    return changes.size();
  }

  boolean hasRoomFor(Change change) {
    return bytes == 0 || bytes + change.bytes() <= FULL_BYTES;
  }

  void add(Fingerprint key, Change change) {
    changes.merge(key, change, Change::then);
    bytes += change.bytes();
  }

  @Nullable Change get(Fingerprint key) {
    return changes.get(key);
  }

  Iterable<Map.Entry<Fingerprint, Change>> changes() {
    return changes.entrySet();
  }
}
