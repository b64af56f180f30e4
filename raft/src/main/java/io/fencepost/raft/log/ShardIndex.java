package io.fencepost.raft.log;

import static java.util.Objects.requireNonNull;

import io.fencepost.raft.Configuration;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Members;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.StoredReplica;
import java.util.ArrayList;
import java.util.List;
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
      boolean damaged) {}

  /** With no gaps, and ending at {@link #lastIndex} unless there are none. */
  private final List<Place> places = new ArrayList<>();

  private @Nullable ReplicaState state;
  private boolean stateIsLatest;
  private long lastIndex;

  void add(Place place) {
    dropAfter(place.position.index() - 1);
    places.add(place);
    lastIndex = place.position.index();
  }

  void add(ReplicaState next) {
    state = next;
    stateIsLatest = true;
    lastIndex = next.lastIndex();
    dropAfter(lastIndex);
    if (!places.isEmpty()) {
      long voided = next.base().index() + 1 - places.get(0).position.index();
      places.subList(0, (int) Math.max(0, Math.min(voided, places.size()))).clear();
    }
  }

  void missedState() {
    stateIsLatest = false;
  }

  /** Unknown records came next, which may have replaced anything. */
  void missedAnything() {
    missedState();
    places.clear();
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

  boolean needs(Segment segment) {
    return !places.isEmpty() && places.get(0).segment.sequence <= segment.sequence;
  }

  List<Place> find(long fromIndex, int maxBytes) {
    long start = places.size() - 1 - (lastIndex - fromIndex);
    List<Place> found = new ArrayList<>();
    long bytes = 0;
    for (long i = start; i >= 0 && i < places.size(); i++) {
      Place place = places.get((int) i);
      bytes += Entry.OVERHEAD_BYTES + place.length;
      if (i > start && bytes > maxBytes) {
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
      places.remove(places.size() - 1);
    }
    if (!places.isEmpty() && places.get(places.size() - 1).position.index() != index) {
      places.clear();
    }
  }
}
