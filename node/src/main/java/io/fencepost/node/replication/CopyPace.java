package io.fencepost.node.replication;

import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.nio.file.NoSuchFileException;

/**
 * Paces one replica's copying of snapshots, so that the logs on both disks hardly notice. It waits,
 * where JRaft's own throttle sends in bursts. Each part is synced before the next is fetched, since
 * syncing a whole file at its end would stall every log on that disk.
 */
final class CopyPace implements SnapshotThrottle {
  private static final int NODE_BYTES_PER_SECOND = 250 << 20;

  /**
   * A voter that rebuilds leaves its shard one fault from stopping. A learner can take its time.
   */
  private static final int LEARNER_BYTES_PER_SECOND = 64 << 20;

  private final RateLimiter nodeLimit;
  private final RateLimiter learnerLimit = RateLimiter.create(LEARNER_BYTES_PER_SECOND);
  private final Group group;
  private final ReplicaFolder folder;

  CopyPace(RateLimiter nodeLimit, Group group, ReplicaFolder folder) {
    this.nodeLimit = nodeLimit;
    this.group = group;
    this.folder = folder;
  }

  /** For all that one node sends and receives. */
  static RateLimiter newLimit() {
    return RateLimiter.create(NODE_BYTES_PER_SECOND);
  }

  @Override
  public long throttledByThroughput(long wantedBytes) {
    boolean learns = group.shouldLearn();
    int bytes =
        (int)
            Math.min(wantedBytes, learns ? Engine.SMALL_CHUNK_BYTES : Engine.SNAPSHOT_CHUNK_BYTES);
    if (learns) {
      learnerLimit.acquire(bytes);
    }
    nodeLimit.acquire(bytes);
    return bytes;
  }

  void beforeFetching(GetFileRequest part) {
    if (part.getOffset() == 0) {
      return;
    }
    try {
      ReplicaFolder.sync(folder.incomingSnapshot().resolve(part.getFilename()));
    } catch (NoSuchFileException calledOff) {
      return;
    } catch (IOException e) {
      throw folder.stop("Could not store a snapshot", e);
    }
  }
}
