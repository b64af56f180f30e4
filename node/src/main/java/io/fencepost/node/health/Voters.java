package io.fencepost.node.health;

import com.google.common.collect.Maps;
import io.fencepost.protocol.NodeHealth;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What follows for one group from the health of its voters (journal/sick-disks.md). Each rule
 * compares this node with the others, because leaving helps only if they can do better without it.
 *
 * @param heard what this node, and each that answers, says of itself
 * @param witnesses those whose word may take this node out as stuck. They were asked after it had
 *     begun to tell of its stall, so of two nodes that stall at least one has heard of the other's
 */
record Voters(
    int group,
    List<String> names,
    String self,
    Map<String, NodeHealth> heard,
    Set<String> witnesses) {
  /** Less than this is an ordinary hiccup. It leaves time for an election within five seconds. */
  static final long STUCK_MILLIS = 2_000;

  /** Nodes that share a crowded machine, or a slow storage system, stall about alike. */
  private static final int TIMES_WORSE = 3;

  /** Why this node's replica should take no part for now, given why it has not until now. */
  Ailment reasonToStandAside(Ailment before) {
    if (own().getDiskFailed()) {
      return Ailment.DISK_FAILED;
    } else if (before == Ailment.STUCK ? isStuckAlone(true) : byWitnesses().isStuckAlone(false)) {
      return Ailment.STUCK;
    }
    return isShortAlone(before != Ailment.NONE) ? Ailment.SHORT_OF_DISK : Ailment.NONE;
  }

  /**
   * Whether the others reach each other, and not this node. Its own calls work, so its heartbeats
   * would keep it the leader for ever, though no request could be passed on to it.
   */
  boolean isUnreachableAlone(boolean standsAside) {
    Predicate<NodeHealth> reachesOnlyOthers =
        other ->
            !other.getReachesList().contains(self)
                && names.stream().anyMatch(other.getReachesList()::contains);
    return othersAreMajority(
        reachesOnlyOthers
            .and(this::takesPart)
            .and(other -> standsAside || !other.getBehindList().contains(group)));
  }

  /** Whether the group has no majority without this node. */
  boolean needSelf() {
    return names.contains(self) && !othersAreMajority(this::takesPart);
  }

  private Voters byWitnesses() {
    Map<String, NodeHealth> fresh =
        Maps.filterKeys(heard, node -> node.equals(self) || witnesses.contains(node));
    return new Voters(group, names, self, fresh, witnesses);
  }

  /** Coming back takes more than not leaving did, so that a node at the limit does not flap. */
  private boolean isStuckAlone(boolean standsAside) {
    long stallMillis = own().getStallMs();
    int times = standsAside ? TIMES_WORSE - 1 : TIMES_WORSE;
    return stallMillis >= (standsAside ? STUCK_MILLIS / 2 : STUCK_MILLIS)
        && othersAreMajority(other -> other.getStallMs() * times <= stallMillis);
  }

  /**
   * A replica that has left falls behind, and catching up would take room. So it stays away for as
   * long as the others can do without it, even if they run short too.
   */
  private boolean isShortAlone(boolean standsAside) {
    Predicate<NodeHealth> isWell =
        other ->
            hasRoomToSpare(other)
                && other.getStallMs() < STUCK_MILLIS
                && !other.getBehindList().contains(group);
    return own().getShortOfDisk()
        && othersAreMajority(standsAside ? this::takesPart : isWell.and(this::takesPart));
  }

  /**
   * Replicas fill alike, and news of the others is a moment old. Without a margin two would leave
   * at once, each trusting in the other.
   */
  private static boolean hasRoomToSpare(NodeHealth voter) {
    return !voter.getShortOfDisk() && (!voter.hasSpareBytes() || voter.getSpareBytes() > 0);
  }

  /** The voters that are short of disk, unless a majority has room. A silent one offers none. */
  List<String> lackingRoom() {
    List<String> lacking = those(NodeHealth::getShortOfDisk);
    return isMajority(those(voter -> !voter.getShortOfDisk() && !voter.getDiskFailed()).size())
        ? List.of()
        : lacking;
  }

  /** What a majority has room for. One small disk is no reason to refuse anything. */
  long backlogBudgetBytes() {
    return names.stream()
        .map(heard::get)
        .filter(Objects::nonNull)
        .map(NodeHealth::getBacklogBudgetBytes)
        .filter(bytes -> bytes > 0)
        .sorted(Comparator.reverseOrder())
        .skip(names.size() / 2)
        .findFirst()
        .orElse(own().getBacklogBudgetBytes());
  }

  private boolean takesPart(NodeHealth voter) {
    return !voter.getAsideList().contains(group);
  }

  private NodeHealth own() {
    return Objects.requireNonNull(heard.get(self));
  }

  private boolean othersAreMajority(Predicate<NodeHealth> able) {
    List<String> voters = those(able.and(voter -> !voter.getDiskFailed()));
    return isMajority(voters.size() - (voters.contains(self) ? 1 : 0));
  }

  private List<String> those(Predicate<NodeHealth> which) {
    return names.stream().filter(it -> heard.containsKey(it) && which.test(heard.get(it))).toList();
  }

  private boolean isMajority(int count) {
    return count > names.size() / 2;
  }
}
