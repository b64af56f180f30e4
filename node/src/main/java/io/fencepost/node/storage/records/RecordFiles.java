package io.fencepost.node.storage.records;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.node.replication.DamagedDataException;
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
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Every entity's latest record: rows appended to files, and an index in memory. Records are only
 * ever read by key, so keeping them sorted bought nothing, and cost most of a node's processor and
 * disk (journal/state-layout.md). Here a read is one system call at most, and a write is none.
 *
 * <p>It needs no recovery: a replica starts from a snapshot, and the log does the rest. One thread
 * writes, and any may read. None of them may be interrupted, which would close a file for all.
 */
public final class RecordFiles implements AutoCloseable {
  private static final int MAX_UNWRITTEN_SEGMENTS = 3;

  private interface DiskWork {
    void run() throws IOException;
  }

  private final Index index = new Index();
  private final Segments segments;
  private final Cleaner cleaner;

  /** Writes, links and deletes in the order asked, so that a snapshot finds all of its files. */
  private final ExecutorService writing = thread("record-writer");

  private final ExecutorService cleaning = thread("record-cleaner");
  private final Semaphore roomInMemory = new Semaphore(MAX_UNWRITTEN_SEGMENTS);
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
  private @Nullable Segment filling;
  private volatile boolean closing;

  /** Starts empty. */
  public RecordFiles(Path folder) {
    segments = new Segments(folder);
    cleaner = new Cleaner(segments, index, this::retire);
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
    for (Segment segment : segments.sealed()) {
      if (segment.isOnDisk() && !closing) {
        scrub(segment.file);
        scrub(segment::checkLength);
      }
    }
  }

  public byte @Nullable [] get(byte[] key) {
    Fingerprint fingerprint = Fingerprint.of(key, 0, key.length);
    long tried = Place.NOWHERE;
    for (long place = index.get(fingerprint); place != tried; place = index.get(fingerprint)) {
      Segment segment = segments.at(place);
      try {
        byte[] row = segment == null ? null : segment.read(place);
        if (row != null) {
          return Rows.value(row, key);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      tried = place;
    }
    if (tried != Place.NOWHERE) {
      throw new IllegalStateException("A record's file was closed, but the record has not moved");
    }
    return null;
  }

  /** Waits only if the disk has fallen behind. */
  public void put(byte[] key, byte[] value) {
    int length = Rows.length(key.length, value.length);
    if (filling != null && filling.bytes() + length > Segment.FULL_BYTES) {
      sealFilling();
    }
    if (filling == null) {
      filling = segments.create();
    }
    long place = filling.append(key, value);
    segments.superseded(index.put(Fingerprint.of(key, 0, key.length), place));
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
    sealFilling();
    // A segment is retired only after it has left this list, so its deletion comes after the links.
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
  public void load(List<Path> files) throws IOException {
    for (Path file : files) {
      Segment segment = segments.create();
      try {
        Files.createLink(segment.file, file);
      } catch (NoSuchFileException e) {
        throw new DamagedDataException("the snapshot lacks " + file, e);
      }
      segment.openFile();
      segment.liveBytes.set(segment.bytes());
      byte[] rows = Files.readAllBytes(segment.file);
      Rows.forEach(
          rows,
          (offset, length) -> {
            long place = Place.of(segment.handle, offset, length);
            segments.superseded(index.put(Rows.fingerprint(rows, offset), place));
          });
      segments.seal(segment);
    }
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
          attempt(full::writeOut);
          roomInMemory.release();
        });
    cleaning.execute(() -> attempt(this::clean));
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
            attempt(() -> Files.delete(segment.file));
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
    scrub(() -> Rows.forEach(Files.readAllBytes(file), (offset, length) -> {}));
  }

  private static void scrub(DiskWork check) {
    try {
      check.run();
    } catch (NoSuchFileException gone) {
      // It was cleaned away, or its snapshot was.
    } catch (ClosedByInterruptException stopping) {
      // The node is stopping.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ExecutorService thread(String name) {
    return Executors.newSingleThreadExecutor(
        new ThreadFactoryBuilder().setNameFormat(name).setDaemon(true).build());
  }
}
