package io.fencepost.node.routing;

import com.google.common.collect.ImmutableSortedMap;
import io.fencepost.protocol.ShardLeader;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * One moment's knowledge of the cluster.
 *
 * @param leaders by shard. Each is reachable, and has made the claim itself
 * @param shardsByFirstHash only ever grows, since a split leaves the parent its first hash
 */
record View(
    Set<String> reachable,
    Map<Integer, ShardLeader> leaders,
    ImmutableSortedMap<Long, Integer> shardsByFirstHash) {

  /** The shard that owns the hash. It names no node if no leader is known. */
  ShardLeader ownerOf(long hash) {
    Map.Entry<Long, Integer> owner = Objects.requireNonNull(shardsByFirstHash.floorEntry(hash));
    ShardLeader leader = leaders.get(owner.getValue());
    return leader != null
        ? leader
        : ShardLeader.newBuilder().setShard(owner.getValue()).setFrom(owner.getKey()).build();
  }

  /** The newer of a hint about the hash and what is known here. */
  ShardLeader newer(ShardLeader hint, long hash) {
    ShardLeader known = ownerOf(hash);
    return isNewer(hint, known) ? hint : known;
  }

  /** Of two claims about one key, a child's is newer than its parent's, whatever their terms. */
  static boolean isNewer(ShardLeader claim, ShardLeader other) {
    return claim.getShard() == other.getShard()
        ? claim.getTerm() > other.getTerm()
        : claim.getFrom() > other.getFrom();
  }
}
