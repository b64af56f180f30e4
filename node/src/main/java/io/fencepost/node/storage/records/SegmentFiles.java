package io.fencepost.node.storage.records;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fencepost.node.base.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a node's new segments be written over the files that any of its stores has retired, because
 * freeing blocks and finding new ones both stall the disk of the intent log
 * (journal/quiet-disk.md). Any thread may use it.
 */
final class SegmentFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);

  /** At the peak, what one snapshot sets free is used up by the next, some seven seconds later. */
  private static final long KEPT_NANOS = 20_000_000_000L;

  /**
   * After a split two shards may retire one file, and each would wait for the other to let go. So
   * one that is still shared after this long loses its name here.
   */
  private static final long SHARED_NANOS = 45_000_000_000L;

  private static final long LOOK_MILLIS = 1_000;
  private static final long DELETE_MILLIS = 100;

  private static final class Spare {
    final Path file;
    final long bytes;

    /** When it was retired, and later when it was found to be free. */
    long sinceNanos;

    boolean isFree;

    Spare(Path file, long nowNanos) throws IOException {
      this.file = file;
      bytes = Files.size(file);
      sinceNanos = nowNanos;
    }
  }

  private final List<Spare> spares = new ArrayList<>();
  private final LongSupplier nanoClock;
  private final ObjLongConsumer<Runnable> afterMillis;
  private boolean isTrimDue;

  SegmentFiles(LongSupplier nanoClock, ObjLongConsumer<Runnable> afterMillis) {
    this.nanoClock = nanoClock;
    this.afterMillis = afterMillis;
  }

  /** The file may hold anything, and must be cut to its length once it is written. */
  synchronized FileChannel open(Path file, long expectedBytes) throws IOException {
    findFree();
    Spare nearest =
        spares.stream()
            .filter(spare -> spare.isFree)
            .min(Comparator.comparingLong(spare -> Math.abs(spare.bytes - expectedBytes)))
            .orElse(null);
    if (nearest == null) {
      return FileChannel.open(file, CREATE_NEW, READ, WRITE);
    }
    spares.remove(nearest);
    return FileChannel.open(Files.move(nearest.file, file), READ, WRITE);
  }

  /** Its name goes at once, which tells a scrub that the content no longer counts. */
  synchronized void retire(Path file) throws IOException {
    Path renamed = Files.move(file, file.resolveSibling(file.getFileName() + ".spare"));
    spares.add(new Spare(renamed, nanoClock.getAsLong()));
    trimAfter(LOOK_MILLIS);
  }

  /** Deletes those of the files that are spares. */
  synchronized void discard(Set<Path> files) {
    for (Spare spare : spares.stream().filter(it -> files.contains(it.file)).toList()) {
      spares.remove(spare);
      orGiveUp(spare, () -> Files.delete(spare.file));
    }
  }

  /** Afterwards it touches nothing in that store's folder. */
  synchronized void forget(Path folder) {
    spares.removeIf(spare -> spare.file.startsWith(folder));
  }

  /** Deletes one spare that there has been no use for. False if there is none. */
  private boolean trim() {
    findFree();
    long nowNanos = nanoClock.getAsLong();
    for (Spare spare : spares) {
      if (nowNanos - spare.sinceNanos > (spare.isFree ? KEPT_NANOS : SHARED_NANOS)) {
        spares.remove(spare);
        orGiveUp(spare, () -> Files.delete(spare.file));
        return true;
      }
    }
    return false;
  }

  private void trimAfter(long millis) {
    if (!isTrimDue && !spares.isEmpty()) {
      isTrimDue = true;
      afterMillis.accept(this::trimAndGoOn, millis);
    }
  }

  private synchronized void trimAndGoOn() {
    isTrimDue = false;
    trimAfter(trim() ? DELETE_MILLIS : LOOK_MILLIS);
  }

  /** A spare with a second name is still part of a snapshot, or of another shard. */
  private void findFree() {
    for (Spare spare : spares.stream().filter(it -> !it.isFree).toList()) {
      orGiveUp(
          spare,
          () -> {
            if (!DurableFiles.isShared(spare.file)) {
              spare.isFree = true;
              spare.sinceNanos = nanoClock.getAsLong();
            }
          });
    }
  }

  /** No store needs the file, so none fails for it. Its folder is emptied at the next start. */
  private void orGiveUp(Spare spare, DiskWork work) {
    try {
      work.run();
    } catch (IOException e) {
      spares.remove(spare);
      LOG.warn("The spare file {} cannot be used or deleted: {}", spare.file, e.toString());
    }
  }
}
