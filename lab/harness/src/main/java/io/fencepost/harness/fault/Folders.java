package io.fencepost.harness.fault;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Walks and deletes folders, also while another process changes them. */
public final class Folders {
  private Folders() {}

  /** The folder and all below it, each folder before its entries. What vanishes is left out. */
  static NavigableMap<Path, BasicFileAttributes> walk(Path folder) throws IOException {
    NavigableMap<Path, BasicFileAttributes> found = new TreeMap<>();
    Files.walkFileTree(
        folder,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
            return visitFile(path, attributes);
          }

          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) {
            found.put(path, attributes);
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path path, IOException e) throws IOException {
            if (e instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw e;
          }
        });
    return Collections.unmodifiableNavigableMap(found);
  }

  /** The size of all files below the folder, counting hard links to one file once. */
  public static long bytes(Path folder) throws IOException {
    Map<Object, Long> sizes = new HashMap<>();
    walk(folder).values().forEach(file -> sizes.put(file.fileKey(), file.size()));
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  public static void delete(Path path) throws IOException {
    for (Path entry : walk(path).descendingKeySet()) {
      Files.deleteIfExists(entry);
    }
  }

  static long inode(Path path) throws IOException {
    return (Long) Files.getAttribute(path, "unix:ino");
  }
}
