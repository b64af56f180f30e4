package io.fencepost.node.replication;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One replica's vote, log and snapshots: checked, and then handed to JRaft. */
final class ReplicaStorage extends DefaultJRaftServiceFactory {
  private final VoteFile vote;
  private final EntryStore log;
  private final CheckedSnapshots snapshots;
  private volatile Mark snapshotEnd;

  /**
   * @throws DamagedDataException if the files are not what was written
   */
  ReplicaStorage(ReplicaFolder folder, RaftOptions options) throws IOException {
    if (folder.isMarkedDamaged()) {
      throw new DamagedDataException("damage was found before the last stop");
    }
    vote = new VoteFile(folder);
    snapshots = new CheckedSnapshots(folder, options);
    snapshotEnd = snapshots.verifyLatest();
    log = new EntryStore(folder);
  }

  /** How far a damaged replica had come, if its vote and its log are sound and can tell. */
  static @Nullable Mark lastMarkIn(ReplicaFolder folder) throws IOException {
    if (folder.isMarkedRebuilding()) {
      return null;
    }
    try {
      long term = new VoteFile(folder).getTerm();
      EntryStore log = new EntryStore(folder);
      Mark end = endOf(log);
      log.close();
      return end.logIndex() > 0 && end.logTerm() <= term ? end.merge(new Mark(term, 0, 0)) : null;
    } catch (DamagedDataException unreadable) {
      return null;
    }
  }

  private static Mark endOf(EntryStore log) {
    LogEntry last = log.getEntry(log.getLastLogIndex());
    return last == null
        ? Mark.ORIGIN
        : new Mark(0, last.getId().getTerm(), last.getId().getIndex());
  }

  /** Whether the three parts fit together. */
  boolean isWhole() {
    return log.getFirstLogIndex() <= snapshotIndex() + 1 && syncedMark().logTerm() <= term();
  }

  long term() {
    return vote.getTerm();
  }

  Mark syncedMark() {
    // The term is read last, so that it is never below the log's.
    return endOf(log).merge(snapshotEnd).merge(new Mark(term(), 0, 0));
  }

  long snapshotIndex() {
    return snapshotEnd.logIndex();
  }

  /** Called once the snapshot is synced. */
  synchronized void snapshotStored(Mark end) {
    snapshotEnd = snapshotEnd.merge(end);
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
