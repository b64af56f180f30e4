package io.fencepost.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fencepost.core.port.Storage.Table;
import io.fencepost.targets.rocks.RocksLibrary;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDB;

/** How a node's shards use RocksDB. One set lasts as long as the process, and all share it. */
final class RocksOptions {
  private static final long MIB = 1 << 20;

  static {
    RocksLibrary.load();
  }

  private static final Cache CACHE = new LRUCache(128 * MIB);

  /** Without a WAL, only an atomic flush leaves the tables at one and the same point of the log. */
  static final DBOptions DATABASE =
      new DBOptions()
          .setCreateIfMissing(true)
          .setCreateMissingColumnFamilies(true)
          .setAtomicFlush(true)
          .setAvoidFlushDuringShutdown(true)
          .setAllowConcurrentMemtableWrite(false)
          .setMaxBackgroundJobs(4)
          .setBytesPerSync(MIB)
          .setMaxManifestFileSize(8 * MIB)
          .setStatsDumpPeriodSec(0)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);

  /** For a quick look at a snapshot, without opening all of its files. */
  static final DBOptions GLANCE = new DBOptions().setMaxOpenFiles(32);

  static final List<Table> TABLES = List.of(Table.RECEIPTS, Table.BACKLOG, Table.PARKED);

  /** The default family, and then one for each of {@link #TABLES}, in order. */
  static final List<ColumnFamilyDescriptor> FAMILIES = families();

  private RocksOptions() {}

  private static List<ColumnFamilyDescriptor> families() {
    List<ColumnFamilyDescriptor> families = new ArrayList<>();
    families.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, plain(32 * MIB)));
    for (Table table : TABLES) {
      byte[] name = table.name().toLowerCase(Locale.ROOT).getBytes(UTF_8);
      families.add(new ColumnFamilyDescriptor(name, plain(64 * MIB)));
    }
    return List.copyOf(families);
  }

  private static ColumnFamilyOptions plain(long memtableBytes) {
    return new ColumnFamilyOptions()
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setWriteBufferSize(memtableBytes)
        .setMaxWriteBufferNumber(4)
        .setMaxBytesForLevelBase(4 * memtableBytes)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setMemtableWholeKeyFiltering(true)
        .setTableFormatConfig(
            new BlockBasedTableConfig().setBlockCache(CACHE).setFilterPolicy(new BloomFilter(10)));
  }
}
