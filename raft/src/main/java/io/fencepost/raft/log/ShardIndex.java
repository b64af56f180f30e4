package io.fencepost.raft.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.fencepost.raft.Configuration;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Members;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.StoredReplica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the synced records say of one shard: its state, and where its entries lie. */
final class ShardIndex {
  record Place(
      Position position,
      @Nullable Members members,
      Segment segment,
      int offset,
      int length,
      int checksum,
      boolean damaged) {
    long bytes() {
      return Entry.OVERHEAD_BYTES + length;
    }
  }

  /** What one segment holds of the shard. */
  private static final class Share {
    long bytes;

    /** It may since have been replaced. */
    long highestIndex;
  }

  /** With no gaps, and ending at {@link #lastIndex} unless there are none. */
  private final List<Place> places = new Places();

  /** By the sequence of each segment that has any of those. */
  private final NavigableMap<Long, Share> shares = new TreeMap<>();

  /** While the log is read: entries that were carried forward from segments that are gone. */
  private final NavigableMap<Long, Place> carried = new TreeMap<>();

  private @Nullable ReplicaState state;
  private boolean stateIsLatest;
  private long lastIndex;

  void add(Place place) {
    dropAfter(place.position.index() - 1);
    places.add(place);
    count(place, 1);
    lastIndex = place.position.index();
  }

  /** A copy that is damaged counts for nothing, since the original may still be there. */
  void addCarried(Place copy) {
    long at = places.size() - 1 - (lastIndex - copy.position.index());
    if (copy.damaged) {
      return;
    } else if (at >= 0 && at < places.size()) {
      count(places.set((int) at, copy), -1);
      count(copy, 1);
    } else {
      carried.put(copy.position.index(), copy);
    }
  }

  /** Once all of the log has been read. */
  void joinCarried() {
    ArrayDeque<Place> before = new ArrayDeque<>();
    for (Place next; (next = carried.get(lastIndex - places.size() - before.size())) != null; ) {
      before.addFirst(next);
      count(next, 1);
    }
    if (!before.isEmpty()) {
      before.addAll(places);
      places.clear();
      places.addAll(before);
    }
    carried.clear();
  }

  void add(ReplicaState next) {
    state = next;
    stateIsLatest = true;
    lastIndex = next.lastIndex();
    dropAfter(lastIndex);
    if (!places.isEmpty()) {
      long voided = next.base().index() + 1 - places.get(0).position.index();
      drop(0, (int) Math.max(0, Math.min(voided, places.size())));
    }
    carried.headMap(next.base().index(), true).clear();
  }

  void missedState() {
    stateIsLatest = false;
  }

  /** Unknown records came next, which may have replaced anything. */
  void missedAnything() {
    missedState();
    drop(0, places.size());
    carried.clear();
  }

  boolean isDamaged() {
    return state == null
        || !stateIsLatest
        || places.size() != lastIndex - state.base().index()
        || places.stream().anyMatch(Place::damaged);
  }

  /** Ends recovery. Returns null if nothing of the replica can be read. */
  @Nullable StoredReplica recover() {
    if (state == null) {
      return null;
    }
    if (!stateIsLatest) {
      return restart(StoredReplica.of(ReplicaState.empty(state.history())));
    }
    if (isDamaged()) {
      Position last = places.isEmpty() ? null : places.get(places.size() - 1).position;
      return restart(StoredReplica.of(state.damaged(last)));
    }
    List<Position> termEnds = new ArrayList<>();
    List<Configuration> configurations = new ArrayList<>();
    for (int i = 0; i < places.size(); i++) {
      Place place = places.get(i);
      if (i + 1 == places.size() || places.get(i + 1).position.term() != place.position.term()) {
        termEnds.add(place.position);
      }
      if (place.members != null) {
        configurations.add(new Configuration(place.position, place.members));
      }
    }
    return new StoredReplica(present(), termEnds, configurations);
  }

  /** A record that voids none of the present entries. */
  ReplicaState present() {
    return requireNonNull(state, "a shard's first record must be its state")
        .withLastIndex(lastIndex);
  }

  /** No later entry lies in that segment or an older one. It is empty if none does. */
  OptionalLong lastIndexUpTo(Segment segment) {
    return shares.headMap(segment.sequence, true).values().stream()
        .mapToLong(share -> share.highestIndex)
        .max();
  }

  int entries() {
    return places.size();
  }

  long lastIndex() {
    return lastIndex;
  }

  long bytes() {
    return shares.values().stream().mapToLong(share -> share.bytes).sum();
  }

  List<Place> findIn(Segment segment, int maxBytes) {
    return takeWithin(maxBytes, Iterables.filter(places, place -> place.segment == segment));
  }

  @Nullable Place placeOf(long index) {
    long at = places.size() - 1 - (lastIndex - index);
    return at < 0 || at >= places.size() ? null : places.get((int) at);
  }

  List<Place> find(long fromIndex, int maxBytes) {
    long start = places.size() - 1 - (lastIndex - fromIndex);
    return start < 0 || start >= places.size()
        ? List.of()
        : takeWithin(maxBytes, places.subList((int) start, places.size()));
  }

  private static List<Place> takeWithin(int maxBytes, Iterable<Place> candidates) {
    List<Place> found = new ArrayList<>();
    long bytes = 0;
    for (Place place : candidates) {
      bytes += place.bytes();
      if (!found.isEmpty() && bytes > maxBytes) {
        break;
      }
      found.add(place);
    }
    return found;
  }

  private StoredReplica restart(StoredReplica lost) {
    add(lost.state());
    return lost;
  }

  /** Those before a gap are of no use either. */
  private void dropAfter(long index) {
    while (!places.isEmpty() && places.get(places.size() - 1).position.index() > index) {
      drop(places.size() - 1, places.size());
    }
    if (!places.isEmpty() && places.get(places.size() - 1).position.index() != index) {
      drop(0, places.size());
    }
    if (!carried.isEmpty()) {
      carried.tailMap(index, false).clear();
    }
  }

  private void drop(int from, int until) {
    List<Place> dropped = places.subList(from, until);
    dropped.forEach(place -> count(place, -1));
    dropped.clear();
  }

  private void count(Place place, int sign) {
    Share share = shares.computeIfAbsent(place.segment.sequence, unused -> new Share());
    share.bytes += sign * place.bytes();
    share.highestIndex = Math.max(share.highestIndex, place.position.index());
    if (share.bytes == 0) {
      shares.remove(place.segment.sequence);
    }
  }
}
