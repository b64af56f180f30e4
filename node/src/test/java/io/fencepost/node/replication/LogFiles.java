package io.fencepost.node.replication;

import io.fencepost.node.convert.LogRecord;
import io.fencepost.node.convert.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Looks at a log's folder, and does to it what disks do. */
final class LogFiles {
  private static final int SECTOR_BYTES = 512;

  private LogFiles() {}

  static List<Path> all(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }

  /** The segments that hold records, oldest first. */
  static List<Path> inUse(Path folder) throws IOException {
    List<Path> used = new ArrayList<>();
    for (Path file : all(folder)) {
      if (endOfRecords(file) > 0) {
        used.add(file);
      }
    }
    return used;
  }

  static int endOfRecords(Path file) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    long stamp = Segment.at(file).orElseThrow().stamp;
    int end = 0;
    for (LogRecord record; (record = LogRecord.parse(bytes, end, stamp)) != null; ) {
      end += record.bytes();
    }
    return end;
  }

  static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= (byte) (1 << (offset % Byte.SIZE));
    Files.write(file, bytes);
  }

  /** Flips a bit in the last proposed entry, and cuts off what follows it, as if a crash had. */
  static void damageLastEntry(Path folder) throws IOException {
    List<Path> files = inUse(folder);
    Path file = files.get(files.size() - 1);
    byte[] bytes = Files.readAllBytes(file);
    long stamp = Segment.at(file).orElseThrow().stamp;
    int entryEnd = 0;
    int end = 0;
    for (LogRecord record;
        (record = LogRecord.parse(ByteBuffer.wrap(bytes), end, stamp)) != null; ) {
      end += record.bytes();
      entryEnd = record.kind() == LogRecord.DATA ? end : entryEnd;
    }
    Files.write(file, Arrays.copyOf(bytes, entryEnd));
    flipBit(file, entryEnd - 1);
  }

  static Map<Path, byte[]> image(Path folder) throws IOException {
    Map<Path, byte[]> image = new TreeMap<>();
    for (Path file : all(folder)) {
      image.put(file, Files.readAllBytes(file));
    }
    return image;
  }

  static void restore(Path folder, Map<Path, byte[]> image) throws IOException {
    for (Path file : all(folder)) {
      Files.delete(file);
    }
    for (Map.Entry<Path, byte[]> file : image.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
  }

  /** What a power loss between two images may leave: any of the sectors that were written. */
  static Map<Path, byte[]> tear(Map<Path, byte[]> before, Map<Path, byte[]> after, Random random) {
    double survival = new double[] {0.1, 0.5, 0.9, 0.99}[random.nextInt(4)];
    Map<Path, byte[]> torn = new TreeMap<>();
    before.forEach(
        (file, old) -> {
          byte[] written = after.getOrDefault(file, old);
          byte[] left = new byte[random.nextBoolean() ? old.length : written.length];
          for (int at = 0; at < left.length; at += SECTOR_BYTES) {
            byte[] source = random.nextDouble() < survival ? written : old;
            int length = Math.min(SECTOR_BYTES, Math.min(source.length, left.length) - at);
            if (length > 0) {
              System.arraycopy(source, at, left, at, length);
            }
          }
          torn.put(file, left);
        });
    return torn;
  }
}
