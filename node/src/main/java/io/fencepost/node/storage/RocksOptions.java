package io.fencepost.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fencepost.core.port.Storage.Table;
import io.fencepost.targets.rocks.RocksLibrary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksObject;

/**
 * How a node's shards use RocksDB. They share its threads, its cache, and the pace at which it
 * writes.
 */
final class RocksOptions implements AutoCloseable {
  static final List<Table> TABLES =
      List.of(Table.RECEIPTS, Table.BACKLOG, Table.PARKED, Table.BACKLOG_TIMES);

  private static final long KIB = 1 << 10;
  private static final long MIB = 1 << 20;

  /** Beyond any budget of {@link WriteBuffers}, so that RocksDB begins no flush of its own. */
  private static final long MEMTABLE_BYTES = 1024 * MIB;

  private static final int NEVER = 1 << 20;

  static {
    RocksLibrary.load();
  }

  final DBOptions database;

  /** For a quick look at a snapshot, without opening all of its files. */
  final DBOptions glance;

  /** The default family, and then one for each of {@link #TABLES}, in order. */
  final List<ColumnFamilyDescriptor> families = new ArrayList<>();

  private final Deque<RocksObject> owned = new ArrayDeque<>();

  RocksOptions(long cacheBytes) {
    database = database();
    glance = own(new DBOptions()).setMaxOpenFiles(32).setMaxFileOpeningThreads(1);
    BlockBasedTableConfig files =
        new BlockBasedTableConfig()
            .setBlockCache(own(new LRUCache(cacheBytes)))
            .setFilterPolicy(own(new BloomFilter(10)));
    families.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, family(files)));
    ColumnFamilyOptions filtered =
        family(files)
            .setMemtablePrefixBloomSizeRatio(64.0 * KIB / MEMTABLE_BYTES)
            .setMemtableWholeKeyFiltering(true);
    for (Table table : TABLES) {
      byte[] name = table.name().toLowerCase(Locale.ROOT).getBytes(UTF_8);
      families.add(new ColumnFamilyDescriptor(name, filtered));
    }
  }

  @Override
  public void close() {
    owned.forEach(RocksObject::close);
  }

  /** Without a WAL, only an atomic flush leaves the tables at one and the same point of the log. */
  private DBOptions database() {
    return own(new DBOptions())
        .setCreateIfMissing(true)
        .setCreateMissingColumnFamilies(true)
        .setAtomicFlush(true)
        .setAvoidFlushDuringShutdown(true)
        .setAvoidUnnecessaryBlockingIO(true)
        .setAllowConcurrentMemtableWrite(false)
        .setMaxBackgroundJobs(8)
        .setMaxFileOpeningThreads(1)
        .setRateLimiter(own(new RateLimiter(256 * MIB, /* refillPeriodMicros= */ 2_000)))
        .setWritableFileMaxBufferSize(256 * KIB)
        .setBytesPerSync(256 * KIB)
        .setMaxManifestFileSize(8 * MIB)
        .setManifestPreallocationSize(0)
        .setTableCacheNumshardbits(0)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
  }

  private ColumnFamilyOptions family(BlockBasedTableConfig files) {
    return own(new ColumnFamilyOptions())
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setWriteBufferSize(MEMTABLE_BYTES)
        .setArenaBlockSize(64 * KIB)
        .setMaxWriteBufferNumber(NEVER)
        .setLevel0SlowdownWritesTrigger(NEVER)
        .setLevel0StopWritesTrigger(NEVER)
        .setSoftPendingCompactionBytesLimit(0)
        .setHardPendingCompactionBytesLimit(0)
        .setTableFormatConfig(files);
  }

  private <T extends RocksObject> T own(T object) {
    owned.push(object);
    return object;
  }
}
