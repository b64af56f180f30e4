package io.fencepost.node.storage.records;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.core.port.Storage.Visitor;
import io.fencepost.node.replication.DamagedDataException;
import io.fencepost.node.storage.records.Rows.Row;
import io.fencepost.protocol.HashRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Every entity's latest record: rows appended to files, and an index in memory. Records are only
 * ever read by key, so keeping them sorted bought nothing, and cost most of a node's processor and
 * disk (journal/state-layout.md). An update appends only what it changed, and reads nothing; when a
 * record's {@link Chain} of such rows is full, it is folded into one.
 *
 * <p>It needs no recovery: a replica starts from a snapshot, and the log does the rest. One thread
 * writes, and any may read. None of them may be interrupted, which would close a file for all.
 */
public final class RecordFiles implements AutoCloseable {
  private static final int MAX_UNWRITTEN_SEGMENTS = 3;
  private static final long TRIM_MILLIS = 250;

  private interface DiskWork {
    void run() throws IOException;
  }

  private final Index index;
  private final Segments segments;
  private final SegmentFiles files = new SegmentFiles(System::nanoTime);
  private final Room room;
  private final Cleaner cleaner;
  private final RecordReader reader;

  /** Writes, links and retires in the order asked, so that a snapshot finds all of its files. */
  private final ScheduledExecutorService writing = thread("record-writer");

  private final ScheduledExecutorService cleaning = thread("record-cleaner");
  private final Semaphore roomInMemory = new Semaphore(MAX_UNWRITTEN_SEGMENTS);
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
  private final AtomicInteger splitsUnderWay = new AtomicInteger();
  private @Nullable Segment filling;
  private volatile boolean closing;

  /** Starts empty, for the keys of that range. */
  public RecordFiles(Path folder, HashRange range) {
    this(folder, range, () -> Room.Disk.of(folder));
  }

  RecordFiles(Path folder, HashRange range, Supplier<Room.Disk> disk) {
    this(new Segments(folder), range, disk);
  }

  private RecordFiles(Segments segments, HashRange range, Supplier<Room.Disk> disk) {
    this(segments, new Index(range, segments), disk);
  }

  private RecordFiles(Segments segments, Index index, Supplier<Room.Disk> disk) {
    this.segments = segments;
    this.index = index;
    reader = new RecordReader(index, segments);
    room = new Room(disk);
    cleaner = new Cleaner(segments, index, files, room, this::retire);
    writing.scheduleWithFixedDelay(
        () -> attempt(files::trim), TRIM_MILLIS, TRIM_MILLIS, TimeUnit.MILLISECONDS);
    cleaning.scheduleWithFixedDelay(this::goOnShedding, 1, 1, TimeUnit.SECONDS);
  }

  /** Reads a snapshot's files against their checksums, on any thread. */
  public static void scrubSnapshot(Path snapshot) {
    try {
      MoreFiles.listFiles(snapshot).stream()
          .filter(file -> file.toString().endsWith(Segments.SUFFIX))
          .forEach(RecordFiles::scrub);
    } catch (IOException replacedMeanwhile) {
      // A later snapshot took the folder's place, and gets a scrub of its own.
    }
  }

