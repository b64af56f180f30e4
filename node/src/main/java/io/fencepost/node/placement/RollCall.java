package io.fencepost.node.placement;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Finds the members whose replicas should be made anew, and names them in the charter as <em>absent
 * </em>. The {@link Planner} does the rest. An absent node stays a member, and is given replicas
 * again once it answers. One thread owns it.
 */
final class RollCall {
  /** After a longer gap between two calls, nobody knows who was silent meanwhile. */
  private static final Duration LONGEST_GAP = Duration.ofSeconds(30);

  private final Predicate<String> isSilent;
  private final Predicate<String> lacksRoom;
  private final Map<String, Long> silentSinceNanos = new HashMap<>();
  private long takenNanos;

  RollCall(Predicate<String> isSilent, Predicate<String> lacksRoom) {
    this.isSilent = isSilent;
    this.lacksRoom = lacksRoom;
  }

  /** Returns what notes its findings in that charter or a later one, on any thread. */
  UnaryOperator<Charter> take(Charter charter, Duration patience, long nowNanos) {
    List<String> silent = membersOf(charter, isSilent);
    boolean unbroken = nowNanos - takenNanos <= LONGEST_GAP.toNanos();
    takenNanos = nowNanos;
    silentSinceNanos.keySet().retainAll(unbroken ? silent : List.of());
    silent.forEach(node -> silentSinceNanos.putIfAbsent(node, nowNanos));
    List<String> overdue = silentFor(charter, patience);
    // A short silence is not worth the copy that a node has made so far.
    List<String> doubtful = silentFor(charter, patience.dividedBy(10));
    List<String> unfit = membersOf(charter, lacksRoom.or(doubtful::contains));
    return latest ->
        note(
            latest,
            node ->
                (Layouts.isAbsent(latest, node) && silent.contains(node))
                    || (overdue.contains(node) && canBeReplaced(latest, node, unfit)),
            unfit);
  }

  private static Charter note(Charter charter, Predicate<String> isAbsent, List<String> unfit) {
    List<String> absent = membersOf(charter, isAbsent);
    Charter.Builder next = charter.toBuilder().clearAbsent().addAllAbsent(absent).clearUnfit();
    if (!absent.stream().allMatch(node -> Layouts.holdsNothing(charter, node))) {
      next.addAllUnfit(Layouts.except(unfit, absent::contains));
    }
    return next.build();
  }

  /** Otherwise the charter is left alone, so that the node finds its place as it left it. */
  private static boolean canBeReplaced(Charter charter, String node, List<String> unfit) {
    List<String> takers = Layouts.except(Layouts.activeNodes(charter), unfit::contains);
    return Layouts.groups(charter).stream()
        .anyMatch(
            group ->
                group.getLearnersList().contains(node)
                    || (group.getReplicasList().contains(node)
                        && !group.getReplicasList().containsAll(takers)));
  }

  private List<String> silentFor(Charter charter, Duration time) {
    return membersOf(
        charter,
        node -> takenNanos - silentSinceNanos.getOrDefault(node, takenNanos) >= time.toNanos());
  }

  private static List<String> membersOf(Charter charter, Predicate<String> which) {
    return charter.getMembersList().stream().map(Member::getName).filter(which).toList();
  }
}
