package io.fencepost.raft.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The names of a log's files. An empty file's name says which segments count, so that a missing one
 * shows, and a rename changes that at once. Freed segments are used again, since a file that grows
 * is slow to sync, and deleting one stalls the disk.
 */
final class Folder {
  private static final int FORMAT = 1;
  private static final int MOST_SPARES = 2;
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(256 << 10).asReadOnlyBuffer();
  private static final String DRAFT = "draft";
  private static final String SPARE = "spare-";
  private static final Pattern RANGE = Pattern.compile("format-(\\d+)(.*)");
  private static final Pattern BOUNDS = Pattern.compile("-slots-(\\d+)-segments-(\\d+)-(\\d+)");
  private static final Pattern SEGMENT = Pattern.compile("(\\d+)-([0-9a-f]{1,16})\\.segment");

  private final Disk disk;
  private final int segmentBytes;
  private final LongSupplier random;
  private final NavigableMap<Long, String> found = new TreeMap<>();

  /** Guarded by itself. */
  private final ArrayDeque<String> spares = new ArrayDeque<>();

  /** Whether {@link #deleteSpares} is being called, so that the writer need delete none. */
  private volatile boolean keepsAllSpares;

  private @Nullable String rangeName;
  private int slotBytes;
  private long first = 1;
  private long last;

  Folder(Disk disk, LogSettings settings, LongSupplier random) throws IOException {
    this.disk = disk;
    this.random = random;
    segmentBytes = settings.segmentBytes();
    slotBytes = settings.slotBytes();
    disk.syncFolder();
    List<String> names = disk.list().stream().sorted().toList();
    for (String name : names) {
      readRange(name);
    }
    if (rangeName == null) {
      if (names.stream().anyMatch(SEGMENT.asMatchPredicate())) {
        throw new DamagedLogException("The log has lost the file that names its segments");
      }
      setRange(first, last);
    }
    for (String name : names) {
      Matcher segment = SEGMENT.matcher(name);
      long sequence = segment.matches() ? Long.parseLong(segment.group(1)) : -1;
      if (sequence >= first && sequence <= last) {
        found.put(sequence, name);
      } else if (sequence >= 0) {
        free(name);
      } else if (name.startsWith(SPARE)) {
        keepUnlessShared(name);
      } else if (name.equals(DRAFT)) {
        disk.delete(name);
      }
    }
  }

  long first() {
    return first;
  }

  long last() {
    return last;
  }

  /** Null if its file is missing. */
  @Nullable Segment open(long sequence) throws IOException {
    String name = found.get(sequence);
    if (name == null) {
      return null;
    }
    String stamp = name.substring(name.indexOf('-') + 1, name.indexOf('.'));
    return new Segment(sequence, Long.parseUnsignedLong(stamp, 16), disk.open(name), slotBytes);
  }

  /** It does not count until {@link #setRange} says so. */
  Segment begin() throws IOException {
    long stamp = random.getAsLong();
    String name = Segment.nameOf(last + 1, stamp);
    String spare = takeSpare();
    if (spare != null) {
      disk.rename(spare, name);
    }
    Segment segment = new Segment(last + 1, stamp, disk.open(name), slotBytes);
    disk.syncFolder();
    return segment;
  }

  void setRange(long nextFirst, long nextLast) throws IOException {
    String name =
        "format-" + FORMAT + "-slots-" + slotBytes + "-segments-" + nextFirst + "-" + nextLast;
    if (rangeName == null) {
      disk.open(name).close();
    } else {
      disk.rename(rangeName, name);
    }
    disk.syncFolder();
    rangeName = name;
    first = nextFirst;
    last = nextLast;
  }

  void free(Segment segment) throws IOException {
    segment.file.close();
    free(segment.name);
  }

  /** Fills a file with zeros in small steps, unless there is a spare one. */
  void prepareSpare(BooleanSupplier goesOn) throws IOException {
    if (spareCount() > 0) {
      return;
    }
    try (Disk.File draft = disk.open(DRAFT)) {
      ByteBuffer zeros = ZEROS.slice(0, Math.min(ZEROS.capacity(), segmentBytes));
      for (long offset = 0; offset < segmentBytes; offset += zeros.capacity()) {
        if (!goesOn.getAsBoolean()) {
          return;
        }
        draft.write(offset, zeros.clear());
        draft.send(offset, zeros.capacity());
      }
      draft.sync();
    }
    free(DRAFT);
  }

  void deleteSpares(BooleanSupplier tooMany) throws IOException {
    keepsAllSpares = true;
    for (String name : disk.list()) {
      if (name.startsWith(EntryPlace.RETURNED)) {
        free(name);
      }
    }
    for (String spare; tooMany.getAsBoolean() && (spare = takeSpare()) != null; ) {
      disk.deleteGently(spare);
    }
  }

  int spareCount() {
    synchronized (spares) {
      return spares.size();
    }
  }

  private @Nullable String takeSpare() {
    synchronized (spares) {
      return spares.poll();
    }
  }

  private void free(String name) throws IOException {
    if (!keepsAllSpares && spareCount() >= MOST_SPARES) {
      disk.delete(name);
      return;
    }
    String spare = SPARE + Long.toHexString(random.getAsLong());
    disk.rename(name, spare);
    keepUnlessShared(spare);
  }

  /** Asked only under a spare's name, by which nobody links to it. See {@link EntryPlace}. */
  private void keepUnlessShared(String spare) throws IOException {
    if (disk.isShared(spare)) {
      disk.delete(spare);
      return;
    }
    synchronized (spares) {
      spares.add(spare);
    }
  }

  private void readRange(String name) throws IOException {
    Matcher range = RANGE.matcher(name);
    if (!range.matches()) {
      return;
    }
    Matcher bounds = BOUNDS.matcher(range.group(2));
    if (!range.group(1).equals(Integer.toString(FORMAT)) || !bounds.matches()) {
      throw new IOException("The log has " + name + ", but this version reads format " + FORMAT);
    }
    if (rangeName != null) {
      throw new DamagedLogException("The folder mixes two logs: " + rangeName + " and " + name);
    }
    rangeName = name;
    slotBytes = Integer.parseInt(bounds.group(1));
    first = Long.parseLong(bounds.group(2));
    last = Long.parseLong(bounds.group(3));
  }
}
