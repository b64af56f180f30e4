package io.fencepost.node.storage.records;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes and retires segments' files so that the intent log, which shares the disk, hardly notices:
 * in small steps with pauses, and over retired files, because freeing blocks and finding new ones
 * both stall a disk (journal/quiet-disk.md). Any thread may use it.
 */
final class SegmentFiles {
  private static final int STEP_BYTES = 256 << 10;
  private static final long PAUSE_NANOS = 8_000_000;

  /** At the peak, what one snapshot sets free is used up by the next, some seven seconds later. */
  private static final long KEPT_NANOS = 20_000_000_000L;

  /**
   * After a split two shards may retire one file, and each would wait for the other to let go. So
   * one that is still shared after this long loses its name here.
   */
  private static final long SHARED_NANOS = 45_000_000_000L;

  private static final class Spare {
    final Path file;
    final long bytes;
    final long retiredNanos;
    long lastHeldNanos;

    Spare(Path file, long nowNanos) throws IOException {
      retiredNanos = nowNanos;
      lastHeldNanos = nowNanos;
      this.file = file;
      bytes = Files.size(file);
    }
  }

  private final List<Spare> spares = new ArrayList<>();
  private final LongSupplier nanoClock;

  SegmentFiles(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Returns once the file is durable. It makes no pauses while {@code urgent}. */
  void write(Path file, byte[] content, int bytes, BooleanSupplier urgent) throws IOException {
    try (FileChannel out = open(file, bytes)) {
      out.truncate(bytes);
      for (int done = 0; done < bytes; out.force(false)) {
        if (done > 0 && !urgent.getAsBoolean()) {
          LockSupport.parkNanos(PAUSE_NANOS);
        }
        done += out.write(ByteBuffer.wrap(content, done, Math.min(STEP_BYTES, bytes - done)));
      }
    }
  }

  /** Its name goes at once, which tells a scrub that the content no longer counts. */
  synchronized void retire(Path file) throws IOException {
    Path renamed = Files.move(file, file.resolveSibling(file.getFileName() + ".spare"));
    spares.add(new Spare(renamed, nanoClock.getAsLong()));
  }

  /** Deletes one spare that there has been no use for, if there is any. */
  void trim() throws IOException {
    Spare unused = takeUnused();
    if (unused != null) {
      Files.delete(unused.file);
    }
  }

  private synchronized @Nullable Spare takeUnused() throws IOException {
    Set<Spare> free = Set.copyOf(free());
    long nowNanos = nanoClock.getAsLong();
    for (Spare spare : spares) {
      if (free.contains(spare)
          ? nowNanos - spare.lastHeldNanos > KEPT_NANOS
          : nowNanos - spare.retiredNanos > SHARED_NANOS) {
        spares.remove(spare);
        return spare;
      }
    }
    return null;
  }

  private synchronized FileChannel open(Path file, int bytes) throws IOException {
    Spare nearest =
        free().stream()
            .min(Comparator.comparingLong(spare -> Math.abs(spare.bytes - bytes)))
            .orElse(null);
    if (nearest == null) {
      return FileChannel.open(file, CREATE_NEW, WRITE);
    }
    spares.remove(nearest);
    return FileChannel.open(Files.move(nearest.file, file), WRITE);
  }

  /** A spare with a second name is still part of a snapshot, or of another shard. */
  private List<Spare> free() throws IOException {
    List<Spare> free = new ArrayList<>();
    for (Spare spare : spares) {
      if (Files.getAttribute(spare.file, "unix:nlink").equals(1)) {
        free.add(spare);
      } else {
        spare.lastHeldNanos = nanoClock.getAsLong();
      }
    }
    return free;
  }
}
