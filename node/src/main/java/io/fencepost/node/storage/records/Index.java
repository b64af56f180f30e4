package io.fencepost.node.storage.records;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.fencepost.node.storage.memory.Pages;
import io.fencepost.protocol.HashRange;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Each key's {@link Chain}, at 100 to 130 bytes a key, outside the heap. It is many small tables,
 * so that growing one is never a pause. Each has a slice of the shard's range, so that a split
 * hands over whole tables. Any thread may use it. No key of its range is ever removed, because an
 * entity's tokens must outlive its data.
 */
final class Index {
  /** So a node that holds every shard has 4,096 tables, however many shards there are. */
  private static final int WIDEST_SLICE_BITS = 20;

  private static final int LEAST_TABLE_BITS = 5;

  final SharedBits sharedBits;

  private final IndexTable[] tables;
  private final long firstTableFrom;
  private final int sliceBits;
  private final Segments segments;

  /** Fair, so that a split waits for one table's count and not for all. */
  private final Lock splitting = new ReentrantLock(true);

  private final long from;
  private volatile long until;
  private volatile int countedTables;

  /**
   * @param segments is told which of its rows are in their keys' chains
   */
  Index(HashRange range, Segments segments, Pages memory) {
    this.segments = segments;
    sharedBits = new SharedBits();
    from = range.getFrom();
    until = range.getUntil();
    firstTableFrom = from;
    int rangeBits = LongMath.log2(until - from, RoundingMode.CEILING);
    sliceBits = Ints.constrainToRange(rangeBits - LEAST_TABLE_BITS, 0, WIDEST_SLICE_BITS);
    tables = new IndexTable[tableNumber(until - 1) + 1];
    Arrays.setAll(tables, unused -> new IndexTable(segments, memory));
    countedTables = tables.length;
  }

  private Index(Index parent, long at, long until, Segments segments) {
    this.segments = segments;
    sharedBits = parent.sharedBits;
    from = at;
    this.until = until;
    sliceBits = parent.sliceBits;
    int first = parent.tableNumber(at);
    firstTableFrom = parent.firstTableFrom + ((long) first << sliceBits);
    tables = new IndexTable[tableNumber(until - 1) + 1];
    Arrays.setAll(tables, each -> parent.tables[first + each].takeFrom(at, segments));
  }

  boolean covers(Fingerprint key) {
    return from <= key.keyHash() && key.keyHash() < until;
  }

  Chain get(Fingerprint key) {
    return covers(key) ? tableOf(key).get(key) : Chain.EMPTY;
  }

  /** 0 for a key without rows. */
  long versionOf(Fingerprint key) {
    return tableOf(key).versionOf(key);
  }

  /** Enters a key that has no rows yet, so that a scan finds it. */
  void reserve(Fingerprint key) {
    tableOf(key).reserve(key);
  }

  HashRange range() {
    return HashRange.newBuilder().setFrom(from).setUntil(until).build();
  }

  /** What to {@link #put} for a row with those parts. */
  int bitsFor(Parts parts) {
    return parts.notedIn(sharedBits).heavy();
  }

  /**
   * The row with the highest version ends its chain. The cleaner moves rows one by one, so a load
   * may meet a chain's rows in any order; but of those at one depth, it meets the latest last.
   */
  void put(Fingerprint key, long version, int depth, long place, int parts) {
    tableOf(key).put(key, version, depth, place, parts);
  }

  void setTicket(Fingerprint key, long ticket) {
    tableOf(key).setTicket(key, ticket);
  }

  /** Unless the key has had another version or ticket since its chain was seen. */
  void offerTicket(Fingerprint key, Chain seen, long ticket) {
    tableOf(key).offerTicket(key, seen, ticket);
  }

  /** Gives its memory back. */
  void close() {
    Arrays.stream(tables).forEach(IndexTable::close);
  }

  /** Unless the row has been superseded or given away meanwhile. */
  void move(Fingerprint key, int depth, long from, long to, int parts) {
    tableOf(key).move(key, depth, from, to, parts);
  }

  /**
   * Gives away the keys from that hash on. To count which rows each half still has would take a
   * pass over all keys, so neither tells its segments anything until {@link #recount}.
   */
  Index split(long at, Segments ofChild) {
    checkArgument(from < at && at < until, "%s does not divide %s to %s", at, from, until);
    long childUntil = until;
    until = at; // First, so that a reader who misses a key's chain can tell why.
    Index child = new Index(this, at, childUntil, ofChild);
    splitting.lock();
    try {
      for (IndexTable table : tables) {
        table.stopCounting();
      }
      countedTables = 0;
      segments.all().forEach(segment -> segment.liveBytes.set(0));
    } finally {
      splitting.unlock();
    }
    return child;
  }

  /** Each step takes the keys that one table has between those hashes at that moment. */
  Iterable<List<Fingerprint>> slicesBetween(long fromHash, long untilHash) {
    long first = Math.max(fromHash, from);
    long end = Math.min(untilHash, until);
    List<IndexTable> slices =
        first < end
            ? Arrays.asList(tables).subList(tableNumber(first), tableNumber(end - 1) + 1)
            : List.of();
    return Iterables.transform(slices, table -> table.keysBetween(first, end));
  }

  boolean isCounted() {
    return countedTables == tables.length;
  }

  /** It holds up one table at a time. */
  void recount() {
    while (!isCounted()) {
      splitting.lock();
      try {
        int next = countedTables;
        tables[next].startCounting();
        countedTables = next + 1;
      } finally {
        splitting.unlock();
      }
    }
  }

  int tables() {
    return tables.length;
  }

  /** Keys with different numbers never wait for each other. */
  int tableNumber(Fingerprint key) {
    return tableNumber(key.keyHash());
  }

  private int tableNumber(long keyHash) {
    return (int) (keyHash - firstTableFrom >>> sliceBits);
  }

  private IndexTable tableOf(Fingerprint key) {
    return tables[tableNumber(key)];
  }
}
