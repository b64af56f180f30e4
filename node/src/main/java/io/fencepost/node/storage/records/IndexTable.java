package io.fencepost.node.storage.records;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.node.storage.memory.Pages;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * One slice of an {@link Index}, by open addressing in {@link Pages}. A slot is the fingerprint's
 * halves, the version (never 0), the cache's ticket, the places, and each row's {@link
 * Parts#heavy}. A key's slot does not depend on its key hash, so keys that were chosen to share one
 * only make this table larger. Its pages are touched only under its lock.
 */
final class IndexTable {
  private static final int VERSION = 2;
  private static final int TICKET = 3;
  private static final int PLACES = 4;
  private static final int PARTS = PLACES + Chain.MAX_ROWS;
  private static final int SLOT = PARTS + Chain.MAX_ROWS / 2;
  private static final int SLOTS_PER_PAGE = Pages.LONGS / SLOT;
  private static final long NO_ROWS_YET = -1;
  private static final long ABSENT = -1;
  private static final int[] NO_PAGES = {};

  private final Segments segments;
  private final Pages memory;
  private int[] pages = NO_PAGES;
  private int keys;

  /** Bounds on the key hashes here, which spare a split from looking at them. */
  private long lowestHash = Long.MAX_VALUE;

  private long highestHash = -1;

  /** Whether the segments' live bytes include this table's rows. */
  private boolean counting = true;

  private boolean closed;

  IndexTable(Segments segments, Pages memory) {
    this.segments = segments;
    this.memory = memory;
  }

  synchronized Chain get(Fingerprint key) {
    long at = find(key);
    if (at == ABSENT || memory.get(at + VERSION) == NO_ROWS_YET) {
      return Chain.EMPTY;
    }
    int[] parts = new int[rows(at)];
    long[] places = new long[parts.length];
    for (int depth = 0; depth < parts.length; depth++) {
      parts[depth] = parts(at, depth);
      places[depth] = memory.get(at + PLACES + depth);
    }
    return new Chain(memory.get(at + VERSION), memory.get(at + TICKET), places, parts);
  }

  synchronized long versionOf(Fingerprint key) {
    long at = find(key);
    return at == ABSENT ? 0 : Math.max(0, memory.get(at + VERSION));
  }

  synchronized void reserve(Fingerprint key) {
    slotFor(key);
  }

  synchronized void put(Fingerprint key, long version, int depth, long place, int parts) {
    long at = slotFor(key);
    count(at, -1);
    if (version > memory.get(at + VERSION)) {
      memory.set(at + VERSION, version);
      for (int later = depth + 1; later < Chain.MAX_ROWS; later++) {
        set(at, later, Place.NOWHERE, 0);
      }
      set(at, depth, place, parts);
    } else if (depth < rows(at) - 1) {
      set(at, depth, place, parts);
    }
    count(at, 1);
  }

  synchronized void setTicket(Fingerprint key, long ticket) {
    long at = find(key);
    if (at != ABSENT) {
      memory.set(at + TICKET, ticket);
    }
  }

  synchronized void offerTicket(Fingerprint key, Chain seen, long ticket) {
    long at = find(key);
    if (at != ABSENT
        && memory.get(at + VERSION) == seen.version
        && memory.get(at + TICKET) == seen.ticket) {
      memory.set(at + TICKET, ticket);
    }
  }

  synchronized void move(Fingerprint key, int depth, long from, long to, int parts) {
    long at = find(key);
    if (at != ABSENT && memory.get(at + PLACES + depth) == from) {
      count(at, depth, -1);
      set(at, depth, to, parts);
      count(at, depth, 1);
    }
  }

  /** Those whose hash is at least {@code from} and below {@code until}, in no order. */
  synchronized List<Fingerprint> keysBetween(long from, long until) {
    checkOpen();
    List<Fingerprint> found = new ArrayList<>();
    forEachSlot(
        pages,
        at -> {
          if (from <= keyHash(at) && keyHash(at) < until) {
            found.add(new Fingerprint(memory.get(at), memory.get(at + 1)));
          }
        });
    return found;
  }

  /** Moves the keys from that hash on into a new table, which does not count yet. */
  synchronized IndexTable takeFrom(long keyHash, Segments ofTaker) {
    IndexTable taken = new IndexTable(ofTaker, memory);
    taken.counting = false;
    if (highestHash < keyHash) {
      return taken;
    }
    int[] all = pages;
    if (lowestHash >= keyHash) {
      taken.pages = all;
      taken.keys = keys;
      taken.lowestHash = lowestHash;
      taken.highestHash = highestHash;
      clear(NO_PAGES);
    } else {
      taken.clear(memory.take(all.length));
      clear(memory.take(all.length));
      forEachSlot(all, at -> (keyHash(at) < keyHash ? this : taken).addCopy(at));
      memory.giveBack(all);
    }
    return taken;
  }

  synchronized void stopCounting() {
    counting = false;
  }

  synchronized void startCounting() {
    counting = true;
    forEachSlot(pages, at -> count(at, 1));
  }

  /** From now on it throws, rather than say that a key has no record. */
  synchronized void close() {
    closed = true;
    if (pages.length > 0) {
      memory.giveBack(pages);
      clear(NO_PAGES);
    }
  }

  private void checkOpen() {
    checkState(!closed, "The records have been closed");
  }

  private void forEachSlot(int[] ofPages, LongConsumer action) {
    for (int slot = 0; slot < ofPages.length * SLOTS_PER_PAGE; slot++) {
      long at = address(ofPages, slot);
      if (memory.get(at + VERSION) != 0) {
        action.accept(at);
      }
    }
  }

  private void clear(int[] emptyPages) {
    pages = emptyPages;
    keys = 0;
    lowestHash = Long.MAX_VALUE;
    highestHash = -1;
  }

  private void addCopy(long source) {
    long at = probe(memory.get(source), memory.get(source + 1));
    for (int each = 0; each < SLOT; each++) {
      memory.set(at + each, memory.get(source + each));
    }
    added(at);
  }

  private void added(long at) {
    lowestHash = Math.min(lowestHash, keyHash(at));
    highestHash = Math.max(highestHash, keyHash(at));
    keys++;
  }

  private long keyHash(long at) {
    return Fingerprint.keyHashIn(memory.get(at));
  }

  private int rows(long at) {
    int rows = Chain.MAX_ROWS;
    while (rows > 0 && memory.get(at + PLACES + rows - 1) == Place.NOWHERE) {
      rows--;
    }
    return rows;
  }

  private int parts(long at, int depth) {
    return (int) (memory.get(at + PARTS + depth / 2) >>> depth % 2 * Integer.SIZE);
  }

  private void set(long at, int depth, long place, int parts) {
    memory.set(at + PLACES + depth, place);
    long flipped = Integer.toUnsignedLong(parts(at, depth) ^ parts);
    long pair = at + PARTS + depth / 2;
    memory.set(pair, memory.get(pair) ^ flipped << depth % 2 * Integer.SIZE);
  }

  private void count(long at, int sign) {
    for (int depth = 0; depth < Chain.MAX_ROWS; depth++) {
      count(at, depth, sign);
    }
  }

  /** Adds what is live in a row to its segment, or takes it away. */
  private void count(long at, int depth, int sign) {
    long place = memory.get(at + PLACES + depth);
    if (counting && place != Place.NOWHERE) {
      int laterParts = 0;
      for (int later = depth + 1; later < Chain.MAX_ROWS; later++) {
        laterParts |= parts(at, later);
      }
      int replacedBytes = Chain.replacedBytes(place, parts(at, depth), laterParts);
      segments.countLive(Place.handle(place), sign * (Place.length(place) - replacedBytes));
    }
  }

  private long slotFor(Fingerprint key) {
    long at = find(key);
    if (at == ABSENT) {
      if (keys >= (long) pages.length * SLOTS_PER_PAGE * 4 / 5) {
        grow();
      }
      at = probe(key.high(), key.low());
      memory.set(at, key.high());
      memory.set(at + 1, key.low());
      memory.set(at + VERSION, NO_ROWS_YET);
      added(at);
    }
    return at;
  }

  private long find(Fingerprint key) {
    if (keys == 0) {
      checkOpen();
      return ABSENT;
    }
    long at = probe(key.high(), key.low());
    return memory.get(at + VERSION) == 0 ? ABSENT : at;
  }

  /** The key's slot, or the empty one that it would take. */
  private long probe(long high, long low) {
    int slots = pages.length * SLOTS_PER_PAGE;
    int slot = (int) ((low >>> Integer.SIZE) * slots >>> Integer.SIZE);
    while (true) {
      long at = address(pages, slot);
      if (memory.get(at + VERSION) == 0 || (memory.get(at) == high && memory.get(at + 1) == low)) {
        return at;
      }
      slot = slot + 1 == slots ? 0 : slot + 1;
    }
  }

  private void grow() {
    int[] old = pages;
    clear(memory.take(old.length + old.length / 4 + 1));
    forEachSlot(old, this::addCopy);
    memory.giveBack(old);
  }

  private static long address(int[] ofPages, int slot) {
    return Pages.address(ofPages[slot / SLOTS_PER_PAGE]) + slot % SLOTS_PER_PAGE * SLOT;
  }
}
