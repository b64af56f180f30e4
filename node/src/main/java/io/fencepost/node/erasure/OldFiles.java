package io.fencepost.node.erasure;

import io.fencepost.node.base.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * The files that a node had at one moment, each held by a further name. Nothing takes a file with
 * two names as a spare, and wherever it is moved or linked, it is gone once that name is its last.
 */
final class OldFiles {
  /**
   * A listing may miss a file that is renamed just then, which happens to each only a few times.
   */
  private static final int LISTINGS = 4;

  private final ValueFiles files;
  private final Map<Object, Path> linksByFile = new HashMap<>();

  OldFiles(ValueFiles files) throws IOException {
    this.files = files;
    DurableFiles.deleteTree(files.links());
    Files.createDirectory(files.links());
    for (int listing = 0; listing < LISTINGS; listing++) {
      for (Path file : files.inUse()) {
        hold(file);
      }
    }
  }

  /** Deletes those that the node has let go of. True once none is left. */
  boolean areGone() throws IOException {
    for (Iterator<Path> links = linksByFile.values().iterator(); links.hasNext(); ) {
      Path link = links.next();
      if (!DurableFiles.isShared(link)) {
        Files.delete(link);
        links.remove();
      }
    }
    return linksByFile.isEmpty();
  }

  /** Their present names. */
  List<Path> find() throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path file : files.inUse()) {
      try {
        if (linksByFile.containsKey(identityOf(file))) {
          found.add(file);
        }
      } catch (NoSuchFileException moved) {
        // The next search finds it.
      }
    }
    return found;
  }

  private void hold(Path file) throws IOException {
    Path link = files.links().resolve(Integer.toString(linksByFile.size()));
    try {
      if (!linksByFile.containsKey(identityOf(file))
          && linksByFile.putIfAbsent(identityOf(Files.createLink(link, file)), link) != null) {
        Files.delete(link);
      }
    } catch (NoSuchFileException moved) {
      // If it has another name now, the next listing has that.
    }
  }

  private static Object identityOf(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }
}
