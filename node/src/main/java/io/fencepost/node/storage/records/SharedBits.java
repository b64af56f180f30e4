package io.fencepost.node.storage.records;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Which {@linkplain Parts#bit bits} stand for more than one database in a store's rows. A row's
 * databases are noted before the index has it, so any other bit names its database for certain. Any
 * thread may use it.
 */
final class SharedBits {
  private static final long NONE = 0;

  /** For each bit, its first database, with a mark that tells it from none. */
  private final AtomicLongArray owners = new AtomicLongArray(Integer.SIZE);

  private final AtomicInteger shared = new AtomicInteger();

  void note(int database) {
    int bit = Parts.bit(database);
    int at = Integer.numberOfTrailingZeros(bit);
    long owner = (long) database << 1 | 1;
    if (owners.get(at) == NONE) {
      owners.compareAndSet(at, NONE, owner);
    }
    if (owners.get(at) != owner && !includeAny(bit)) {
      shared.accumulateAndGet(bit, (bits, more) -> bits | more);
    }
  }

  boolean includeAny(int bits) {
    return (shared.get() & bits) != 0;
  }
}
