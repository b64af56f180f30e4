package io.fencepost.harness.fault;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * A copy of a running process's data folder. Each {@link #refresh} copies only what changed since
 * the last, so the one that makes the copy consistent, with the process paused, has little to do.
 */
final class FolderCopy {
  /** A file's time of change moves in ticks, so a recent one may hide a later change. */
  private static final Duration CLOCK_TICK = Duration.ofMillis(20);

  private final Path source;
  private final Path copy;
  private final Map<Path, BasicFileAttributes> copied = new HashMap<>();
  private Instant lastRefresh = Instant.EPOCH;

  FolderCopy(Path source, Path copy) {
    this.source = source;
    this.copy = copy;
  }

  void refresh() throws IOException {
    Instant began = Instant.now();
    Map<Path, BasicFileAttributes> present = Folders.walk(source);
    for (Path path : Map.copyOf(copied).keySet()) {
      if (!present.containsKey(path)) {
        Folders.delete(copyOf(path));
        copied.remove(path);
      }
    }
    for (var entry : present.entrySet()) {
      try {
        refresh(entry.getKey(), entry.getValue());
        copied.put(entry.getKey(), entry.getValue());
      } catch (NoSuchFileException deletedMeanwhile) {
        Files.deleteIfExists(copyOf(entry.getKey()));
        copied.remove(entry.getKey());
      }
    }
    lastRefresh = began;
  }

  private void refresh(Path path, BasicFileAttributes now) throws IOException {
    BasicFileAttributes before = copied.get(path);
    boolean sameFile = before != null && Objects.equals(before.fileKey(), now.fileKey());
    if (now.isDirectory()) {
      Files.createDirectories(copyOf(path));
    } else if (isWrittenOnce(path)) {
      if (!sameFile) {
        Files.deleteIfExists(copyOf(path));
        Files.createLink(copyOf(path), path);
      }
    } else if (before != null && sameFile && now.size() > before.size() && isAppendOnly(path)) {
      copyBytes(path, before.size(), now.size());
    } else if (!sameFile || changedSinceLastRefresh(now)) {
      copyBytes(path, 0, now.size());
    }
  }

  private boolean changedSinceLastRefresh(BasicFileAttributes file) {
    return file.lastModifiedTime().toInstant().isAfter(lastRefresh.minus(CLOCK_TICK));
  }

  /** RocksDB's tables, which are nearly all of a node's bytes. */
  private static boolean isWrittenOnce(Path path) {
    return path.toString().endsWith(".sst") || path.toString().endsWith(".blob");
  }

  /** RocksDB's write-ahead logs and manifests. */
  private static boolean isAppendOnly(Path path) {
    return path.getFileName().toString().matches("[0-9]+\\.log|MANIFEST-[0-9]+");
  }

  private void copyBytes(Path path, long from, long until) throws IOException {
    try (FileChannel in = FileChannel.open(path);
        FileChannel out = FileChannel.open(copyOf(path), CREATE, WRITE)) {
      out.truncate(until).position(from);
      long moved = 1;
      for (long at = from; at < until && moved > 0; at += moved) {
        moved = in.transferTo(at, until - at, out);
      }
    }
  }

  private Path copyOf(Path path) {
    return copy.resolve(source.relativize(path));
  }

  /** Puts the copy in the place of the original, whose process is down. */
  void replaceSource() throws IOException {
    Folders.delete(source);
    Files.move(copy, source);
  }
}
