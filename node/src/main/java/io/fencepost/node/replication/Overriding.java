package io.fencepost.node.replication;

import com.google.common.collect.Sets;
import io.fencepost.protocol.ReplicaCall.Purpose;
import io.fencepost.protocol.ReplicaMark;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One override of one replica's guard. It gives up only the nodes that the operator was told are
 * silent, so all the others are asked afresh, and must answer. One thread drives it.
 */
final class Overriding {
  private final Group group;
  private final GuardedNode node;
  private final RestartGuard guard;
  private final List<String> silent;
  private final Calls calls;
  private final Mark own;
  private final Set<String> heard = ConcurrentHashMap.newKeySet();

  /** Takes the answers: the replica's guard while that waits, and otherwise a review of it. */
  private final RestartGuard asking;

  Overriding(
      Group group,
      GuardedNode node,
      RestartGuard guard,
      ReplicaMark own,
      List<String> silentNames) {
    this.group = group;
    this.node = node;
    this.guard = guard;
    this.own = Mark.of(own);
    silent = silentNames.stream().map(group.roster()::addressOf).flatMap(Optional::stream).toList();
    calls = new Calls(group, node);
    asking = guard.isWaiting() ? guard : guard.forReview();
    hear(group.self(), own);
  }

  /** Asks those who have yet to answer, and says whether there are none. It does not wait. */
  boolean ask() {
    Set<String> unheard = unheard();
    for (String other : unheard) {
      calls.send(other, Purpose.LEARN_MARK, true, answer -> hear(other, answer));
    }
    return unheard.isEmpty();
  }

  private void hear(String other, ReplicaMark answer) {
    asking.hear(other, answer);
    heard.add(other);
  }

  /** The nodes that the command has reached, and this replica has not although it needs them. */
  Set<String> unheard() {
    if (guard.acceptsLogOf(own) || node.heardLately().isPresent() || node.leadsOrHandsOver()) {
      return Set.of();
    }
    Set<String> members = Sets.intersection(asking.named(), Set.copyOf(group.roster().addresses()));
    return new TreeSet<>(Sets.difference(members, Sets.union(heard, Set.copyOf(silent))));
  }

  /** Call it once nobody is unheard. Says whether the replica now goes on, and did not before. */
  boolean finish() {
    guard.leapBeyond(Overrides.lastTerm(group.roster().charter()));
    boolean goesOn = guard.override(silent) || lowerFloor();
    if (goesOn) {
      node.raiseTermTo(guard.floor().term());
    }
    return goesOn;
  }

  /** Its floor may be the end of a log that only a silent node has. */
  private boolean lowerFloor() {
    return !asking.equals(guard)
        && !guard.acceptsLogOf(own)
        && node.heardLately().isEmpty()
        && !node.leadsOrHandsOver()
        && asking.override(silent)
        && guard.leapDownTo(asking.floor());
  }

  Group group() {
    return group;
  }
}
