package io.fencepost.node.storage.records;

import java.util.Arrays;

/**
 * Each key's {@link Place}, at 32 to 64 bytes a key and with nothing for the collector to follow.
 * It is many small tables, so that growing one is never a pause. Any thread may use it. Keys are
 * never removed, because an entity's tokens must outlive its data.
 */
final class Index {
  private static final int TABLE_BITS = 12;

  private final Table[] tables = new Table[1 << TABLE_BITS];

  Index() {
    Arrays.setAll(tables, unused -> new Table());
  }

  long get(Fingerprint key) {
    return tableOf(key).get(key);
  }

  /** Returns the place that it had. */
  long put(Fingerprint key, long place) {
    return tableOf(key).put(key, place);
  }

  /** Unless it has been written again meanwhile. */
  boolean move(Fingerprint key, long from, long to) {
    return tableOf(key).move(key, from, to);
  }

  private Table tableOf(Fingerprint key) {
    return tables[(int) (key.high() >>> Long.SIZE - TABLE_BITS)];
  }

  /** Open addressing. A slot is three longs: the fingerprint's halves, and the place. */
  private static final class Table {
    private static final int SLOT = 3;
    private static final int PLACE = 2;

    private long[] slots = new long[4 * SLOT];
    private int keys;

    synchronized long get(Fingerprint key) {
      return slots[find(key.high(), key.low()) + PLACE];
    }

    synchronized long put(Fingerprint key, long place) {
      long before = set(key.high(), key.low(), place);
      if (before == Place.NOWHERE && ++keys > slots.length / SLOT * 3 / 4) {
        grow();
      }
      return before;
    }

    synchronized boolean move(Fingerprint key, long from, long to) {
      return get(key) == from && put(key, to) == from;
    }

    private long set(long high, long low, long place) {
      int at = find(high, low);
      long before = slots[at + PLACE];
      slots[at] = high;
      slots[at + 1] = low;
      slots[at + PLACE] = place;
      return before;
    }

    /** The key's slot, or the empty one that it would take. */
    private int find(long high, long low) {
      int mask = slots.length / SLOT - 1;
      for (int slot = (int) low & mask; ; slot = slot + 1 & mask) {
        int at = slot * SLOT;
        if (slots[at + PLACE] == Place.NOWHERE || slots[at] == high && slots[at + 1] == low) {
          return at;
        }
      }
    }

    private void grow() {
      long[] old = slots;
      slots = new long[2 * old.length];
      for (int at = 0; at < old.length; at += SLOT) {
        if (old[at + PLACE] != Place.NOWHERE) {
          set(old[at], old[at + 1], old[at + PLACE]);
        }
      }
    }
  }
}
