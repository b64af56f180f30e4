package io.fencepost.node.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.core.port.Storage.Visitor;
import io.fencepost.node.base.DamagedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteOptions;

/** One open RocksDB with a shard's tables. It has no WAL of its own: the intent log is that. */
final class Rocks implements AutoCloseable {
  private static final byte[] LOG_INDEX = {'i'};
  private static final long POLL_NANOS = 1_000_000;

  private final RocksDB db;
  private final List<ColumnFamilyHandle> families;
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);

  private final CompactRangeOptions compacting =
      new CompactRangeOptions().setExclusiveManualCompaction(false);

  private Rocks(RocksDB db, List<ColumnFamilyHandle> families) {
    this.db = db;
    this.families = families;
  }

  static Rocks open(Path folder) {
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try {
      return new Rocks(
          RocksDB.open(RocksOptions.DATABASE, folder.toString(), RocksOptions.FAMILIES, families),
          families);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** The latest {@link #markLogIndex} that the folder's files hold. */
  static long logIndexIn(Path folder) throws RocksDBException {
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try (RocksDB db =
        RocksDB.openReadOnly(
            RocksOptions.GLANCE,
            folder.toString(),
            RocksOptions.FAMILIES.subList(0, 1),
            families)) {
      byte[] index = db.get(LOG_INDEX);
      families.forEach(ColumnFamilyHandle::close);
      return index == null ? 0 : Longs.fromByteArray(index);
    }
  }

  static RuntimeException failure(RocksDBException e) {
    if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.IOError) {
      return new UncheckedIOException(new IOException(e.getMessage(), e));
    }
    return e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption
        ? new DamagedDataException("The shard's state is damaged: " + e.getMessage(), e)
        : new IllegalStateException("The shard's state cannot be used: " + e.getMessage(), e);
  }

  RocksDB db() {
    return db;
  }

  /** Comes before the entry's own writes, so that files which hold any of them hold this too. */
  void markLogIndex(long index) {
    try {
      db.put(unlogged, LOG_INDEX, Longs.toByteArray(index));
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Sets aside all that has been written so far, to be flushed in the background. */
  void beginFlush() {
    try (FlushOptions options =
        new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
      db.flush(options, families);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  void awaitFlush() throws RocksDBException {
    while (isFlushing()) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  private boolean isFlushing() throws RocksDBException {
    if (db.getLongProperty("rocksdb.background-errors") > 0) {
      throw new UncheckedIOException(new IOException("RocksDB could not write a file"));
    }
    for (ColumnFamilyHandle family : families) {
      if (db.getLongProperty(family, "rocksdb.num-immutable-mem-table") > 0) {
        return true;
      }
    }
    return false;
  }

  byte @Nullable [] get(Table table, byte[] key) {
    try {
      return db.get(family(table), key);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  void put(Table table, byte[] key, byte[] value) {
    try {
      db.put(family(table), unlogged, key, value);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  void delete(Table table, byte[] key) {
    try {
      db.delete(family(table), unlogged, key);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  void deleteRange(Table table, byte[] from, byte[] until) {
    try {
      db.deleteRange(family(table), unlogged, from, until);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Gives back the disk of deleted rows. False if that was called off. */
  boolean compact(Table table, byte[] from, byte[] until) {
    try {
      db.compactRange(family(table), from, until, compacting);
      return true;
    } catch (RocksDBException e) {
      if (compacting.canceled()) {
        return false;
      }
      throw failure(e);
    }
  }

  /** For good, so that closing need not wait. */
  void callOffCompacting() {
    compacting.setCanceled(true);
  }

  boolean scan(Table table, byte[] from, byte[] until, Visitor visitor) {
    try (Slice bound = new Slice(until);
        ReadOptions options = new ReadOptions().setIterateUpperBound(bound).setFillCache(false);
        RocksIterator rows = db.newIterator(family(table), options)) {
      for (rows.seek(from); rows.isValid(); rows.next()) {
        if (!visitor.visit(rows.key(), rows.value())) {
          return false;
        }
      }
      rows.status();
      return true;
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    families.forEach(ColumnFamilyHandle::close);
    db.close();
    unlogged.close();
    compacting.close();
  }

  private ColumnFamilyHandle family(Table table) {
    int index = RocksOptions.TABLES.indexOf(table);
    checkArgument(index >= 0, "RocksDB does not hold %s", table);
    return families.get(index + 1);
  }
}
