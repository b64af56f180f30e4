package io.fencepost.core.port;

import org.jspecify.annotations.Nullable;

/**
 * Tables of keys in unsigned byte order. Only replay writes, on the shard's thread; workers read
 * too, and see every write that has returned. Nothing here need be durable, since the last snapshot
 * and the log can rebuild it.
 */
public interface Storage {
  enum Table {
    /** Only {@link #get} and {@link #put} apply to this one. */
    RECORDS,
    RECEIPTS,
    BACKLOG,
    PARKED
  }

  /** Looks at one row of a scan, and says whether to go on. */
  interface Visitor {
    boolean visit(byte[] key, byte[] value);
  }

  byte @Nullable [] get(Table table, byte[] key);

  void put(Table table, byte[] key, byte[] value);

  void delete(Table table, byte[] key);

  /** Deletes the keys that are at least {@code from} and below {@code until}. */
  void deleteRange(Table table, byte[] from, byte[] until);

  /** Visits those keys in order, as of one moment. Returns false if the visitor stopped it. */
  boolean scan(Table table, byte[] from, byte[] until, Visitor visitor);
}
