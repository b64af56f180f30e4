package io.fencepost.node.shard;

import com.google.common.collect.ImmutableList;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.KeyHash;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which replicas this node holds just now. Any thread may call it, and reading takes no lock. */
final class Holdings {
  /** The shards whose folders are in use, from before a replica opens until it is deleted. */
  private final Set<Integer> claimed = new HashSet<>();

  private volatile ImmutableList<Replica> replicas = ImmutableList.of();

  /** Where the charter's shards begin, in order. */
  private volatile long[] firstHashes = {};

  private volatile ByRange byRange = new ByRange(List.of());

  /**
   * The replicas in the order of their first hashes. Of two that begin alike, the older is last.
   */
  private static final class ByRange {
    final long[] firstHashes;
    final Replica[] replicas;

    ByRange(List<Replica> youngestFirst) {
      List<Map.Entry<Long, Replica>> sorted =
          youngestFirst.stream()
              .map(it -> Map.entry(it.range().getFrom(), it))
              .sorted(Map.Entry.comparingByKey())
              .toList();
      firstHashes = sorted.stream().mapToLong(Map.Entry::getKey).toArray();
      replicas = sorted.stream().map(Map.Entry::getValue).toArray(Replica[]::new);
    }
  }

  /** Call it when a replica has learnt that it begins elsewhere than it had thought. */
  synchronized void reorder() {
    byRange = new ByRange(replicas.reverse());
  }

  void heed(Charter charter) {
    firstHashes =
        charter.getShardsList().stream()
            .mapToLong(it -> it.getRange().getFrom())
            .sorted()
            .toArray();
  }

  /** False if the shard's folder is in use already. */
  synchronized boolean claim(int shard) {
    return claimed.add(shard);
  }

  synchronized boolean isClaimed(int shard) {
    return claimed.contains(shard);
  }

  synchronized void release(int shard) {
    claimed.remove(shard);
  }

  synchronized void add(Replica replica) {
    replicas =
        ImmutableList.sortedCopyOf(
            Comparator.comparingInt(Replica::id),
            Stream.concat(replicas.stream(), Stream.of(replica)).toList());
    reorder();
  }

  synchronized void remove(Replica replica) {
    replicas = ImmutableList.copyOf(replicas.stream().filter(it -> it != replica).toList());
    reorder();
  }

  List<Replica> all() {
    return replicas;
  }

  Optional<Replica> withId(int shard) {
    return replicas.stream().filter(replica -> replica.id() == shard).findAny();
  }

  /**
   * A parent that has yet to replay a split still claims its child's range, and so does one whose
   * log lost the split in an override. The child wins, even if only the charter knows of it.
   */
  @Nullable Replica ownerOf(long keyHash) {
    long[] borders = firstHashes;
    int border = lastUpTo(keyHash, borders);
    long lowest = border < 0 ? 0 : borders[border];
    ByRange index = byRange;
    for (int i = lastUpTo(keyHash, index.firstHashes);
        i >= 0 && index.firstHashes[i] >= lowest;
        i--) {
      if (KeyHash.contains(index.replicas[i].range(), keyHash)) {
        return index.replicas[i];
      }
    }
    return null;
  }

  /** -1 if all are above it. */
  private static int lastUpTo(long keyHash, long[] sorted) {
    int found = Arrays.binarySearch(sorted, keyHash);
    int place = found >= 0 ? found : -found - 2;
    while (place + 1 < sorted.length && sorted[place + 1] == keyHash) {
      place++;
    }
    return place;
  }
}
