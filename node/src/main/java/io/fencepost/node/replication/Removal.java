package io.fencepost.node.replication;

import io.fencepost.protocol.ReplicaMark;
import java.io.IOException;
import java.util.Optional;

/**
 * A replica's leave to go (journal/membership-safety.md, section 5).
 *
 * @param proof an answer whose snapshot leaves the node out; none for a replica that was never
 *     added
 */
record Removal(Optional<ReplicaMark> proof) {
  /**
   * Call it once the replica has stopped. Says no, and deletes nothing, if it has been added since.
   *
   * @param own the replica's answer as it is now
   */
  boolean carryOut(String self, ReplicaMark own, boolean hasFloor, ReplicaFolder folder)
      throws IOException {
    if (proof.isPresent()) {
      Survey last = new Survey();
      last.add(proof.get());
      last.add(own);
      Optional<ReplicaMark> stillProven = last.proofOfRemoval(self);
      if (stillProven.isEmpty()) {
        return false;
      }
      Tombstone.write(folder, stillProven.get());
    } else if (hasFloor) {
      return false;
    }
    folder.deleteReplica();
    folder.deleteLeftovers();
    return true;
  }
}
