package io.fencepost.node.kept;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fencepost.node.base.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;

/**
 * Lets new files be written over expired ones, because freeing blocks and finding new ones both
 * stall the disk of the intent log. The writer's thread owns it.
 */
final class Spares {
  static final String SUFFIX = ".spare";
  private static final long KEPT_MILLIS = 5_000;

  private record Spare(Path file, long bytes, long sinceMillis) {}

  private final ArrayDeque<Spare> spares = new ArrayDeque<>();

  /** The file may hold anything. */
  FileChannel open(Path file) throws IOException {
    Spare spare = spares.poll();
    return spare == null
        ? FileChannel.open(file, CREATE_NEW, WRITE)
        : FileChannel.open(Files.move(spare.file(), file), WRITE);
  }

  /** One with another name is being erased. */
  void add(Path file, long bytes, long nowMillis) throws IOException {
    if (DurableFiles.isShared(file)) {
      Files.delete(file);
      return;
    }
    Path renamed = Files.move(file, file.resolveSibling(file.getFileName() + SUFFIX));
    spares.add(new Spare(renamed, bytes, nowMillis));
  }

  long bytes() {
    return spares.stream().mapToLong(Spare::bytes).sum();
  }

  /** Deletes those that there has been no use for. */
  void trim(long nowMillis) throws IOException {
    while (!spares.isEmpty() && nowMillis - spares.getFirst().sinceMillis() >= KEPT_MILLIS) {
      Files.deleteIfExists(spares.removeFirst().file());
    }
  }

  void deleteAll() throws IOException {
    trim(Long.MAX_VALUE / 2);
  }
}
