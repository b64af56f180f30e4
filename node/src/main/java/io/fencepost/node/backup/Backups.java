package io.fencepost.node.backup;

import java.nio.file.Path;

/** A node's part in backups and restores. Any thread but a loop may call it. */
public record Backups(Loans loans, Seeds seeds, LastBackup last) implements AutoCloseable {
  public static final String FOLDER = "backup";

  public static Backups in(Path dataFolder, String node) {
    Path folder = dataFolder.resolve(FOLDER);
    return new Backups(
        new Loans(folder.resolve("lent"), node),
        Seeds.in(dataFolder),
        new LastBackup(folder.resolve("last")));
  }

  @Override
  public void close() {
    loans.close();
  }
}
