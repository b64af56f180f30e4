package io.fencepost.harness.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A data folder that can lose what was not synced, by the records that the shim keeps in an undo
 * folder. They outlive the process, as the page cache does: a kill makes nothing durable. Use it
 * only while the process is down.
 *
 * <p>It loses file contents since the file's last sync, and new entries since their folder's last
 * sync. Deletions, renames and truncations to nothing always last, which a real disk may do too.
 */
final class VolatileDisk {
  private final Path data;
  private final Path undo;
  private final boolean keepsEntries;

  /**
   * @param keepsEntries for PostgreSQL and MariaDB, which count on a file's sync to save its name
   *     too, as ext4 and XFS do
   */
  VolatileDisk(Path data, Path undo, boolean keepsEntries) {
    this.keepsEntries = keepsEntries;
    this.data = data;
    this.undo = undo;
  }

  /** Takes all that the folder now holds for durable. */
  void settle() throws IOException {
    Folders.delete(undo);
    Files.createDirectories(undo);
    Files.createDirectories(data);
    for (Path folder : folders()) {
      List<String> lines = new ArrayList<>();
      for (Path entry : entries(folder)) {
        lines.add(Folders.inode(entry) + " " + entry.getFileName());
      }
      Files.write(recordOf(folder, "listing"), lines);
    }
  }

  /** Lets the next process go on with the journals of one that was killed. */
  void mend() throws IOException {
    for (Path path : entries(undo)) {
      if (path.toString().endsWith(".undo")) {
        new UndoJournal(path).close();
      }
    }
  }

  /** See {@link UndoJournal#undo} for the share, which holds for new entries too. */
  void losePower(double keptShare, Random random) throws IOException {
    for (Path entry : unsyncedEntries()) {
      if (!keepsEntries && random.nextDouble() >= keptShare) {
        Folders.delete(entry);
      }
    }
    for (var entry : Folders.walk(data).entrySet()) {
      Path journalPath = recordOf(entry.getKey(), "undo");
      if (entry.getValue().isRegularFile() && Files.exists(journalPath)) {
        try (UndoJournal journal = new UndoJournal(journalPath)) {
          journal.undo(entry.getKey(), keptShare, random);
        }
        // Another link to the same file must not undo it again.
        Files.delete(journalPath);
      }
    }
    settle();
  }

  private List<Path> unsyncedEntries() throws IOException {
    Map<Path, Long> synced = syncedEntries();
    Set<Long> renamed = new HashSet<>();
    for (var entry : synced.entrySet()) {
      if (Files.notExists(entry.getKey()) || Folders.inode(entry.getKey()) != entry.getValue()) {
        renamed.add(entry.getValue());
      }
    }
    List<Path> unsynced = new ArrayList<>();
    for (Path entry : Folders.walk(data).tailMap(data, false).keySet()) {
      if (!synced.containsKey(entry) && !renamed.contains(Folders.inode(entry))) {
        unsynced.add(entry);
      }
    }
    return unsynced;
  }

  /** The inode of each entry, as of its folder's last sync. */
  private Map<Path, Long> syncedEntries() throws IOException {
    Map<Path, Long> synced = new HashMap<>();
    for (Path folder : folders()) {
      Path listing = recordOf(folder, "listing");
      if (Files.exists(listing)) {
        for (String line : Files.readAllLines(listing)) {
          String[] inodeAndName = line.split(" ", 2);
          synced.put(folder.resolve(inodeAndName[1]), Long.parseLong(inodeAndName[0]));
        }
      }
    }
    return synced;
  }

  private List<Path> folders() throws IOException {
    return Folders.walk(data).keySet().stream().filter(Files::isDirectory).toList();
  }

  private static List<Path> entries(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.toList();
    }
  }

  private Path recordOf(Path path, String kind) throws IOException {
    return undo.resolve(Folders.inode(path) + "." + kind);
  }
}
