package io.fencepost.node.replication;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.health.Activity;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One replica's vote, log and snapshots: checked, and then handed to JRaft. */
final class ReplicaStorage extends DefaultJRaftServiceFactory {
  private final VoteFile vote;
  private final EntryStore log;
  private final CheckedSnapshots snapshots;
  private final Configurations configurations = new Configurations();
  private final ReplicaNote note;
  private volatile Mark snapshotEnd;

  /**
   * @throws DamagedDataException if the files are not what was written
   */
  ReplicaStorage(ReplicaFolder folder, RaftOptions options, ReplicaNote note) throws IOException {
    if (folder.isMarkedDamaged()) {
      throw new DamagedDataException("damage was found before the last stop");
    }
    vote = new VoteFile(folder);
    snapshots = new CheckedSnapshots(folder, options);
    SnapshotMeta snapshot = snapshots.verifyLatest();
    snapshotEnd = CheckedSnapshots.endOf(snapshot);
    configurations.settle(snapshot);
    configurations.foundedBy(folder.founders());
    log = new EntryStore(folder, configurations);
    if (term() == 0 && Child.isOrigin(snapshotEnd) && log.end().logIndex() == 0) {
      // Only now, because a vote without a log would pass for damage.
      vote.setTerm(snapshotEnd.logTerm());
    }
    this.note = note;
    vote.keep(note);
    log.keep(note);
    note.snapshotEndsAt(snapshotEnd);
  }

  /** How far a damaged replica had come, if its vote and its log are sound and can tell. */
  static @Nullable Mark lastMarkIn(ReplicaFolder folder) throws IOException {
    Optional<Mark> floor = folder.floorOfRebuild();
    if (folder.isMarkedRebuilding() && floor.isEmpty()) {
      return null;
    }
    try {
      long term = new VoteFile(folder).getTerm();
      EntryStore log = new EntryStore(folder, new Configurations());
      Mark end = log.end();
      log.close();
      Mark last = end.merge(new Mark(term, 0, 0)).merge(floor.orElse(Mark.ORIGIN));
      return last.logIndex() > 0 && end.logTerm() <= term ? last : null;
    } catch (DamagedDataException unreadable) {
      return null;
    }
  }

  /** Whether it has neither voted nor followed anyone since it was made. */
  boolean isUntouched() {
    return log.end().logIndex() == 0
        && term() == snapshotEnd.logTerm()
        && vote.getVotedFor().isEmpty();
  }

  Configurations configurations() {
    return configurations;
  }

  void voteForSelfOnlyIf(String self, Predicate<Mark> condition) {
    vote.voteForSelfOnlyIf(Group.peer(self), () -> condition.test(syncedMark()));
  }

  /** Whether the three parts fit together. */
  boolean isWhole() {
    return log.getFirstLogIndex() <= snapshotIndex() + 1 && syncedMark().logTerm() <= term();
  }

  Activity writing() {
    return log.writing();
  }

  EntryReads reads() {
    return log.reads();
  }

  long term() {
    return vote.getTerm();
  }

  Mark syncedMark() {
    // The term is read last, so that it is never below the log's.
    return log.end().merge(snapshotEnd).merge(new Mark(term(), 0, 0));
  }

  Mark snapshotEnd() {
    return snapshotEnd;
  }

  long snapshotIndex() {
    return snapshotEnd.logIndex();
  }

  /** Called once the snapshot is synced. */
  synchronized void snapshotStored(SnapshotMeta snapshot) {
    configurations.settle(snapshot);
    Mark end = snapshotEnd.merge(CheckedSnapshots.endOf(snapshot));
    note.snapshotEndsAt(end);
    snapshotEnd = end;
  }

  long snapshotBytes() {
    return snapshots.latestBytes();
  }

  long copiedBytes() {
    return snapshots.copiedBytes();
  }

  void close() {
    log.close();
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
    return vote;
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions options) {
    return log;
  }

  @Override
  public SnapshotStorage createSnapshotStorage(NodeOptions options) {
    return snapshots;
  }
}
