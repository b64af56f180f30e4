package io.fencepost.node.storage.records;

import com.google.common.collect.Lists;
import io.fencepost.node.base.DamagedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Checks a snapshot's files and rebuilds the index from them, on several cores: a start waits. */
final class Loader {
  /** How many files are read at once, and into how many shares their keys are divided. */
  private static final int LANES = 8;

  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private record Found(Fingerprint key, long version, int depth, long place, int parts) {}

  private final Segments segments;
  private final Index index;
  private final AtomicInteger loadsOfNode;

  Loader(Segments segments, Index index, AtomicInteger loadsOfNode) {
    this.loadsOfNode = loadsOfNode;
    this.segments = segments;
    this.index = index;
  }

  void load(List<Path> files) throws IOException {
    if (!files.isEmpty()) {
      Checksums checksums = Checksums.in(files.get(0).resolveSibling(""));
      for (Path file : files) {
        adopt(file, checksums.listedFor(file));
      }
    }
    loadsOfNode.incrementAndGet();
    try {
      Lists.partition(segments.sealed(), LANES).forEach(this::enterRowsOf);
    } finally {
      loadsOfNode.decrementAndGet();
    }
  }

  private void enterRowsOf(List<Segment> some) {
    // Sharing the work out takes more processor time, so it gains only on cores that are idle.
    boolean isShared = loadsOfNode.get() <= Math.max(1, (CORES - 1) / 2);
    List<List<List<Found>>> read =
        (isShared ? some.parallelStream() : some.stream()).map(this::rowsByLane).toList();
    // A key's rows all take one lane, and so reach the index in the order of the files.
    IntStream lanes = IntStream.range(0, LANES);
    (isShared ? lanes.parallel() : lanes)
        .forEach(lane -> read.forEach(file -> file.get(lane).forEach(this::enter)));
  }

  private void adopt(Path file, long checksum) throws IOException {
    Segment segment = segments.create();
    try {
      segment.linkTo(file, checksum);
    } catch (NoSuchFileException e) {
      throw new DamagedDataException("the snapshot lacks " + file, e);
    }
    segments.seal(segment);
  }

  private void enter(Found row) {
    index.put(row.key(), row.version(), row.depth(), row.place(), row.parts());
  }

  /** Files from before a split hold the other half's rows too. */
  private List<List<Found>> rowsByLane(Segment segment) {
    List<List<Found>> lanes =
        IntStream.range(0, LANES).<List<Found>>mapToObj(lane -> new ArrayList<>()).toList();
    try {
      segment.readFile(
          (rows, offset, length, offsetInFile) -> {
            Fingerprint key = Rows.fingerprint(rows, offset);
            if (index.covers(key)) {
              long place = Place.of(segment.handle, offsetInFile, length);
              lanes.get(index.tableNumber(key) % LANES).add(found(key, place, rows, offset));
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return lanes;
  }

  private Found found(Fingerprint key, long place, byte[] rows, int offset) {
    int parts = index.bitsFor(Rows.parts(rows, offset));
    return new Found(key, Rows.version(rows, offset), Rows.depth(rows, offset), place, parts);
  }
}
