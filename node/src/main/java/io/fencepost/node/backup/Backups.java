package io.fencepost.node.backup;

import io.fencepost.node.base.DurableFiles;
import io.fencepost.node.fitness.SpareTime;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in backups and restores. Any thread but a loop may call it. */
public record Backups(Loans loans, Seeds seeds, LastBackup last, FollowedBackups followed)
    implements AutoCloseable {
  static final String FOLDER = "backup";

  private static final Logger LOG = LoggerFactory.getLogger(Backups.class);

  /**
   * @param shards holds the loans too, since a hard link cannot lead to another volume
   */
  public static Backups in(Path dataFolder, Path shards, String node, SpareTime spareTime) {
    Path folder = dataFolder.resolve(FOLDER);
    tryToDelete(folder.resolve("lent")); // Earlier versions kept them here.
    return new Backups(
        new Loans(shards.resolve("lent"), node, spareTime),
        Seeds.in(dataFolder),
        new LastBackup(folder.resolve("last")),
        new FollowedBackups(folder.resolve("followed")));
  }

  static void tryToDelete(Path folder) {
    try {
      DurableFiles.deleteTree(folder);
    } catch (IOException e) {
      LOG.warn("Could not delete {}, which is no longer needed: {}", folder, e.toString());
    }
  }

  @Override
  public void close() {
    loans.close();
  }
}
