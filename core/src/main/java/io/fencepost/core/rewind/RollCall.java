package io.fencepost.core.rewind;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fencepost.core.port.OtherShards;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.Rewind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Tells all other shards of a rewind, until each has begun it and is past its survey. Every shard
 * does that before it requeues. So a rewind that one has logged reaches all, and an ordered
 * database gets none of its updates before all shards have theirs back.
 */
final class RollCall {
  private static final long ASK_AGAIN_NANOS = 100_000_000;

  private final OtherShards shards;
  private final MergeCall call;
  private final RangeSet<Long> missing = TreeRangeSet.create();
  private final Map<Long, Long> dueNanos = new HashMap<>();
  private final List<Rewind> parts = new ArrayList<>();

  RollCall(OtherShards shards, int database, HashRange own, Rewind rewind) {
    this.shards = shards;
    call =
        MergeCall.newBuilder()
            .setMerger(own.getFrom())
            .setDatabase(database)
            .setRewind(rewind)
            .build();
    missing.add(Range.closedOpen(0L, KeyHash.SPACE));
    missing.remove(Range.closedOpen(own.getFrom(), own.getUntil()));
  }

  boolean isOver() {
    return missing.isEmpty();
  }

  /** The other shards' parts, as far as they have answered. */
  List<Rewind> parts() {
    return parts;
  }

  /** A node's list of shards may be out of date, so it also asks wherever keys are left. */
  void tick(long nowNanos) {
    Set<Long> hashes = new TreeSet<>(shards.firstHashes());
    missing.asRanges().forEach(keys -> hashes.add(keys.lowerEndpoint()));
    for (long hash : hashes) {
      if (missing.contains(hash) && nowNanos >= dueNanos.getOrDefault(hash, 0L)) {
        dueNanos.put(hash, Long.MAX_VALUE);
        shards.call(call.toBuilder().setLender(hash).build(), it -> replied(hash, it, nowNanos));
      }
    }
  }

  private void replied(long hash, MergeReply reply, long askedNanos) {
    dueNanos.put(hash, askedNanos + ASK_AGAIN_NANOS);
    if (reply.hasRewind() && reply.getUntil() > hash) {
      missing.remove(Range.closedOpen(hash, reply.getUntil()));
      parts.add(reply.getRewind());
    }
  }
}
