package io.fencepost.node.replication;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.util.Map;

/** Every setting of JRaft and Bolt. journal/replication-adapter.md has the reasons at length. */
final class Engine {
  static final int ELECTION_TIMEOUT_MS = 350;

  /** Longer than an election, so that a leader that merely paused is not the one to give up. */
  static final int STEP_DOWN_MS = 800;

  private static final int MIB = 1 << 20;
  private static final int SNAPSHOT_CHUNK_BYTES = MIB;
  private static final int SNAPSHOT_BYTES_PER_SECOND = 100 * MIB;

  private Engine() {}

  /** Both libraries read these once, as their classes load, so this must run before any use. */
  static void prepareProcess() {
    Map<String, Object> properties =
        Map.of(
            // JRaft sizes half a dozen pools by the number of cores.
            "jraft.available_processors",
            4,
            "jraft.append.entries.threads.send",
            4,
            // Bolt would say on the console that it logs through SLF4J.
            "sofa.middleware.log.internal.level",
            "ERROR",
            // JRaft's generated classes predate protobuf 22, which would warn of each at every
            // start.
            "com.google.protobuf.use_unsafe_pre22_gencode",
            true,
            "bolt.tp.min",
            4,
            // The buffer for a chunk of a snapshot grows by this much at a time, copying as it
            // goes.
            "jraft.byte_buf.size",
            SNAPSHOT_CHUNK_BYTES,
            // Above the high mark Bolt refuses to send, even heartbeats. It must hold the largest
            // entries.
            "bolt.channel_write_buf_low_water_mark",
            64 * MIB,
            "bolt.channel_write_buf_high_water_mark",
            128 * MIB,
            // Otherwise Bolt hands requests that arrive together to a pool, which reorders them.
            "bolt.rpc.dispatch-msg-list-in-default-executor",
            false);
    properties.forEach((key, value) -> System.getProperties().putIfAbsent(key, value.toString()));
  }

  /** Paces by waiting. JRaft's own throttle sends in bursts, and sleeps a second after each. */
  static SnapshotThrottle newSnapshotThrottle() {
    RateLimiter limiter = RateLimiter.create(SNAPSHOT_BYTES_PER_SECOND);
    return wantedBytes -> {
      int bytes = (int) Math.min(wantedBytes, SNAPSHOT_CHUNK_BYTES);
      limiter.acquire(bytes);
      return bytes;
    };
  }

  static NodeOptions options(Group group, ReplicaFolder folder, SnapshotThrottle throttle) {
    NodeOptions options =
        new NodeOptions() {
          @Override
          public int getLeaderLeaseTimeoutMs() {
            return STEP_DOWN_MS; // No read relies on a lease; JRaft uses it only to step down.
          }
        };
    options.setInitialConf(new Configuration(group.peers()));
    options.setLogUri(folder.log().toString());
    options.setRaftMetaUri(folder.vote().toString());
    options.setSnapshotUri(folder.snapshots().toString());
    options.setDisableCli(true);
    options.setEnableBoltReconnect(false);
    options.setElectionTimeoutMs(ELECTION_TIMEOUT_MS);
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
    raft.setSync(true);
    raft.setSyncMeta(true);
    raft.setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
    raft.setMaxElectionDelayMs(ELECTION_TIMEOUT_MS / 2);
    raft.setElectionHeartbeatFactor(7);
    raft.setOpenStatistics(false);
    raft.setMaxByteCountPerRpc(SNAPSHOT_CHUNK_BYTES);
    // Heartbeats queue behind entries on the same connection.
    raft.setMaxReplicatorInflightMsgs(32);
    // A follower whose replay falls this far behind turns further entries away for the moment.
    raft.setMaxLogsInMemoryBytes(128L * MIB);
  }
}
