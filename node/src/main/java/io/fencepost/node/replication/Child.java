package io.fencepost.node.replication;

import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import io.fencepost.node.log.LogListener;
import io.fencepost.protocol.Split;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Founds the replica of a split's child (journal/membership-safety.md, section 7). */
final class Child {
  /** Its first snapshot, the same on every node, unless the parent's term has leapt. */
  static final Mark ORIGIN = new Mark(0, 1, 1);

  /** More entries than a log gets in decades. And leapt terms rise faster than any log. */
  private static final long LEAPT_ENTRIES = 1L << 40;

  private static final int RETRY_MS = 5;

  /** For about two seconds. The election timers take over long before. */
  private static final int MOST_TRIES = 400;

  /**
   * @param mayHaveFounded an earlier start may have founded this child, on a disk that is forgotten
   * @param rebuilding the parent found its disk lost at this start, which came after the split
   */
  record Parent(boolean mayHaveFounded, boolean rebuilding, boolean leads) {}

  private Child() {}

  /**
   * A node that was silent in an override may hold a child of this number, which a forgotten split
   * made from another state. From the same origin the two would pass for one. From this one, the
   * old replica is merely far behind, and is sent a snapshot.
   */
  private static Mark originAfter(long leaptTerm) {
    return leaptTerm == 0 ? ORIGIN : new Mark(0, leaptTerm, LEAPT_ENTRIES + leaptTerm);
  }

  static boolean isOrigin(Mark snapshotEnd) {
    return snapshotEnd.equals(ORIGIN) || snapshotEnd.equals(originAfter(snapshotEnd.logTerm()));
  }

  /** All or nothing: half a child would pass for a replica, and never be founded again. */
  static void found(ReplicaFolder folder, Split split, Parent parent, LogListener state)
      throws IOException {
    Mark origin = originAfter(split.getLeaptTerm());
    SnapshotMeta meta =
        SnapshotMeta.newBuilder()
            .setLastIncludedIndex(origin.logIndex())
            .setLastIncludedTerm(origin.logTerm())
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
    ReplicaFolder.sync(draft.snapshot(origin.logIndex()));
    ReplicaFolder.sync(draft.snapshots());
    folder.replaceBy(draft);
  }

  /**
   * The others replay the split a moment after the parent's leader. Standing before they have would
   * cost an election time-out, so it first asks until a majority is there.
   */
  static void standEarly(Group group, GuardedNode node, List<String> voters, long term) {
    standEarly(group, node, Quorums.Sets.of(group.self(), List.of(voters)), term, MOST_TRIES);
  }

  private static void standEarly(
      Group group, GuardedNode node, Quorums.Sets voters, long term, int tries) {
    if (tries == 0 || node.hasEverFollowed() || node.getNodeState() != State.STATE_FOLLOWER) {
      return;
    }
    long reached = voters.others().values().stream().filter(node.client()::checkConnection).count();
    Confirmation.begin(
        group,
        voters,
        node.client(),
        term,
        founded -> {
          if (founded && 2 * reached >= voters.others().size()) {
            ThreadPoolsFactory.runInThread(group.id(), () -> node.standNow(term));
          } else {
            Runnable again = () -> standEarly(group, node, voters, term, tries - 1);
            node.getTimerManager().schedule(again, RETRY_MS, TimeUnit.MILLISECONDS);
          }
        });
  }
}
