package io.fencepost.node.shard;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Where one shard keeps its files on this node. */
record ShardFolder(Path root) {
  private static final String PREFIX = "shard-";

  static ShardFolder of(Path data, int shard) {
    return new ShardFolder(data.resolve(PREFIX + shard));
  }

  static List<Integer> shardsIn(Path data) throws IOException {
    return MoreFiles.listFiles(data).stream()
        .map(folder -> folder.getFileName().toString())
        .filter(name -> name.startsWith(PREFIX))
        .map(name -> Ints.tryParse(name.substring(PREFIX.length())))
        .filter(Objects::nonNull)
        .sorted()
        .toList();
  }

  /** A file that has several names counts once. */
  static long bytesIn(Path data) throws IOException {
    Map<Object, Long> bytesByInode = new HashMap<>();
    for (Path file : MoreFiles.fileTraverser().breadthFirst(data)) {
      if (Files.isRegularFile(file)) {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        bytesByInode.put(attributes.fileKey(), attributes.size());
      }
    }
    return bytesByInode.values().stream().mapToLong(Long::longValue).sum();
  }

  /** The replicated log's, with its snapshots or its tombstone. */
  Path log() {
    return root.resolve("replica");
  }

  Path state() {
    return root.resolve("state");
  }

  Path tokenSkip() {
    return root.resolve("skip-tokens");
  }

  /** See {@link Newborns}. */
  Path neverHeld() {
    return root.resolve("never-held");
  }

  /** Leaves only what is the log's to delete. */
  void deleteState() throws IOException {
    if (Files.exists(state())) {
      MoreFiles.deleteRecursively(state(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    Files.deleteIfExists(tokenSkip());
  }
}