  /** The same for the files in use. */
  public void scrub() {
    try {
      for (Segment segment : segments.sealed()) {
        if (segment.isOnDisk() && !closing) {
          scrub(segment.file);
          scrub(segment.file, segment::checkLength);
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
    return reader.read(key, fingerprint, index.get(fingerprint));
  }

  /** As {@link io.fencepost.core.port.Storage#scanRecords}. */
  public boolean scan(long fromHash, long untilHash, Visitor visitor) {
    return reader.scan(fromHash, untilHash, visitor);
  }

  /** As {@link io.fencepost.core.port.Storage#amend}. Waits only if the disk has fallen behind. */
  public boolean amend(
      byte[] key, long baseVersion, long version, byte[] change, UnaryOperator<byte[]> fold) {
    checkArgument(version > baseVersion, "Version %s cannot follow %s", version, baseVersion);
    Fingerprint fingerprint = Fingerprint.of(key, 0, key.length);
    checkArgument(index.covers(fingerprint), "The record belongs to another shard");
    Chain chain = index.get(fingerprint);
    if (chain.version != baseVersion) {
      return false;
    }
    Row row =
        chain.hasRoomFor(change.length, room.isTight())
            ? new Row(key, chain.places.length, baseVersion, version, change)
            : new Row(
                key,
                0,
                0,
                version,
                fold.apply(
                    Bytes.concat(requireNonNull(reader.read(key, fingerprint, chain)), change)));
    index.put(fingerprint, version, row.depth(), append(row));
    return true;
  }

  /** Of all files in use, superseded rows included. */
  public long bytes() {
    return segments.sealed().stream().mapToLong(Segment::bytes).sum();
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
    sealFilling();
    cleaning.execute(() -> attempt(this::clean));
    // A segment is retired only after it has left this list, so its file goes only after the links.
    synchronized (segments) {
      List<Segment> sealed = segments.sealed();
      return CompletableFuture.supplyAsync(
          () -> {
            attempt(() -> link(sealed, folder));
            checkHealth();
            return sealed.stream().map(it -> it.file.getFileName().toString()).toList();
          },
          writing);
    }
  }

  /** Takes up a snapshot's files, in their order, before anything else is written. */
  public void load(List<Path> snapshotFiles) throws IOException {
    new Loader(segments, index).load(snapshotFiles);
    room.snapshotTaken();
    beginShedding(/* shared= */ false);
  }

  /**
   * Hands the records from that key hash on to a new instance in the folder, without reading or
   * waiting. Both keep all the files, and their cleaners drop each other's rows in time.
   */
  public CompletableFuture<RecordFiles> split(long at, Path folder) {
    splitsUnderWay.incrementAndGet();
    sealFilling();
    Segments ofChild = new Segments(folder);
    CompletableFuture<RecordFiles> child =
        cleaner.betweenMoves(
            () -> {
              Index upper = index.split(at, ofChild);
              List<Segment> sealed = segments.sealed();
              cleaner.inherit(/* shared= */ true);
              return CompletableFuture.supplyAsync(
                  () -> found(folder, ofChild, upper, sealed), writing);
            });
    cleaning.execute(() -> attempt(this::clean));
    return child;
  }

  /** Forgets the records from that key hash on. */
  public void dropFrom(long at) {
    cleaner.betweenMoves(() -> index.split(at, segments));
    beginShedding(/* shared= */ false);
  }

  @Override
  public void close() {
    closing = true;
    for (ExecutorService thread : List.of(cleaning, writing)) {
      thread.shutdown();
      Uninterruptibles.awaitTerminationUninterruptibly(thread);
    }
    segments.all().forEach(segment -> attempt(segment::close));
  }

  private RecordFiles found(Path folder, Segments ofChild, Index upper, List<Segment> sealed) {
    splitsUnderWay.decrementAndGet();
    for (Segment segment : sealed) {
      attempt(() -> ofChild.share(segment));
    }
    checkHealth();
    RecordFiles child = new RecordFiles(ofChild, upper, () -> Room.Disk.of(folder));
    child.beginShedding(/* shared= */ true);
    return child;
  }

  private void beginShedding(boolean shared) {
    cleaner.inherit(shared);
    cleaning.execute(() -> attempt(this::clean));
  }

  /** Not at any other time: during a load, rows that are not indexed yet would pass for dead. */
  private void goOnShedding() {
    if (cleaner.isShedding()) {
      attempt(this::clean);
    }
  }

  private long append(Row row) {
    if (filling != null && filling.bytes() + row.length() > Segment.FULL_BYTES) {
      sealFilling();
    }
    if (filling == null) {
      filling = segments.create();
    }
    return filling.append(row);
  }

  private void sealFilling() {
    Segment full = filling;
    if (full == null) {
      return;
    }
    filling = null;
    roomInMemory.acquireUninterruptibly();
    checkHealth();
    segments.seal(full);
    writing.execute(
        () -> {
          attempt(() -> full.writeOut(files, this::isWriterBehind));
          roomInMemory.release();
        });
    cleaning.execute(() -> attempt(this::clean));
  }

  private boolean isWriterBehind() {
    return closing
        || splitsUnderWay.get() > 0
        || roomInMemory.availablePermits() < MAX_UNWRITTEN_SEGMENTS - 1;
  }

  private void clean() throws IOException {
    boolean more = true;
    while (more && !closing) {
      more = cleaner.cleanSome();
    }
  }

  private void retire(List<Segment> retired) {
    for (Segment segment : retired) {
      writing.execute(
          () -> {
            attempt(segment::close);
            attempt(() -> files.retire(segment.file));
          });
    }
  }

  private void attempt(DiskWork work) {
    try {
      work.run();
    } catch (IOException e) {
      failure.compareAndSet(null, new UncheckedIOException("Cannot write records: " + e, e));
    } catch (RuntimeException e) {
      failure.compareAndSet(null, e);
    }
  }

  private static void link(List<Segment> sealed, Path folder) throws IOException {
    for (Segment segment : sealed) {
      segment.checkLength();
      Files.createLink(folder.resolve(segment.file.getFileName()), segment.file);
    }
  }

  private static void scrub(Path file) {
    scrub(file, () -> Rows.forEach(Files.readAllBytes(file), (offset, length) -> {}));
  }

  private static void scrub(Path file, DiskWork check) {
    try {
      check.run();
    } catch (DamagedDataException damage) {
      // A file that has lost its name meanwhile may have been written anew.
      if (Files.exists(file)) {
        throw damage;
      }
    } catch (NoSuchFileException gone) {
      // It was cleaned away, or its snapshot was.
    } catch (ClosedByInterruptException stopping) {
      // The node is stopping.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ScheduledExecutorService thread(String name) {
    return Executors.newSingleThreadScheduledExecutor(
        new ThreadFactoryBuilder().setNameFormat(name).setDaemon(true).build());
  }
}
