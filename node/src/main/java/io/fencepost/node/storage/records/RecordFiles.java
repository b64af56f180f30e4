package io.fencepost.node.storage.records;

import static com.google.common.base.Preconditions.checkArgument;

import io.fencepost.core.port.Storage.Visitor;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.storage.records.Memtable.Change;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Every entity's latest record: rows appended to files, and an index in memory. Records are only
 * ever read by key, so keeping them sorted bought nothing, and cost most of a node's processor and
 * disk (journal/state-layout.md). An update puts only what it changed into a {@link Memtable}, and
 * reads no file. The {@link RecordWriter} adds that to the record's {@link Chain} of rows, and the
 * {@link Cleaner} drops what has been replaced (journal/fixed-slack.md). Records that are in use
 * are also kept whole in the node's cache (journal/record-cache.md).
 *
 * <p>It needs no recovery: a replica starts from a snapshot, and the log does the rest. One thread
 * writes, and any may read. None of them may be interrupted, which would close a file for all.
 */
public final class RecordFiles implements AutoCloseable {
  /** Dead bytes for each live one. More would mean less copying, and more disk. */
  public static final double SLACK = 0.4;

  /** Far more than the changes of one log entry. */
  private static final long OVERDRAFT_BYTES = 64 << 20;

  private static final long SHED_EVERY_MILLIS = 1_000;

  /** Up to this many stores each reckon with all the free disk, and more of them divide that. */
  private static final int FEW_STORES = 3;

  private record Half(Index index, List<Segment> sealed) {}

  private final Index index;
  private final Segments segments;
  private final RecordCommons commons;
  private final Room room;
  private final Cleaner cleaner;
  private final Memtables memtables;
  private final RecordReader reader;
  private final RecordWriter writer;

  /**
   * Writes, links, splits and retires in the order asked, so that each finds all before it done.
   */
  private final SerialTasks writing;

  private final SerialTasks cleaning;
  private final AtomicBoolean isCleaningDue = new AtomicBoolean();
  private final AtomicBoolean isSheddingDue = new AtomicBoolean();
  private final AtomicLong frozenBytes = new AtomicLong();
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

  /** A split takes effect here at once, and in the index when the writer gets to it. */
  private volatile HashRange range;

  private volatile boolean closing;

  /** Starts empty, for the keys of that range. */
  public RecordFiles(Path folder, HashRange range, RecordCommons commons) {
    this(folder, range, commons, folder.toFile()::getUsableSpace);
  }

  RecordFiles(Path folder, HashRange range, RecordCommons commons, LongSupplier freeBytes) {
    this(new Segments(folder), range, commons, freeBytes);
  }

  private RecordFiles(
      Segments segments, HashRange range, RecordCommons commons, LongSupplier freeBytes) {
    this(segments, new Index(range, segments, commons.memory.pages), commons, freeBytes);
  }

  private RecordFiles(
      Segments segments, Index index, RecordCommons commons, LongSupplier freeBytes) {
    this.segments = segments;
    this.index = index;
    this.commons = commons;
    range = index.range();
    writing = new SerialTasks(commons.writers);
    cleaning = new SerialTasks(commons.cleaners);
    memtables = new Memtables(commons.memtables, this::writeSoon);
    reader = new RecordReader(index, segments, memtables, commons.memory.cache);
    room =
        new Room(() -> freeBytes.getAsLong() / Math.max(FEW_STORES, commons.stores()) * FEW_STORES);
    cleaner = new Cleaner(segments, index, commons, room, this::retire);
    writer = new RecordWriter(index, segments, reader, commons, this::sealed);
  }

  /** Reads a snapshot's files against their checksums, on any thread. */
  public static void scrubSnapshot(Path snapshot) {
    Scrub.snapshot(snapshot);
  }

  /** The same for the files in use. */
  public void scrub() {
    try {
      for (Segment segment : segments.sealed()) {
        if (!closing) {
          Scrub.segment(segment);
        }
      }
    } catch (DamagedDataException damage) {
      // Once it is closed, a snapshot's files may have taken the same names.
      if (!closing) {
        throw damage;
      }
    }
  }

  /** The record as it was last folded, and then each change since. */
  public byte @Nullable [] get(byte[] key) {
    Fingerprint fingerprint = Fingerprint.of(key, 0, key.length);
    return KeyHash.contains(range, fingerprint.keyHash()) ? reader.valueOf(key, fingerprint) : null;
  }

  /** As {@link io.fencepost.core.port.Storage#recordIfInMemory}. */
  public byte @Nullable [] getIfInMemory(byte[] key) {
    Fingerprint fingerprint = Fingerprint.of(key, 0, key.length);
    return KeyHash.contains(range, fingerprint.keyHash()) ? reader.inMemory(fingerprint) : null;
  }

