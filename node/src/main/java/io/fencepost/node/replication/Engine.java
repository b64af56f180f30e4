package io.fencepost.node.replication;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import java.time.Duration;
import java.util.Map;

/** Every setting of JRaft. journal/replication-adapter.md has the reasons at length. */
final class Engine {
  static final int ELECTION_TIMEOUT_MS = 350;

  /** Longer than an election, so that a leader that merely paused is not the one to give up. */
  static final int STEP_DOWN_MS = 800;

  private static final int MIB = 1 << 20;
  static final int SNAPSHOT_CHUNK_BYTES = MIB;
  static final int SMALL_CHUNK_BYTES = MIB / 2;

  private Engine() {}

  /**
   * How long a stall of the machine may last and yet change no leader. Only a test that plans no
   * election sets it. No promise depends on it, since no answer relies on a timeout. It spares such
   * a test a lost grant, which was not measured. It is off because it delays, by as much, the
   * replacement of a leader that has frozen. See
   * journal/bugs/F6-an-unplanned-election-fails-tests.md.
   */
  static int stallPatienceMs() {
    return Integer.getInteger("fencepost.stall.patience.ms", 0);
  }

  /** JRaft reads these once, as its classes load, so this must run before any use. */
  static void prepareProcess() {
    Map<String, Object> properties =
        Map.of(
            // JRaft sizes half a dozen pools by the number of cores.
            "jraft.available_processors",
            4,
            "jraft.append.entries.threads.send",
            4,
            // JRaft's generated classes predate protobuf 22, which would warn of each at every
            // start.
            "com.google.protobuf.use_unsafe_pre22_gencode",
            true,
            // A snapshot's sender fills this much, however little was asked for. For more, its
            // buffer grows by this much at a time, copying as it goes.
            "jraft.byte_buf.size",
            SMALL_CHUNK_BYTES);
    properties.forEach((key, value) -> System.getProperties().putIfAbsent(key, value.toString()));
  }

  static NodeOptions options(ReplicaFolder folder, SnapshotThrottle throttle) {
    NodeOptions options =
        new NodeOptions() {
          @Override
          public int getElectionTimeoutMs() {
            return ELECTION_TIMEOUT_MS; // Whatever GuardedNode sets the timer to.
          }

          @Override
          public int getLeaderLeaseTimeoutMs() {
            // No read relies on a lease; JRaft uses it only to step down.
            return STEP_DOWN_MS + stallPatienceMs();
          }
        };
    // Mover judges whether a learner has caught up. With a margin, JRaft's wait cannot be ended.
    options.setCatchupMargin(Integer.MAX_VALUE);
    options.setLogUri(folder.log().toString());
    options.setRaftMetaUri(folder.vote().toString());
    options.setSnapshotUri(folder.snapshots().toString());
    options.setDisableCli(true);
    options.setSharedTimerPool(true);
    options.setSharedElectionTimer(true);
    options.setSharedVoteTimer(true);
    options.setSharedStepDownTimer(true);
    options.setSharedSnapshotTimer(true);
    options.setRpcProcessorThreadPoolSize(6);
    options.setSnapshotIntervalSecs(0);
    options.setSnapshotThrottle(throttle);
    // One call spans the whole transfer. A follower reports a transfer that has stalled.
    options.setRpcInstallSnapshotTimeout((int) Duration.ofHours(6).toMillis());
    // Files of one name differ between replicas, so none is ever reused.
    options.setFilterBeforeCopyRemote(false);
    tune(options.getRaftOptions());
    return options;
  }

  private static void tune(RaftOptions raft) {
    raft.setSyncMeta(true);
    raft.setMaxElectionDelayMs(ELECTION_TIMEOUT_MS / 2);
    raft.setElectionHeartbeatFactor(7);
    raft.setOpenStatistics(false);
    raft.setMaxByteCountPerRpc(SNAPSHOT_CHUNK_BYTES);
    // Bounds what is read and queued at once for a follower that catches up.
    raft.setMaxReplicatorInflightMsgs(32);
    // A follower whose replay falls this far behind turns further entries away for the moment.
    raft.setMaxLogsInMemoryBytes(128L * MIB);
  }
}
