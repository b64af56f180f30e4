package io.fencepost.node.replication;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Lets a follower that catches up take old entries no faster than it replays them. JRaft takes them
 * until its memory is full and then refuses one, whereupon the leader sends all that was in flight
 * a second time, over the link that its clients use too.
 *
 * <p>It holds up the wire for entries, and TCP passes that on. Heartbeats have a wire of their own.
 */
final class CatchUpPace {
  /** A follower that keeps up is sent little at a time. */
  private static final int BULK_BYTES = 256 << 10;

  private static final int BATCHES_AHEAD_OF_REPLAY = 16;

  /** All the calls that a leader has in flight must together wait less than one's timeout. */
  private static final Duration LONGEST_WAIT = Duration.ofMillis(60);

  private static final Duration LOOK = Duration.ofMillis(1);

  private CatchUpPace() {}

  /** Call it with no lock held. */
  static void awaitRoom(AppendEntriesRequest batch, LongSupplier replayedIndex) {
    long startNanos = System.nanoTime();
    while (isEarly(batch, replayedIndex.getAsLong())
        && System.nanoTime() - startNanos < LONGEST_WAIT.toNanos()) {
      LockSupport.parkNanos(LOOK.toNanos());
    }
  }

  /** Never entries that are yet to be committed, since a caller may be waiting for those. */
  static boolean isEarly(AppendEntriesRequest batch, long replayedIndex) {
    long entries = batch.getEntriesCount();
    return batch.getData().size() >= BULK_BYTES
        && batch.getPrevLogIndex() + entries <= batch.getCommittedIndex()
        && batch.getPrevLogIndex() - replayedIndex > BATCHES_AHEAD_OF_REPLAY * entries;
  }
}
