package io.fencepost.node.backup;

import com.google.common.collect.Streams;
import io.fencepost.core.state.Lineage;
import io.fencepost.node.storage.SnapshotImage;
import io.fencepost.protocol.BackupFile;
import io.fencepost.protocol.BackupManifest;
import io.fencepost.protocol.LineageImage;
import io.fencepost.protocol.NamedReign;
import io.fencepost.protocol.ShardCopy;
import io.fencepost.protocol.ShardMark;
import java.io.IOException;

/** Holds a backup against the one before it, as a shard is held against a database's mark. */
final class Ancestry {
  private Ancestry() {}

  static boolean lacksNothingOf(BackupManifest next, BackupManifest last, BackupFolder folder)
      throws IOException {
    for (ShardCopy earlier : last.getShardsList()) {
      LineageImage past = lineageOf(earlier, folder);
      ShardMark end =
          ShardMark.newBuilder()
              .setHistory(past.getHistory())
              .setReign(
                  Streams.findLast(past.getReignsList().stream())
                      .orElse(NamedReign.getDefaultInstance()))
              .build();
      for (ShardCopy later : next.getShardsList()) {
        if (later.getRange().getFrom() < earlier.getRange().getUntil()
            && earlier.getRange().getFrom() < later.getRange().getUntil()
            && !new Lineage(lineageOf(later, folder)).accounts(end)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Blank if its image is damaged, since nothing could be restored from that copy. */
  private static LineageImage lineageOf(ShardCopy copy, BackupFolder folder) throws IOException {
    for (BackupFile file : copy.getFilesList()) {
      if (file.getName().equals(SnapshotImage.FILE) && folder.flawOf(file).isEmpty()) {
        return SnapshotImage.read(folder.pathOf(file)).getLineage();
      }
    }
    return LineageImage.getDefaultInstance();
  }
}
