package io.fencepost.raft;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Times the silence of a replica's peers, and says which of them a leader should do without.
 * Followers time it too, so that a change of leader does not begin the wait anew.
 */
final class Absences {
  private final Store store;
  private final Map<NodeId, Long> sinceNanos = new TreeMap<>();
  private final Set<NodeId> givenUp = new TreeSet<>();

  /** Those at whom it has looked since a peer last changed. */
  private Members seen = Members.NOBODY;

  private boolean led;
  private long ledSinceNanos;
  private boolean hurried;
  private long nanosLeft = Timer.NEVER;

  Absences(Store store) {
    this.store = store;
  }

  void peerChanged() {
    seen = Members.NOBODY;
  }

  /** A voter is about to stop, so a brief silence is enough at the next tick. */
  void hurry() {
    hurried = true;
  }

  /** Each stays so until it is heard. */
  Set<NodeId> givenUp() {
    return givenUp;
  }

  void tick(long nowNanos, boolean leads) {
    if (!seen.equals(store.members()) || !sinceNanos.isEmpty()) {
      seen = store.members();
      Set<NodeId> silent = silent();
      sinceNanos.keySet().retainAll(silent);
      givenUp.retainAll(silent);
      silent.forEach(node -> sinceNanos.putIfAbsent(node, nowNanos));
    }
    if (leads != led) {
      led = leads;
      ledSinceNanos = nowNanos;
      givenUp.clear();
    }
    nanosLeft = Timer.NEVER;
    if (leads && !sinceNanos.isEmpty()) {
      sinceNanos.forEach((node, since) -> judge(node, nowNanos - since, nowNanos - ledSinceNanos));
    }
    hurried = false;
  }

  /** As of the last tick. */
  long nanosLeft() {
    return nanosLeft;
  }

  /**
   * Whether this replica's restart would stop the shard for longer than after the leader's next
   * steps.
   */
  boolean holdUpRestart() {
    Members members = store.members();
    Set<NodeId> silent = silent();
    if (!members.isVoter(store.self) || !members.isQuorum(this::isAlive)) {
      return false;
    } else if (store.settled().members().suspended().stream().anyMatch(this::isAlive)) {
      return true;
    } else if (store.settled().index() < store.latest().index()) {
      return members.isJoint()
          || !store.settled().members().named().stream().allMatch(this::isHeard);
    }
    Set<NodeId> voters = members.voters();
    return voters.size() > Survey.FEW_VOTERS && !members.isJoint()
        ? Sets.intersection(voters, silent).size() + 1 >= Members.majorityOf(voters)
        : !silent.isEmpty();
  }

  /** A new leader waits a moment, since it may be the one that was cut off. */
  private void judge(NodeId node, long silentNanos, long ledNanos) {
    Tolerance tolerance = store.settings.tolerance();
    long limitNanos = hurried ? tolerance.briefNanos() : tolerance.suspendNanos();
    long left = Math.max(limitNanos - silentNanos, tolerance.briefNanos() - ledNanos);
    if (left <= 0) {
      givenUp.add(node);
    } else if (!givenUp.contains(node) && limitNanos != Timer.NEVER) {
      nanosLeft = Math.min(nanosLeft, left);
    }
  }

  private Set<NodeId> silent() {
    return ImmutableSortedSet.copyOf(Sets.filter(store.members().named(), node -> !isHeard(node)));
  }

  /** A sick node is not silent: it answers the guard, and comes back if it is needed. */
  private boolean isHeard(NodeId node) {
    return node.equals(store.self) || store.host.isHeard(node);
  }

  private boolean isAlive(NodeId node) {
    return node.equals(store.self) || store.host.isAlive(node);
  }
}
