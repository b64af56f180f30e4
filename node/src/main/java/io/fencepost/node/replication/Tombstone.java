package io.fencepost.node.replication;

import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.convert.MarkFile;
import io.fencepost.protocol.ReplicaMark;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rule tombstone: what a deleted replica leaves, to send an old disk on to the present members.
 * Without it, that disk and a replica that slept through the move would go on as a second shard.
 */
final class Tombstone {
  private static final Logger LOG = LoggerFactory.getLogger(Tombstone.class);

  private Tombstone() {}

  /**
   * Rule tombstone_has_a_mark: whoever it releases from asking takes the removal into its floor.
   */
  static void write(ReplicaFolder folder, ReplicaMark proof) throws IOException {
    Mark settled =
        new Mark(proof.getSettledTerm(), proof.getSettledTerm(), proof.getSettledIndex());
    MarkFile.write(
        folder.tombstone(),
        settled
            .toMessage(Disk.LOST)
            .setSettledIndex(proof.getSettledIndex())
            .setSettledTerm(proof.getSettledTerm())
            .addAllMembers(proof.getMembersList())
            .build());
  }

  /** Its answer. One that is damaged is a lost disk, and like any other has nothing to say. */
  static Optional<ReplicaMark> read(ReplicaFolder folder) throws IOException {
    try {
      return MarkFile.read(folder.tombstone());
    } catch (DamagedDataException damage) {
      LOG.error("The tombstone in {} is damaged, and is ignored", folder, damage);
      return Optional.empty();
    }
  }

  /** Whatever lies beside a tombstone was being deleted, or has never had a floor. */
  static Optional<ReplicaMark> finishDeletion(ReplicaFolder folder) throws IOException {
    Optional<ReplicaMark> tombstone = read(folder);
    if (tombstone.isPresent()) {
      folder.deleteReplica();
      folder.deleteLeftovers();
    }
    return tombstone;
  }

  /** Before a new replica promises anything, which the next start would otherwise delete. */
  static void clear(ReplicaFolder folder) {
    try {
      if (Files.deleteIfExists(folder.tombstone())) {
        folder.syncNames();
      }
    } catch (IOException e) {
      throw folder.stop("Could not delete a tombstone", e);
    }
  }
}
