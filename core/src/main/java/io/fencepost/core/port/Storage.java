package io.fencepost.core.port;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Tables of keys in unsigned byte order. Only replay writes, on the shard's thread; workers read
 * too, and see every write that has returned. Nothing here need be durable, since the last snapshot
 * and the log can rebuild it.
 */
public interface Storage {
  enum Table {
    /** Only {@link #get}, {@link #amend} and {@link #scanRecords} apply to this one. */
    RECORDS,
    RECEIPTS,
    BACKLOG,
    PARKED,
    BACKLOG_TIMES
  }

  /** Looks at one row of a scan, and says whether to go on. */
  interface Visitor {
    boolean visit(byte[] key, byte[] value);
  }

  byte @Nullable [] get(Table table, byte[] key);

  /**
   * A record's value, which is empty if it has none. Null if the answer might take a read of the
   * disk, and so is better left to a worker.
   */
  default byte @Nullable [] recordIfInMemory(byte[] key) {
    return null;
  }

  /**
   * The values that those keys have now, without waiting for the disk. The supplier is to be called
   * once, on any thread. It gives none if they can no longer be read.
   */
  default Supplier<List<byte @Nullable []>> getLater(Table table, List<byte[]> keys) {
    List<byte @Nullable []> values = new ArrayList<>();
    keys.forEach(key -> values.add(get(table, key)));
    return () -> values;
  }

  /** A record's version, or 0 if it has none. It reads no file. */
  long recordVersion(byte[] key);

  void put(Table table, byte[] key, byte[] value);

  /**
   * Adds a change to the end of a record's value, unless the record is not at the base version; one
   * that was never written is at 0. The version must be higher. Whenever it likes, and on any
   * thread, the storage may keep in place of the value the shorter one that {@code fold} makes of
   * it. Of changes that are {@code StoredRecord}s, it may drop what later ones have replaced. The
   * arrays become the storage's.
   */
  boolean amend(
      byte[] key, long baseVersion, long version, byte[] change, UnaryOperator<byte[]> fold);

  /**
   * Whenever it likes, and on any thread, the storage may put in place of each change or folded
   * value that it now holds the shorter one that {@code shorten} makes of it.
   */
  default void prune(UnaryOperator<byte[]> shorten) {}

  /** Those keys were deleted and took much room, so it is worth some work to get that back. */
  default void reclaim(Table table, byte[] from, byte[] until) {}

  void delete(Table table, byte[] key);

  /** Deletes the keys that are at least {@code from} and below {@code until}. */
  void deleteRange(Table table, byte[] from, byte[] until);

  /** Visits those keys in order, as of one moment. Returns false if the visitor stopped it. */
  boolean scan(Table table, byte[] from, byte[] until, Visitor visitor);

  /**
   * Visits the records whose key hash is at least {@code from} and below {@code until}, in the
   * order of that hash and then of the key. Each is read as it is visited, and one that is first
   * written meanwhile may be missed. Returns false if the visitor stopped it.
   */
  boolean scanRecords(long from, long until, Visitor visitor);
}
