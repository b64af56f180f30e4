package io.fencepost.node.storage;

import com.google.common.io.MoreFiles;
import io.fencepost.core.port.Storage;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.core.port.Storage.Visitor;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.storage.records.RecordFiles;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.ShardImage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * One replica's tables, and their snapshots: the records in {@link RecordFiles}, the rest in
 * RocksDB. The live folder is never trusted after a start: it is emptied, and made anew from the
 * last snapshot and the log.
 *
 * <p>The shard's thread owns it. Other threads read only inside {@link #whileOpen}, because loading
 * a snapshot closes the database underneath. Opening, loading, splitting and closing wait for the
 * disk. Writes do not, provided that replay pauses while there is no {@linkplain #hasRoom room}.
 */
public final class StateStore implements Storage, AutoCloseable {
  private static final HashRange ALL_KEYS = HashRange.newBuilder().setUntil(KeyHash.SPACE).build();

  private final Path folder;
  private final Stores node;
  private final ReadWriteLock inUse = new ReentrantReadWriteLock();
  private final List<Runnable> compactions = new ArrayList<>();
  private volatile Rocks rocks;
  private volatile RecordFiles records;
  private volatile Map<String, Long> snapshotTableBytes = Map.of();
  private long logIndex;
  private long unmarkedAfterIndex = Long.MAX_VALUE;
  private volatile boolean closed;

  public StateStore(Path folder, Stores node) throws IOException {
    this.node = node;
    this.folder = folder;
    SnapshotFiles.makeEmpty(folder);
    rocks = openRocks(folder, node);
    records = new RecordFiles(folder, ALL_KEYS, node.records);
  }

  private StateStore(Path folder, Stores node, Rocks rocks, RecordFiles records) {
    this.node = node;
    this.folder = folder;
    this.rocks = rocks;
    this.records = records;
  }

  /** Whether the next log entry may be replayed. Any thread may ask, and it costs little. */
  public boolean hasRoom() {
    return closed || (records.hasRoom() && rocks.flushes.hasRoom());
  }

  /** Completes once {@link #hasRoom} has been true, perhaps on a thread that all stores share. */
  public CompletableFuture<Void> whenRoom() {
    return hasRoom()
        ? CompletableFuture.completedFuture(null)
        : node.when(
            () -> {
              rocks.flushes.review();
              return hasRoom();
            });
  }

  /** The writes that follow are those of this log entry. */
  public void beginEntry(long index) {
    logIndex = index;
    records.checkHealth();
  }

  /** Of the files. Any thread may ask. */
  public long recordBytes() {
    return records.bytes();
  }

  /** Any thread may ask. */
  public long liveRecordBytes() {
    return records.liveBytes();
  }

  public boolean wantsSnapshot() {
    return records.wantsSnapshot();
  }

  /**
   * What those keys take on disk, deleted or not. Any thread that may wait for the disk may ask.
   */
  public long fileBytes(Table table, byte[] from, byte[] until) {
    return whileOpen(() -> rocks.fileBytes(table, from, until)).orElse(0L);
  }

  /** Of the files that the last snapshot holds, and RocksDB has let go of. It asks the disk. */
  public long bytesOnlyInSnapshot() {
    return snapshotTableBytes.entrySet().stream()
        .filter(file -> Files.notExists(folder.resolve(file.getKey())))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Drops the deleted rows among those keys from the files. It may take minutes, on any thread. */
  public void compact(Table table, byte[] from, byte[] until) {
    whileOpen(() -> rocks.compact(table, from, until));
  }

  /** Of RocksDB's files. It asks the disk. */
  public long tableBytes() {
    return SnapshotFiles.tableBytes(folder).values().stream().mapToLong(it -> it).sum();
  }

  /** Writes all of RocksDB's files anew. It may take minutes, on any thread. */
  public void rewriteTables() {
    whileOpen(
        () -> {
          rocks.rewrite();
          return true;
        });
  }

  /** As {@link RecordFiles#settle}. */
  public CompletableFuture<Void> settleRecords() {
    return records.settle();
  }

  /** As {@link RecordFiles#rewrite}, on any thread. */
  public void rewriteRecords(Set<Path> files) {
    whileOpen(
        () -> {
          records.rewrite(files);
          return true;
        });
  }

  /** Merges some of RocksDB's small files, into files of so many bytes at most. On any thread. */
  public void mergeSmallTables(long mostBytes) {
    whileOpen(
        () -> {
          rocks.mergeSmallTables(mostBytes);
          return true;
        });
  }

  /** Empty if the store has been closed. */
  public <T> Optional<T> whileOpen(Supplier<T> work) {
    inUse.readLock().lock();
    try {
      return closed ? Optional.empty() : Optional.of(work.get());
    } finally {
      inUse.readLock().unlock();
    }
  }

  /**
   * Fixes the snapshot's content as the tables are now, without waiting for the disk. Returns the
   * rest of the work, for another thread; that throws {@link CancellationException} if the snapshot
   * was overtaken, and is to be tried again later.
   */
  public Runnable beginSnapshot(Supplier<ShardImage> image, Path snapshot) {
    Runnable rest = begin(image, snapshot, records.snapshot(snapshot));
    return () -> {
      rest.run();
      snapshotTableBytes = SnapshotFiles.tableBytes(snapshot);
    };
  }

  /** The same for a backup. The last snapshot stays, and so do the files that only it holds. */
  public Runnable beginCopy(Supplier<ShardImage> image, Path snapshot) {
    return begin(image, snapshot, records.copy(snapshot));
  }

  private Runnable begin(
      Supplier<ShardImage> image, Path snapshot, CompletableFuture<List<String>> recordFiles) {
    rocks.markLogIndex(logIndex);
    unmarkedAfterIndex = logIndex;
    Rocks source = rocks;
    long index = logIndex;
    source.flushes.suspend();
    source.flushes.begin();
    return () -> {
      try {
        List<String> names = await(recordFiles);
        if (!whileOpen(() -> rocks == source && finishSnapshot(image.get(), names, snapshot, index))
            .orElse(false)) {
          throw new CancellationException("The state moved on before the snapshot was taken");
        }
      } finally {
        source.flushes.resume();
      }
    };
  }

  /**
   * Gives the records from that key hash on to a new store in the folder, with a copy of the other
   * tables as they are now. It waits for one flush of RocksDB. Returns the rest of the work, for
   * another thread.
   */
  public Supplier<StateStore> split(long at, Path childFolder) {
    try {
      SnapshotFiles.makeEmpty(childFolder);
      rocks.flushes.begin();
      CompletableFuture<RecordFiles> upper = records.split(at, childFolder);
      rocks.flushes.await();
      SnapshotFiles.copyTables(rocks.db(), folder, childFolder);
      return () -> openChild(childFolder, await(upper));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (RocksDBException e) {
      throw Rocks.failure(e);
    }
  }

  private StateStore openChild(Path folder, RecordFiles records) {
    try {
      return new StateStore(folder, node, openRocks(folder, node), records);
    } catch (RuntimeException e) {
      records.close();
      throw e;
    }
  }

  /** For a split whose child is not to be made from this store. */
  public void dropRecordsFrom(long at) {
    records.dropFrom(at);
  }

  /** Replaces the tables by the snapshot's, and returns its image. A failure leaves them empty. */
  public ShardImage load(Path snapshot) {
    callOffCompacting();
    inUse.writeLock().lock();
    try {
      closeAndEmpty();
      try {
        SnapshotFiles.checkFormat(snapshot);
        // Now, before the replica acknowledges anything. Loading the records checks those.
        scrub(snapshot, file -> true);
        ShardImage image = SnapshotFiles.restore(snapshot, folder);
        // A shard has no range before its first reign.
        reopen(image.getRange().getUntil() == 0 ? ALL_KEYS : image.getRange());
        records.load(SnapshotFiles.recordFiles(snapshot));
        snapshotTableBytes = SnapshotFiles.tableBytes(snapshot);
        return image;
      } catch (DamagedDataException | UncheckedIOException | IOException failed) {
        closeAndEmpty();
        reopen(ALL_KEYS);
        throw failed;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      inUse.writeLock().unlock();
    }
  }

  /**
   * Reads every file against its checksums, on any thread. Otherwise damage in a part that nobody
   * reads would go unnoticed until this replica's copy was the last.
   */
  public void scrub() {
    scrub(folder, this::isLive);
    whileOpen(() -> records).ifPresent(RecordFiles::scrub);
  }

  /** The same for a snapshot, which may hold files that the tables have since let go of. */
  public static void scrubSnapshot(Path snapshot) {
    try {
      SnapshotFiles.checkFormat(snapshot);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    scrub(snapshot, file -> true);
    RecordFiles.scrubSnapshot(snapshot);
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return table == Table.RECORDS ? records.get(key) : rocks.get(table, key);
  }

  @Override
  public Supplier<List<byte @Nullable []>> getLater(Table table, List<byte[]> keys) {
    Rocks source = rocks;
    Supplier<List<byte @Nullable []>> values = source.getLater(table, keys);
    return () -> {
      // A load may take minutes, and leaves nothing of them.
      if (!inUse.readLock().tryLock()) {
        return List.of();
      }
      try {
        return !closed && rocks == source ? values.get() : List.of();
      } finally {
        inUse.readLock().unlock();
      }
    };
  }

  @Override
  public byte @Nullable [] recordIfInMemory(byte[] key) {
    return records.getIfInMemory(key);
  }

  @Override
  public long recordVersion(byte[] key) {
    return records.versionOf(key);
  }

  @Override
  public void put(Table table, byte[] key, byte[] value) {
    marked().put(table, key, value);
  }

  @Override
  public boolean amend(
      byte[] key, long baseVersion, long version, byte[] change, UnaryOperator<byte[]> fold) {
    return records.amend(key, baseVersion, version, change, fold);
  }

  @Override
  public void prune(UnaryOperator<byte[]> shorten) {
    records.prune(shorten);
  }

  @Override
  public void delete(Table table, byte[] key) {
    marked().delete(table, key);
  }

  @Override
  public void deleteRange(Table table, byte[] from, byte[] until) {
    marked().deleteRange(table, from, until);
    if (table == Table.BACKLOG || table == Table.BACKLOG_TIMES) {
      reclaim(table, from, until);
    }
  }

  @Override
  public void reclaim(Table table, byte[] from, byte[] until) {
    compactions.add(() -> compact(table, from, until));
  }

  /**
   * The work, for another thread, that frees the disk of backlogs and receipts dropped since the
   * last call. RocksDB would get round to it only as others grow. The last snapshot still holds
   * their files.
   */
  public Optional<Runnable> takeCompaction() {
    List<Runnable> due = List.copyOf(compactions);
    compactions.clear();
    return due.isEmpty() ? Optional.empty() : Optional.of(() -> due.forEach(Runnable::run));
  }

  @Override
  public boolean scan(Table table, byte[] from, byte[] until, Visitor visitor) {
    return rocks.scan(table, from, until, visitor);
  }

  @Override
  public boolean scanRecords(long from, long until, Visitor visitor) {
    return records.scan(from, until, visitor);
  }

  @Override
  public void close() {
    callOffCompacting();
    inUse.writeLock().lock();
    try {
      if (!closed) {
        rocks.close();
        records.close();
        node.release();
      }
      closed = true;
    } finally {
      inUse.writeLock().unlock();
    }
  }

  private void callOffCompacting() {
    if (!closed) {
      rocks.callOffCompacting();
    }
  }

  /** One mark before the first later write is enough to tell a snapshot that it was overtaken. */
  private Rocks marked() {
    if (logIndex > unmarkedAfterIndex) {
      rocks.markLogIndex(logIndex);
      unmarkedAfterIndex = Long.MAX_VALUE;
    }
    return rocks;
  }

  private void closeAndEmpty() throws IOException {
    close();
    SnapshotFiles.makeEmpty(folder);
  }

  private static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** From now until it is closed, the store keeps what the node's stores share from being freed. */
  private static Rocks openRocks(Path folder, Stores node) {
    node.retain();
    try {
      return Rocks.open(folder, node);
    } catch (RuntimeException e) {
      node.release();
      throw e;
    }
  }

  private void reopen(HashRange range) {
    rocks = openRocks(folder, node);
    records = new RecordFiles(folder, range, node.records);
    closed = false;
  }

  /** False if there was another flush meanwhile, so that the files hold later entries too. */
  private boolean finishSnapshot(
      ShardImage image, List<String> recordFiles, Path snapshot, long index) {
    try {
      rocks.flushes.await();
      SnapshotFiles.save(rocks.db(), folder, image, recordFiles, snapshot);
      return Rocks.logIndexIn(snapshot, node.rocksOptions) == index;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (RocksDBException e) {
      throw Rocks.failure(e);
    }
  }

  /** Not one that is still being written. */
  private boolean isLive(Path file) {
    String name = "/" + file.getFileName();
    return whileOpen(
            () ->
                rocks.db().getLiveFilesMetaData().stream().anyMatch(f -> f.fileName().equals(name)))
        .orElse(false);
  }

  private static void scrub(Path tables, Predicate<Path> isWhole) {
    try (Options options = new Options()) {
      for (Path file : MoreFiles.listFiles(tables)) {
        if (file.toString().endsWith(".sst") && isWhole.test(file)) {
          scrub(file, options, isWhole);
        }
      }
    } catch (IOException replacedMeanwhile) {
      // A later snapshot took the folder's place, and gets a scrub of its own.
    }
  }

  private static void scrub(Path file, Options options, Predicate<Path> isWhole) {
    try (SstFileReader reader = new SstFileReader(options)) {
      reader.open(file.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      if (Files.exists(file) && isWhole.test(file)) {
        throw Rocks.failedRead(e);
      }
    }
  }
}
