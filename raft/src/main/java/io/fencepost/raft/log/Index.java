package io.fencepost.raft.log;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import io.fencepost.raft.StoredReplica;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the synced batches say, of all shards. Its owner guards it. */
final class Index {
  private final Map<Integer, ShardIndex> shards = new TreeMap<>();
  private boolean hasGaps;

  /**
   * @param justWritten whether its records need no check
   */
  void add(Segment segment, Batch batch, boolean justWritten) throws IOException {
    for (Batch.Row row : batch.rows()) {
      ShardIndex shard = shards.computeIfAbsent(row.shard(), unused -> new ShardIndex());
      ByteBuffer body =
          justWritten ? batch.bytes().slice(row.start(), row.length()) : batch.body(row);
      if (row.isEntry()) {
        ShardIndex.Place place =
            new ShardIndex.Place(
                row.position(),
                body == null ? null : RecordCodec.decodeMembers(body),
                segment,
                batch.offset() + row.start(),
                row.length(),
                row.checksum(),
                body == null);
        if (row.carried()) {
          shard.addCarried(place);
        } else {
          shard.add(place);
        }
      } else if (body == null) {
        shard.missedState();
      } else {
        shard.add(RecordCodec.decodeState(body));
      }
    }
  }

  void missedAnything() {
    hasGaps = true;
    shards.values().forEach(ShardIndex::missedAnything);
  }

  NodeLog.Recovered recover(LogEnd end) {
    shards.values().forEach(ShardIndex::joinCarried);
    Set<Integer> damaged =
        ImmutableSortedSet.copyOf(Maps.filterValues(shards, ShardIndex::isDamaged).keySet());
    Map<Integer, StoredReplica> replicas = new TreeMap<>();
    shards.forEach(
        (id, shard) -> {
          StoredReplica replica = shard.recover();
          if (replica != null) {
            replicas.put(id, replica);
          }
        });
    shards.keySet().retainAll(replicas.keySet());
    return new NodeLog.Recovered(Collections.unmodifiableMap(replicas), end, damaged, hasGaps);
  }

  List<Batch.Item> states() {
    List<Batch.Item> states = new ArrayList<>();
    shards.forEach((id, shard) -> states.add(new Batch.Item(id, shard.present())));
    return states;
  }

  List<ShardIndex.Place> find(int shard, long fromIndex, int maxBytes) {
    ShardIndex found = shards.get(shard);
    return found == null ? List.of() : found.find(fromIndex, maxBytes);
  }

  /** The shard's first entries in that segment: as many as fit, but at least one if it has any. */
  List<ShardIndex.Place> findIn(Segment segment, int shard, int maxBytes) {
    ShardIndex found = shards.get(shard);
    return found == null ? List.of() : found.findIn(segment, maxBytes);
  }

  ShardIndex.@Nullable Place placeOf(int shard, long index) {
    ShardIndex found = shards.get(shard);
    return found == null ? null : found.placeOf(index);
  }

  boolean holds(int shard, ShardIndex.Place place) {
    return place.equals(placeOf(shard, place.position().index()));
  }

  long entryBytes() {
    return shards.values().stream().mapToLong(ShardIndex::bytes).sum();
  }

  long entries() {
    return shards.values().stream().mapToLong(ShardIndex::entries).sum();
  }

  /** For each shard that has more than an even share of so many entries, the last of the excess. */
  Map<Integer, Long> lastEntriesBeyond(long entries) {
    Map<Integer, Long> last = new TreeMap<>();
    shards.forEach(
        (id, shard) -> {
          long share = entries / shards.size();
          if (shard.entries() > share) {
            last.put(id, shard.lastIndex() - share);
          }
        });
    return last;
  }

  /** For each shard that needs that segment or an older one, its last entry in those. */
  Map<Integer, Long> lastEntriesUpTo(Segment segment) {
    Map<Integer, Long> last = new TreeMap<>();
    shards.forEach((id, shard) -> shard.lastIndexUpTo(segment).ifPresent(it -> last.put(id, it)));
    return last;
  }
}
