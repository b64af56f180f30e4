package io.fencepost.harness.torture;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fencepost.raft.log.LogSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/**
 * What a failing disk does to files that were synced. Each method says what it did, or returns
 * empty if there was no such file.
 */
final class Damage {
  private static final String LOG_FILES = "glob:**/{replica,shards}/log/*.segment";
  private static final String SNAPSHOT_FILES = "glob:**/replica/snapshots/snapshot_*/*";

  /** Files that nothing ever reads back. */
  private static final String DIAGNOSTICS = "LOG.*|OPTIONS.*|IDENTITY";

  private static final int RECORD_HEADER_BYTES = 37;
  private static final int BATCH_LENGTH_AT = 36;
  private static final int MOST_TORN_BYTES = 20_000;
  private static final int MOST_FLIPS = 3;

  private Damage() {}

  /**
   * Loses the end of the log file that was written last, as a disk that lied about a sync would.
   */
  static Optional<String> tearLog(Path data, Random random) throws IOException {
    List<Path> files = findLog(data);
    if (files.isEmpty()) {
      return Optional.empty();
    }
    Path newest =
        files.stream()
            .max(Comparator.comparing(file -> file.toFile().lastModified()))
            .orElseThrow();
    long end = Math.max(0, endOfContent(newest) - 1 - random.nextInt(MOST_TORN_BYTES));
    try (FileChannel file = FileChannel.open(newest, WRITE)) {
      long size = file.size();
      file.truncate(end);
      if (random.nextBoolean()) {
        file.write(ByteBuffer.allocate(1), size - 1); // The size survived, and the blocks did not.
      }
    }
    return Optional.of("tore " + data.relativize(newest) + " at byte " + end);
  }

  static Optional<String> flipLogBits(Path data, Random random) throws IOException {
    return flipBits(data, findLog(data), random);
  }

  static Optional<String> flipSnapshotBits(Path data, Random random) throws IOException {
    return flipBits(data, find(data, SNAPSHOT_FILES), random);
  }

  private static Optional<String> flipBits(Path data, List<Path> files, Random random)
      throws IOException {
    if (files.isEmpty()) {
      return Optional.empty();
    }
    List<String> flipped = new ArrayList<>();
    for (int flips = 1 + random.nextInt(MOST_FLIPS); flips > 0; flips--) {
      Path path = files.get(random.nextInt(files.size()));
      long start = startOfContent(path);
      long offset = start + random.nextLong(Math.max(1, endOfContent(path) - start));
      try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
        ByteBuffer one = ByteBuffer.allocate(1);
        file.read(one, offset);
        one.put(0, (byte) (one.get(0) ^ (1 << random.nextInt(Byte.SIZE))));
        file.write(one.clear(), offset);
      }
      flipped.add(data.relativize(path) + " at byte " + offset);
    }
    return Optional.of("flipped a bit in " + flipped);
  }

  /** The log's files that hold records. Damage to one that waits to be used would prove nothing. */
  private static List<Path> findLog(Path data) throws IOException {
    List<Path> written = new ArrayList<>();
    for (Path file : find(data, LOG_FILES)) {
      if (endOfContent(file) > startOfContent(file)) {
        written.add(file);
      }
    }
    return written;
  }

  /**
   * A file of a node's one log begins with two slots, which hold only copies of its last batches.
   */
  private static long startOfContent(Path file) {
    return file.resolveSibling("").endsWith("shards/log")
        ? 2L * LogSettings.DEFAULTS.slotBytes()
        : 0;
  }

  /**
   * Ahead of its writer, a log file holds zeros or the records of an earlier use. Each of its own
   * records begins with the stamp in the file's name, and the length of its body. So does each
   * batch of a node's one log, whose head gives its whole length.
   */
  private static long endOfContent(Path file) throws IOException {
    String name = file.getFileName().toString();
    if (!name.endsWith(".segment")) {
      return Files.size(file);
    }
    long stamp = Long.parseUnsignedLong(name, name.indexOf('-') + 1, name.indexOf('.'), 16);
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    long end = startOfContent(file);
    boolean inBatches = end > 0;
    int headBytes = inBatches ? BATCH_LENGTH_AT + Integer.BYTES : RECORD_HEADER_BYTES;
    while (end + headBytes <= bytes.limit() && bytes.getLong((int) end) == stamp) {
      end +=
          inBatches
              ? Math.max(1, bytes.getInt((int) end + BATCH_LENGTH_AT))
              : RECORD_HEADER_BYTES + Integer.toUnsignedLong(bytes.getInt((int) end + Long.BYTES));
    }
    return Math.min(end, bytes.limit());
  }

  private static List<Path> find(Path data, String pattern) throws IOException {
    try (Stream<Path> all = Files.walk(data)) {
      return all.filter(data.getFileSystem().getPathMatcher(pattern)::matches)
          .filter(file -> Files.isRegularFile(file) && file.toFile().length() > 0)
          .filter(file -> !file.getFileName().toString().matches(DIAGNOSTICS))
          .sorted()
          .toList();
    }
  }
}
