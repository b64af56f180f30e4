package io.fencepost.node.storage.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Splitter;
import io.fencepost.node.base.DamagedDataException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import java.util.zip.Checksum;

/**
 * Of whole files, taken from memory as they are written. Files are recycled, so one whose write was
 * lost holds rows that each pass their own check.
 */
final class Checksums {
  /** Of a file from an earlier version's snapshot, until it has been loaded. */
  static final long UNKNOWN = -1;

  private static final String FILE = "record-checksums";

  private final Map<String, String> byName;

  private Checksums(Map<String, String> byName) {
    this.byName = byName;
  }

  /** Not by the rows' polynomial, under which a row and its own checksum could cancel out. */
  static Checksum begin() {
    return new CRC32();
  }

  static void verify(Path file, long actual, long expected) {
    if (expected != UNKNOWN && actual != expected) {
      throw new DamagedDataException(file + " does not hold what was written to it");
    }
  }

  /** The log checks this small file itself, and notices if it is missing. */
  static void save(List<Segment> segments, Path snapshot) throws IOException {
    String lines =
        segments.stream()
            .map(it -> it.file.getFileName() + " " + it.checksum() + "\n")
            .collect(Collectors.joining());
    Path file = snapshot.resolve(FILE);
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
      Files.writeString(file, lines, UTF_8, WRITE);
      channel.force(true);
    }
  }

  static Checksums in(Path snapshot) throws IOException {
    try {
      String lines = Files.readString(snapshot.resolve(FILE));
      return new Checksums(
          Splitter.on('\n').omitEmptyStrings().withKeyValueSeparator(' ').split(lines));
    } catch (NoSuchFileException ofAnEarlierVersion) {
      return new Checksums(Map.of());
    }
  }

  long listedFor(Path file) {
    String listed = byName.get(file.getFileName().toString());
    return listed == null ? UNKNOWN : Long.parseLong(listed);
  }
}
