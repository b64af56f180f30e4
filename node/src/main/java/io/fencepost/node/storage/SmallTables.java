package io.fencepost.node.storage;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;

/**
 * Every snapshot and every backup flushes a table, however little it holds. If the keys rise, as
 * order numbers do, no two overlap. RocksDB then moves them down as they are, and keeps each open.
 */
final class SmallTables {
  private static final long SMALL_BYTES = 8 << 20;

  /** So many neighbours are worth a merge. */
  private static final int MANY = 8;

  /** A merge cannot be called off, and closing the store waits for it. */
  private static final long MOST_MERGED_BYTES = MANY * SMALL_BYTES;

  private SmallTables() {}

  /** Merges one run of small neighbours on each sorted level, and rewrites no large table. */
  static void mergeSome(RocksDB db, ColumnFamilyHandle family, long mostBytes)
      throws RocksDBException {
    for (LevelMetaData level : db.getColumnFamilyMetaData(family).levels()) {
      List<String> run = firstRun(level.files(), Math.min(mostBytes, MOST_MERGED_BYTES));
      if (level.level() > 0 && run.size() >= MANY) {
        merge(db, family, run, level.level());
      }
    }
  }

  private static List<String> firstRun(List<SstFileMetaData> byKey, long mostBytes) {
    List<String> run = new ArrayList<>();
    long bytes = 0;
    for (SstFileMetaData table : byKey) {
      bytes += table.size();
      if (table.size() < SMALL_BYTES && !table.beingCompacted() && bytes <= mostBytes) {
        run.add(table.fileName());
      } else if (run.size() >= MANY) {
        break;
      } else {
        run.clear();
        bytes = 0;
      }
    }
    return run;
  }

  private static void merge(RocksDB db, ColumnFamilyHandle family, List<String> tables, int level)
      throws RocksDBException {
    try (CompactionOptions options = new CompactionOptions()) {
      options.setCompression(CompressionType.NO_COMPRESSION);
      db.compactFiles(options, family, tables, level, /* outputPathId= */ 0, null);
    } catch (RocksDBException e) {
      // Otherwise a compaction of RocksDB's own has got to one of them first.
      if (e.getStatus() == null
          || !List.of(Status.Code.Aborted, Status.Code.InvalidArgument)
              .contains(e.getStatus().getCode())) {
        throw e;
      }
    }
  }
}
