package io.fencepost.targets.store;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * RocksDB's settings for a store that shares one disk with dozens of others and with the nodes,
 * whose syncs wait behind whatever it writes. They follow the load, so that one set suits a quiet
 * department and the busiest database's catch-up. See journal/stand-in-store.md.
 */
final class Tuning implements AutoCloseable {
  private static final long MIB = 1 << 20;
  private static final long FIRST_MEMTABLE_BYTES = 8 * MIB;
  private static final long LAST_MEMTABLE_BYTES = 64 * MIB;
  private static final long MEMTABLE_SECONDS = 4;
  private static final long MOST_MEMTABLE_SECONDS = 16;
  private static final long MIN_BACKGROUND_BYTES_PER_SECOND = 8 * MIB;
  private static final long BACKGROUND_BYTES_PER_LOGGED_BYTE = 6;
  private static final long REFILL_MICROS = 20_000;
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A store that has just started flushes what it recovered, and may face a backlog. */
  private static final long FIRST_BACKGROUND_BYTES_PER_SECOND = 512 * MIB;

  /** Slowly: a store that is held up by its flushes looks just like one with little to do. */
  private static final double BACKGROUND_DECAY = 0.9;

  private static final AtomicInteger OPEN = new AtomicInteger();

  private final RateLimiter background =
      new RateLimiter(FIRST_BACKGROUND_BYTES_PER_SECOND, REFILL_MICROS);
  private final BloomFilter filter = new BloomFilter(10);
  private final CompressionOptions quickly = new CompressionOptions().setLevel(1).setEnabled(true);

  // At random, because a store needs twice its room while it rewrites all of its rows.
  private final CompactionOptionsUniversal universal =
      new CompactionOptionsUniversal()
          .setSizeRatio(20)
          .setMinMergeWidth(4)
          .setMaxSizeAmplificationPercent(40 + ThreadLocalRandom.current().nextInt(40));

  // Stores under equal load would otherwise all flush in the same moment.
  private long memtableBytes =
      FIRST_MEMTABLE_BYTES + ThreadLocalRandom.current().nextLong(FIRST_MEMTABLE_BYTES / 2);
  private long periodStartNanos = System.nanoTime();
  private long periodBytes;

  final DBOptions database =
      new DBOptions()
          .setCreateIfMissing(true)
          .setCreateMissingColumnFamilies(true)
          // Overwriting an old log file changes no metadata, so its sync needs no journal commit.
          .setRecycleLogFileNum(4)
          // A log file is free only once both column families have been flushed.
          .setAtomicFlush(true)
          .setBytesPerSync(MIB)
          .setRateLimiter(background)
          // Left unset, this would be the limiter's lowest rate, and throttle every burst to it.
          .setDelayedWriteRate(64 * MIB)
          .setMaxBackgroundJobs(3)
          .setAvoidUnnecessaryBlockingIO(true)
          .setMaxOpenFiles(1_000)
          .setMaxFileOpeningThreads(1)
          .setTableCacheNumshardbits(2)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setKeepLogFileNum(2)
          .setStatsDumpPeriodSec(0)
          .setStatsPersistPeriodSec(0);

  final ColumnFamilyOptions rows =
      family(new BlockBasedTableConfig().setFilterPolicy(filter))
          .setWriteBufferSize(memtableBytes)
          .setMemtablePrefixBloomSizeRatio(0.02)
          .setMemtableWholeKeyFiltering(true)
          .setCompactionStyle(CompactionStyle.UNIVERSAL)
          .setCompactionOptionsUniversal(universal)
          // Recent rows are read most, and are soon replaced.
          .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
          .setBottommostCompressionOptions(quickly)
          // With fewer, most compactions only merge small files, and win no room.
          .setLevel0FileNumCompactionTrigger(20);

  /** Keys only ever rise, so levelled compaction moves these files without rewriting them. */
  final ColumnFamilyOptions history =
      family(new BlockBasedTableConfig())
          .setWriteBufferSize(LAST_MEMTABLE_BYTES)
          .setCompressionType(CompressionType.ZSTD_COMPRESSION)
          .setCompressionOptions(quickly);

  Tuning() {
    // The threads belong to the process, and a flush or compaction keeps one while it is held back.
    int stores = OPEN.incrementAndGet();
    Env.getDefault()
        .setBackgroundThreads(stores, Priority.HIGH)
        .setBackgroundThreads(2 * stores, Priority.LOW);
    Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
  }

  /** Spreads flushes and compactions thinly, and gives a busy store larger memtables. */
  void follow(long loggedBytes, RocksDB rocks, ColumnFamilyHandle rowFamily)
      throws RocksDBException {
    periodBytes += loggedBytes;
    long elapsedNanos = System.nanoTime() - periodStartNanos;
    if (elapsedNanos < PERIOD_NANOS) {
      return;
    }
    long bytesPerSecond = (long) (periodBytes * 1e9 / elapsedNanos);
    periodStartNanos += elapsedNanos;
    periodBytes = 0;
    long needed = bytesPerSecond * BACKGROUND_BYTES_PER_LOGGED_BYTE;
    long decayed = (long) (background.getBytesPerSecond() * BACKGROUND_DECAY);
    background.setBytesPerSecond(
        Math.max(MIN_BACKGROUND_BYTES_PER_SECOND, Math.max(needed, decayed)));
    long wantedBytes = wantedMemtableBytes(bytesPerSecond);
    if (wantedBytes != memtableBytes) {
      memtableBytes = wantedBytes;
      rocks.setOptions(
          rowFamily,
          MutableColumnFamilyOptions.builder().setWriteBufferSize(memtableBytes).build());
    }
  }

  @Override
  public void close() {
    OPEN.decrementAndGet();
    history.close();
    rows.close();
    database.close();
    universal.close();
    quickly.close();
    filter.close();
    background.close();
  }

  /** With large memtables a quiet store would never have files enough to be compacted. */
  private long wantedMemtableBytes(long bytesPerSecond) {
    if (memtableBytes < bytesPerSecond * MEMTABLE_SECONDS) {
      return Math.min(LAST_MEMTABLE_BYTES, 2 * memtableBytes);
    }
    long recentBytesPerSecond = background.getBytesPerSecond() / BACKGROUND_BYTES_PER_LOGGED_BYTE;
    boolean tooLarge = memtableBytes > recentBytesPerSecond * MOST_MEMTABLE_SECONDS;
    return tooLarge ? memtableBytes / 2 : memtableBytes;
  }

  /** The operating system's page cache is the only cache, since reads are spread evenly. */
  private static ColumnFamilyOptions family(BlockBasedTableConfig table) {
    return new ColumnFamilyOptions()
        .setTableFormatConfig(table.setNoBlockCache(true))
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setMaxWriteBufferNumber(4)
        .setLevel0SlowdownWritesTrigger(50)
        .setLevel0StopWritesTrigger(70);
  }
}
