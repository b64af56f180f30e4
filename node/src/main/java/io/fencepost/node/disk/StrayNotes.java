package io.fencepost.node.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;

/**
 * The notes that a node made while it ran on another data folder. They say what the node has
 * promised, so they follow the node. Left behind, they would vouch for a folder that has got old.
 */
final class StrayNotes {
  private StrayNotes() {}

  /**
   * Takes them out of the folders beside that one. False if there were several sets that differ, of
   * which none is known to be the latest.
   */
  static boolean gatherIn(Path folder, long owner) throws IOException {
    boolean agree = true;
    for (Path other : MoreFiles.listFiles(folder.resolveSibling("."))) {
      if (!isOf(owner, other) || Files.isSameFile(other, folder)) {
        continue;
      }
      if (isOf(owner, folder)) {
        agree &= areAlike(other, folder);
        empty(other);
      } else {
        empty(folder);
        for (Path note : notesIn(other)) {
          Files.move(note, folder.resolve(note.getFileName()));
        }
      }
    }
    return agree;
  }

  private static boolean isOf(long owner, Path folder) {
    return new NoteFile(folder.resolve(Notes.OWN), owner, Notes.OWN_NUMBERS).read().isPresent();
  }

  private static boolean areAlike(Path one, Path other) throws IOException {
    for (Path note : notesIn(one)) {
      Path twin = other.resolve(note.getFileName());
      if (Files.notExists(twin) || Files.mismatch(note, twin) >= 0) {
        return false;
      }
    }
    return true;
  }

  private static void empty(Path folder) throws IOException {
    for (Path note : notesIn(folder)) {
      Files.delete(note);
    }
  }

  /** The node's own comes first. Without it, those that a crash leaves behind vouch for nothing. */
  private static List<Path> notesIn(Path folder) throws IOException {
    return MoreFiles.listFiles(folder).stream()
        .filter(file -> Files.isRegularFile(file, NOFOLLOW_LINKS))
        .sorted(Comparator.comparing(file -> !file.endsWith(Notes.OWN)))
        .toList();
  }
}
