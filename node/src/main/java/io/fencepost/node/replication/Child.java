package io.fencepost.node.replication;

import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import io.fencepost.protocol.Split;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Founds the replica of a split's child (journal/membership-safety.md, section 7). */
final class Child {
  /** Its first snapshot, the same on every node. */
  static final Mark ORIGIN = new Mark(0, 1, 1);

  private static final int RETRY_MS = 5;

  /** For about two seconds. The election timers take over long before. */
  private static final int MOST_TRIES = 400;

  /**
   * @param mayHaveFounded an earlier start may have founded this child, on a disk that is forgotten
   * @param rebuilding the parent found its disk lost at this start
   */
  record Parent(boolean mayHaveFounded, boolean rebuilding, boolean leads) {}

  private Child() {}

  /** All or nothing: half a child would pass for a replica, and never be founded again. */
  static void found(ReplicaFolder folder, Split split, Parent parent, LogListener state)
      throws IOException {
    SnapshotMeta meta =
        SnapshotMeta.newBuilder()
            .setLastIncludedIndex(ORIGIN.logIndex())
            .setLastIncludedTerm(ORIGIN.logTerm())
            .addAllPeers(split.getVotersList().stream().map(Roster::addressOf).toList())
            .build();
    ReplicaFolder draft = folder.newDraft();
    if (parent.mayHaveFounded() && parent.rebuilding()) {
      draft.markRebuilding();
    }
    SnapshotWriter writer = new CheckedSnapshots(draft, new RaftOptions()).create();
    if (writer == null) {
      throw new IOException("Could not begin its first snapshot");
    }
    state.saveSnapshot(Path.of(writer.getPath())).join();
    CheckedSnapshots.addFiles(writer, meta);
    writer.saveMeta(meta);
    writer.close();
    ReplicaFolder.sync(draft.snapshot(ORIGIN.logIndex()));
    ReplicaFolder.sync(draft.snapshots());
    folder.replaceBy(draft);
  }

  /**
   * The others replay the split a moment after the parent's leader. Standing before they have would
   * cost an election time-out, so it first asks until a majority is there.
   */
  static void standEarly(Group group, GuardedNode node, List<String> voters) {
    standEarly(group, node, Quorums.Sets.of(group.self(), List.of(voters)), MOST_TRIES);
  }

  private static void standEarly(Group group, GuardedNode node, Quorums.Sets voters, int tries) {
    if (tries == 0 || node.hasEverFollowed() || node.getNodeState() != State.STATE_FOLLOWER) {
      return;
    }
    long reached = voters.others().values().stream().filter(node.client()::checkConnection).count();
    Confirmation.begin(
        group,
        voters,
        node.client(),
        ORIGIN.logTerm(),
        founded -> {
          if (founded && 2 * reached >= voters.others().size()) {
            ThreadPoolsFactory.runInThread(group.id(), () -> node.standNow(ORIGIN.logTerm()));
          } else {
            Runnable again = () -> standEarly(group, node, voters, tries - 1);
            node.getTimerManager().schedule(again, RETRY_MS, TimeUnit.MILLISECONDS);
          }
        });
  }
}