  /** As {@link io.fencepost.core.port.Storage#recordVersion}. */
  public long versionOf(byte[] key) {
    Fingerprint fingerprint = Fingerprint.of(key, 0, key.length);
    return KeyHash.contains(range, fingerprint.keyHash()) ? reader.versionOf(fingerprint) : 0;
  }

  /** As {@link io.fencepost.core.port.Storage#scanRecords}. */
  public boolean scan(long fromHash, long untilHash, Visitor visitor) {
    return reader.scan(fromHash, Math.min(untilHash, range.getUntil()), visitor);
  }

  /**
   * As {@link io.fencepost.core.port.Storage#amend}. It waits only if the caller has long ignored
   * {@link #hasRoom}.
   */
  public boolean amend(
      byte[] key, long baseVersion, long version, byte[] change, UnaryOperator<byte[]> fold) {
    checkArgument(version > baseVersion, "Version %s cannot follow %s", version, baseVersion);
    Fingerprint fingerprint = Fingerprint.of(key, 0, key.length);
    checkArgument(
        KeyHash.contains(range, fingerprint.keyHash()), "The record belongs to another shard");
    if (reader.versionOf(fingerprint) != baseVersion) {
      return false;
    }
    if (baseVersion == 0) {
      index.reserve(fingerprint);
    }
    memtables.add(fingerprint, new Change(key, baseVersion, version, change, fold));
    if (frozenBytes.get() > commons.memtables.bytes() + OVERDRAFT_BYTES) {
      writing.await();
    }
    return true;
  }

  /** False while the node's writers are so far behind that no more should be amended. */
  public boolean hasRoom() {
    return commons.memtables.hasRoom();
  }

  /** As {@link io.fencepost.core.port.Storage#prune}. The cleaner does it, a file at a time. */
  public void prune(UnaryOperator<byte[]> shorten) {
    memtables.freeze();
    writing.execute(
        () -> {
          unlessFailed(writer::sealFilling);
          cleaner.pruning.begin(segments, shorten);
          cleanSoon();
        });
  }

  /** Completes once no row that a change so far has superseded can be copied to a new file. */
  public CompletableFuture<Void> settle() {
    return afterAllChanges(() -> true).thenRunAsync(this::checkHealth, cleaning);
  }

  /** Has the cleaner replace those files, and deletes the spare ones. Any thread may call it. */
  public void rewrite(Set<Path> files) {
    commons.files.discard(files);
    for (Segment segment : segments.all()) {
      if (files.contains(segment.file)) {
        segment.isCondemned = true;
        if (segment.bytes() == 0) {
          writing.execute(() -> unlessFailed(writer::sealFilling));
        }
      }
    }
    cleanSoon();
  }

  /** Of all files in use, superseded rows included. */
  public long bytes() {
    return segments.sealed().stream().mapToLong(Segment::bytes).sum();
  }

  /** An estimate of what the files would take with nothing dead in them. */
  public long liveBytes() {
    return segments.all().stream().mapToLong(segment -> segment.liveBytes.get()).sum();
  }

  /** True if the last snapshot holds more cleaned files than the disk can afford. */
  public boolean wantsSnapshot() {
    return room.wantsSnapshot();
  }

  /** Throws what writing or cleaning has met, if anything. */
  public void checkHealth() {
    RuntimeException met = failure.get();
    if (met != null) {
      throw met;
    }
  }

  /**
   * Links the records, exactly as they are now, into the folder. Completes with the files' names in
   * order, once their content is synced.
   */
  public CompletableFuture<List<String>> snapshot(Path folder) {
    room.snapshotTaken();
    return copy(folder);
  }

  /** The same, for a snapshot that does not take the place of the last. */
  public CompletableFuture<List<String>> copy(Path folder) {
    return afterAllChanges(
            () -> {
              // A segment is retired only after it has left this list, so its file outlasts the
              // links.
              List<Segment> sealed = segments.sealed();
              sealed.forEach(segment -> attempt(segment::checkLength));
              checkHealth();
              link(sealed, folder);
              cleanSoon();
              return sealed;
            })
        .thenCompose(this::namesOnceDurable);
  }

  private CompletableFuture<List<String>> namesOnceDurable(List<Segment> sealed) {
    commons.writeBack.hurry();
    return CompletableFuture.allOf(
            sealed.stream().map(it -> it.durable).toArray(CompletableFuture[]::new))
        .thenApply(all -> sealed.stream().map(it -> it.file.getFileName().toString()).toList());
  }

  /** Takes up a snapshot's files, in their order, before anything else is written. */
  public void load(List<Path> snapshotFiles) throws IOException {
    new Loader(segments, index, commons.loads).load(snapshotFiles);
    room.snapshotTaken();
    beginShedding();
  }

  /**
   * Hands the records from that key hash on to a new instance in the folder, without reading or
   * waiting. Both keep all the files, and their cleaners drop each other's rows in time.
   */
  public CompletableFuture<RecordFiles> split(long at, Path folder) {
    giveUpFrom(at);
    return afterAllChanges(() -> found(at, folder));
  }

