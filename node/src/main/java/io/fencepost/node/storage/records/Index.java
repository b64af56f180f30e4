package io.fencepost.node.storage.records;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Each key's {@link Chain}, at 70 to 105 bytes a key and with nothing for the collector to follow.
 * It is many small tables, so that growing one is never a pause. Any thread may use it. Keys are
 * never removed, because an entity's tokens must outlive its data.
 */
final class Index {
  private static final int TABLE_BITS = 12;

  private final Table[] tables = new Table[1 << TABLE_BITS];
  private final LongConsumer superseded;

  /**
   * @param superseded is told of each place that is not, or is no longer, in its key's chain
   */
  Index(LongConsumer superseded) {
    this.superseded = superseded;
    Arrays.setAll(tables, unused -> new Table());
  }

  Chain get(Fingerprint key) {
    return tableOf(key).get(key);
  }

  /**
   * The row with the highest version ends its chain. The cleaner moves rows one by one, so a load
   * may meet a chain's rows in any order; but of those at one depth, it meets the latest last.
   */
  void put(Fingerprint key, long version, int depth, long place) {
    tableOf(key).put(key, version, depth, place);
  }

  /** Unless the row has been superseded meanwhile. */
  void move(Fingerprint key, int depth, long from, long to) {
    tableOf(key).move(key, depth, from, to);
  }

  /** Keys with different numbers never wait for each other. */
  static int tableNumber(Fingerprint key) {
    return (int) (key.high() >>> Long.SIZE - TABLE_BITS);
  }

  private Table tableOf(Fingerprint key) {
    return tables[tableNumber(key)];
  }

  /** Open addressing. A slot is the fingerprint's halves, the version (never 0), and the places. */
  private final class Table {
    private static final int VERSION = 2;
    private static final int PLACES = 3;
    private static final int SLOT = PLACES + Chain.MAX_ROWS;

    private long[] slots = new long[4 * SLOT];
    private int keys;

    synchronized Chain get(Fingerprint key) {
      int at = find(key.high(), key.low());
      return slots[at + VERSION] == 0
          ? Chain.EMPTY
          : new Chain(
              slots[at + VERSION], Arrays.copyOfRange(slots, at + PLACES, at + PLACES + rows(at)));
    }

    synchronized void put(Fingerprint key, long version, int depth, long place) {
      int at = find(key.high(), key.low());
      long before = slots[at + VERSION];
      if (version > before) {
        slots[at] = key.high();
        slots[at + 1] = key.low();
        slots[at + VERSION] = version;
        for (int later = depth + 1; later < Chain.MAX_ROWS; later++) {
          set(at, later, Place.NOWHERE);
        }
        set(at, depth, place);
      } else if (depth < rows(at) - 1) {
        set(at, depth, place);
      } else {
        superseded.accept(place);
      }
      if (before == 0 && ++keys > slots.length / SLOT * 4 / 5) {
        grow();
      }
    }

    synchronized void move(Fingerprint key, int depth, long from, long to) {
      int at = find(key.high(), key.low());
      if (slots[at + PLACES + depth] == from) {
        set(at, depth, to);
      } else {
        superseded.accept(to);
      }
    }

    private int rows(int at) {
      int rows = Chain.MAX_ROWS;
      while (rows > 0 && slots[at + PLACES + rows - 1] == Place.NOWHERE) {
        rows--;
      }
      return rows;
    }

    private void set(int at, int depth, long place) {
      long before = slots[at + PLACES + depth];
      slots[at + PLACES + depth] = place;
      if (before != Place.NOWHERE) {
        superseded.accept(before);
      }
    }

    /** The key's slot, or the empty one that it would take. */
    private int find(long high, long low) {
      int at = (int) ((low >>> Integer.SIZE) * (slots.length / SLOT) >>> Integer.SIZE) * SLOT;
      while (slots[at + VERSION] != 0 && (slots[at] != high || slots[at + 1] != low)) {
        at = at + SLOT == slots.length ? 0 : at + SLOT;
      }
      return at;
    }

    private void grow() {
      long[] old = slots;
      slots = new long[old.length / SLOT * 3 / 2 * SLOT];
      for (int at = 0; at < old.length; at += SLOT) {
        if (old[at + VERSION] != 0) {
          System.arraycopy(old, at, slots, find(old[at], old[at + 1]), SLOT);
        }
      }
    }
  }
}
