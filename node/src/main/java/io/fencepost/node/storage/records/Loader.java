package io.fencepost.node.storage.records;

import com.google.common.collect.Lists;
import io.fencepost.node.base.DamagedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Checks a snapshot's files and rebuilds the index from them, on several cores: a start waits. */
final class Loader {
  private static final int FILES_AT_ONCE = 8;

  private record Found(Fingerprint key, long version, int depth, long place, int parts) {}

  private final Segments segments;
  private final Index index;

  Loader(Segments segments, Index index) {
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
    for (List<Segment> some : Lists.partition(segments.sealed(), FILES_AT_ONCE)) {
      List<List<List<Found>>> read = some.parallelStream().map(this::rowsByTable).toList();
      // Each table takes its rows in the order of the files, while it is in the processor's cache.
      IntStream.range(0, index.tables())
          .parallel()
          .forEach(table -> read.forEach(file -> file.get(table).forEach(this::enter)));
    }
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
  private List<List<Found>> rowsByTable(Segment segment) {
    List<List<Found>> tables =
        IntStream.range(0, index.tables())
            .<List<Found>>mapToObj(table -> new ArrayList<>())
            .toList();
    try {
      segment.readFile(
          (rows, offset, length, offsetInFile) -> {
            Fingerprint key = Rows.fingerprint(rows, offset);
            if (index.covers(key)) {
              long place = Place.of(segment.handle, offsetInFile, length);
              tables.get(index.tableNumber(key)).add(found(key, place, rows, offset));
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return tables;
  }

  private Found found(Fingerprint key, long place, byte[] rows, int offset) {
    int parts = index.bitsFor(Rows.parts(rows, offset));
    return new Found(key, Rows.version(rows, offset), Rows.depth(rows, offset), place, parts);
  }
}