  /** Forgets the records from that key hash on. */
  public void dropFrom(long at) {
    giveUpFrom(at);
    memtables.freeze();
    writing.execute(
        () -> {
          attempt(() -> cleaner.betweenMoves(() -> index.split(at, segments)).close());
          beginShedding();
        });
  }

  @Override
  public void close() {
    closing = true;
    memtables.close();
    cleaning.await();
    writing.await();
    commons.files.forget(segments.folder);
    segments.all().forEach(segment -> attempt(segment::close));
    index.close();
  }

  private void giveUpFrom(long at) {
    checkArgument(range.getFrom() < at && at < range.getUntil(), "%s is not in %s", at, range);
    range = range.toBuilder().setUntil(at).build();
  }

  private RecordFiles found(long at, Path folder) {
    checkHealth();
    Segments ofChild = new Segments(folder);
    Half upper =
        cleaner.betweenMoves(
            () -> {
              cleaner.inherit();
              return new Half(index.split(at, ofChild), segments.sealed());
            });
    for (Segment segment : upper.sealed()) {
      attempt(() -> ofChild.share(segment));
    }
    RecordFiles child =
        new RecordFiles(ofChild, upper.index(), commons, folder.toFile()::getUsableSpace);
    if (failure.get() != null) {
      child.close();
      checkHealth();
    }
    cleanSoon();
    child.beginShedding();
    return child;
  }

  /** Whether the files may still hold much that a split gave away. */
  boolean isShedding() {
    return cleaner.isShedding();
  }

  boolean isPruning() {
    return cleaner.pruning.isUnderWay();
  }

  private void beginShedding() {
    cleaner.inherit();
    cleanSoon();
  }

  /** The writer does that work when the files hold every change so far, and no later one. */
  private <T> CompletableFuture<T> afterAllChanges(Supplier<T> work) {
    memtables.freeze();
    return CompletableFuture.supplyAsync(
        () -> {
          unlessFailed(writer::sealFilling);
          return work.get();
        },
        writing);
  }

  private void writeSoon(Memtable frozen) {
    frozenBytes.addAndGet(frozen.bytes());
    writing.execute(
        () -> {
          unlessFailed(() -> write(frozen));
          frozenBytes.addAndGet(-frozen.bytes());
          commons.memtables.written(frozen.bytes());
        });
  }

  /** After a failure the memtables stay, so that no reader is given an older record. */
  private void write(Memtable oldest) throws IOException {
    writer.write(oldest);
    memtables.dropOldest();
  }

  private void sealed(Segment segment) {
    var unused =
        segment.durable.exceptionally(
            thrown -> {
              failure.compareAndSet(
                  null,
                  thrown.getCause() instanceof RuntimeException met
                      ? met
                      : new IllegalStateException(thrown));
              return null;
            });
    cleanSoon();
  }

  /** Never during a load, when rows that are not indexed yet would pass for dead. */
  private void cleanSoon() {
    if (!closing && isCleaningDue.compareAndSet(false, true)) {
      cleaning.execute(() -> unlessFailed(this::clean));
    }
  }

  /** One file at a time, so that other stores get their turns. */
  private void clean() throws IOException {
    isCleaningDue.set(false);
    if (!closing && cleaner.cleanSome()) {
      cleanSoon();
    } else if ((isShedding() || isPruning()) && isSheddingDue.compareAndSet(false, true)) {
      commons.after(this::goOnShedding, SHED_EVERY_MILLIS);
    }
  }

  private void goOnShedding() {
    isSheddingDue.set(false);
    cleanSoon();
  }

  private void retire(List<Segment> retired) {
    for (Segment segment : retired) {
      writing.execute(
          () -> {
            attempt(segment::close);
            attempt(() -> commons.files.retire(segment.file));
          });
    }
  }

  private void unlessFailed(DiskWork work) {
    if (failure.get() == null) {
      attempt(work);
    }
  }

  private void attempt(DiskWork work) {
    try {
      work.run();
    } catch (IOException e) {
      failure.compareAndSet(null, new UncheckedIOException("Cannot write records: " + e, e));
    } catch (RuntimeException e) {
      failure.compareAndSet(null, e);
    } catch (Error e) {
      // The executor would swallow it, and the next memtable would take this one's place.
      failure.compareAndSet(null, new IllegalStateException("Cannot write records: " + e, e));
    }
  }

  /** What goes wrong in that folder is the caller's failure, and leaves this store as it was. */
  private static void link(List<Segment> sealed, Path folder) {
    try {
      for (Segment segment : sealed) {
        Files.createLink(folder.resolve(segment.file.getFileName()), segment.file);
      }
      Checksums.save(sealed, folder);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot link records into %s: %s".formatted(folder, e), e);
    }
  }
}
