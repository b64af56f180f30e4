package io.fencepost.node.replication;

import io.fencepost.node.replication.Replica.Start;
import io.fencepost.node.replication.RestartGuard.Standing;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a starting replica's guard what the disk and the note say of each other. */
record Arming(
    Group group,
    ReplicaFolder folder,
    ReplicaStorage storage,
    ReplicaNote note,
    RestartGuard guard) {
  private static final Logger LOG = LoggerFactory.getLogger(Arming.class);

  /** Before JRaft starts, which is when a sole voter elects itself. */
  void arm(Start start, Answers answers) throws IOException {
    if (start.founding()) {
      note.delete();
      guard.founding();
    }
    judgeDisk(start);
    storage.voteForSelfOnlyIf(group.self(), guard::mayVoteFor);
    guard.noteIn(note::floorWillBe);
    Optional<Standing> vouched = note.vouch();
    if (vouched.isPresent() && folder.disk() != Disk.LOST) {
      guard.resume(vouched.get(), storage.syncedMark());
    } else if ((start.guarded() && !isNewChild()) || note.showsOldDisk()) {
      guard.askIfAlone(group.wishedVoters());
      guard.hear(group.self(), answers.fromDisk());
    } else {
      guard.waive();
    }
  }

  /**
   * Rule never_held_needs_no_guard. An empty replica that is no child's is waiting to be added, and
   * needs its guard to find out if it never is.
   */
  private boolean isNewChild() {
    return note.showsNeverHeld() && storage.isUntouched() && folder.disk() != Disk.LOST;
  }

  /** The note only ever adds to the doubts: it excuses no disk that was found empty. */
  private void judgeDisk(Start start) throws IOException {
    Mark own = storage.syncedMark();
    folder.judgeDisk(own.logIndex() == 0);
    boolean foundEmpty = own.logIndex() == 0 && folder.disk() == Disk.LOST;
    Optional<Mark> recalled = folder.floorOfRebuild();
    if (note.showsOldDisk() && !foundEmpty) {
      LOG.warn(
          "Shard {}: {} is an earlier copy. It ends at entry {}, and this replica had come to {}.",
          group.shard(),
          folder,
          own.logIndex(),
          note.recalled().logIndex());
      folder.markOld(note.recalled());
      recalled = recalled.or(() -> Optional.of(own));
    }
    if (start.markBeforeLoss() != null) {
      recalled = Optional.of(start.markBeforeLoss());
    }
    recalled.ifPresent(known -> guard.recall(known.merge(own).merge(note.recalled())));
  }
}
