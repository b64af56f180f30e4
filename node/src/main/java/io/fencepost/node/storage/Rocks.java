package io.fencepost.node.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.core.port.Storage.Visitor;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.base.FailedReadException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteOptions;

/**
 * One open RocksDB with a shard's tables. It has no WAL of its own: the intent log is that. No
 * write to it stalls. It is the writer who must pause, while {@link Flushes} has no room.
 */
final class Rocks implements AutoCloseable {
  private static final byte[] LOG_INDEX = {'i'};

  final Flushes flushes;

  private final RocksDB db;
  private final List<ColumnFamilyHandle> families;
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);

  /** A backlog's rows are read once, and would only push others out of the cache. */
  private final ReadOptions uncached = new ReadOptions().setFillCache(false);

  private final CompactRangeOptions compacting =
      new CompactRangeOptions().setExclusiveManualCompaction(false);

  private final CompactRangeOptions rewriting =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(BottommostLevelCompaction.kForce);

  private Rocks(RocksDB db, List<ColumnFamilyHandle> families, WriteBuffers buffers) {
    flushes = new Flushes(db, families, buffers);
    this.db = db;
    this.families = families;
  }

  static Rocks open(Path folder, Stores node) {
    RocksOptions options = node.rocksOptions;
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try {
      return new Rocks(
          RocksDB.open(options.database, folder.toString(), options.families, families),
          families,
          node.writeBuffers);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** The latest {@link #markLogIndex} that the folder's files hold. */
  static long logIndexIn(Path folder, RocksOptions options) throws RocksDBException {
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try (RocksDB db =
        RocksDB.openReadOnly(
            options.glance, folder.toString(), options.families.subList(0, 1), families)) {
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

  static RuntimeException failedRead(RocksDBException e) {
    RuntimeException failure = failure(e);
    return failure instanceof UncheckedIOException
        ? new UncheckedIOException(new FailedReadException(failure))
        : failure;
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

  byte @Nullable [] get(Table table, byte[] key) {
    try {
      return table == Table.BACKLOG
          ? db.get(family(table), uncached, key)
          : db.get(family(table), key);
    } catch (RocksDBException e) {
      throw failedRead(e);
    }
  }

  /** The supplier must be called once, unless this is closed first. */
  Supplier<List<byte @Nullable []>> getLater(Table table, List<byte[]> keys) {
    Snapshot now = db.getSnapshot();
    return () -> {
      try (ReadOptions options = new ReadOptions().setSnapshot(now).setFillCache(false)) {
        return db.multiGetAsList(options, Collections.nCopies(keys.size(), family(table)), keys);
      } catch (RocksDBException damaged) {
        // These rows are deleted by now. Damage to any other is for its reader, or a scrub, to
        // find.
        return List.of();
      } finally {
        db.releaseSnapshot(now);
      }
    };
  }

  void put(Table table, byte[] key, byte[] value) {
    try {
      db.put(family(table), unlogged, key, value);
      flushes.written(key.length + value.length);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  void delete(Table table, byte[] key) {
    try {
      db.delete(family(table), unlogged, key);
      flushes.written(key.length);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  void deleteRange(Table table, byte[] from, byte[] until) {
    try {
      db.deleteRange(family(table), unlogged, from, until);
      flushes.written(from.length + until.length);
      flushes.rangeDeleted();
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** An estimate, which includes deleted rows that have not been compacted away. */
  long fileBytes(Table table, byte[] from, byte[] until) {
    try (Slice start = new Slice(from);
        Slice limit = new Slice(until)) {
      List<Range> range = List.of(new Range(start, limit));
      return db.getApproximateSizes(family(table), range, SizeApproximationFlag.INCLUDE_FILES)[0];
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

  /** Writes every file anew, without the rows that were replaced or deleted. */
  void rewrite() {
    try {
      for (ColumnFamilyHandle family : families) {
        db.compactRange(family, null, null, rewriting);
      }
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** As {@link SmallTables#mergeSome}, in each family. */
  void mergeSmallTables(long mostBytes) {
    try {
      for (ColumnFamilyHandle family : families) {
        SmallTables.mergeSome(db, family, mostBytes);
      }
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** For good, so that closing need not wait. */
  void callOffCompacting() {
    compacting.setCanceled(true);
    rewriting.setCanceled(true);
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
      throw failedRead(e);
    }
  }

  @Override
  public void close() {
    flushes.close();
    families.forEach(ColumnFamilyHandle::close);
    db.close();
    unlogged.close();
    uncached.close();
    compacting.close();
    rewriting.close();
  }

  private ColumnFamilyHandle family(Table table) {
    int index = RocksOptions.TABLES.indexOf(table);
    checkArgument(index >= 0, "RocksDB does not hold %s", table);
    return families.get(index + 1);
  }
}
