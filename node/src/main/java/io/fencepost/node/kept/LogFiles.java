package io.fencepost.node.kept;

import com.google.common.io.MoreFiles;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.raft.log.EntryPlace;
import io.fencepost.targets.rocks.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Second names for the files of the node's log that kept updates point into, so that an update is
 * written only once (journal/one-copy.md). The writer's thread owns it.
 */
final class LogFiles {
  private static final class Link {
    final long sequence;

    /** 0 while the log has the file too, since it then costs nothing. */
    long bytes;

    Link(String name) {
      sequence = EntryPlace.sequenceOf(name);
    }
  }

  private final Path folder;
  private final Path log;
  private final Map<String, Link> links = new HashMap<>();

  LogFiles(Path root, Path log) {
    folder = folderIn(root);
    this.log = log;
  }

  static Path folderIn(Path root) {
    return root.resolve("logged");
  }

  /** Takes over what an earlier process has left. */
  void load() throws IOException {
    for (Path file : Files.exists(folder) ? MoreFiles.listFiles(folder) : List.<Path>of()) {
      String name = file.getFileName().toString();
      if (name.matches("[0-9]{1,18}-.*")) {
        links.put(name, new Link(name));
      }
    }
  }

  /** False if it cannot, mostly because the log has just let go of that file. */
  boolean hold(String name) {
    if (!links.containsKey(name)) {
      try {
        if (links.isEmpty()) {
          DurableFolders.create(folder);
        }
        Files.createLink(folder.resolve(name), log.resolve(name));
        links.put(name, new Link(name));
        DurableFiles.sync(folder);
      } catch (IOException gone) {
        return false;
      }
    }
    return true;
  }

  /** Of the files that the log has let go of, as of the last {@link #measure}. */
  long bytes() {
    return bytesOf(any -> true);
  }

  long bytesOf(LongPredicate sequences) {
    return links.values().stream()
        .filter(link -> sequences.test(link.sequence))
        .mapToLong(link -> link.bytes)
        .sum();
  }

  void measure() throws IOException {
    for (Map.Entry<String, Link> link : links.entrySet()) {
      Path file = folder.resolve(link.getKey());
      if (link.getValue().bytes == 0 && Files.exists(file) && !DurableFiles.isShared(file)) {
        link.getValue().bytes = Files.size(file);
      }
    }
  }

  /** The log gets back those that it has let go of, since a new file would need zeros first. */
  void releaseAllBut(LongPredicate needed) throws IOException {
    List<String> names = new ArrayList<>(links.keySet());
    names.removeIf(name -> needed.test(EntryPlace.sequenceOf(name)));
    for (String name : names) {
      links.remove(name);
      Path file = folder.resolve(name);
      if (Files.exists(file) && Files.exists(log) && !DurableFiles.isShared(file)) {
        Files.move(file, log.resolve(EntryPlace.RETURNED + name));
      } else {
        Files.deleteIfExists(file);
      }
    }
  }
}
