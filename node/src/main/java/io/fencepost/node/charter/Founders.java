package io.fencepost.node.charter;

import io.fencepost.protocol.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Picks the replicas of a new cluster's groups: consecutive members, or, where they name zones, the
 * least used members of other zones.
 */
final class Founders {
  private final List<Member> members;
  private final int replicas;
  private final boolean hasZones;
  private final Map<Member, Integer> timesFollower = new HashMap<>();

  Founders(List<Member> members, int replicas) {
    this.replicas = replicas;
    this.members = members;
    this.hasZones = members.stream().anyMatch(member -> !member.getZone().isEmpty());
  }

  /** The member whose turn it is comes first, and so should lead. */
  List<String> pick(int turn) {
    List<Member> others = new ArrayList<>(members);
    Collections.rotate(others, -turn);
    List<Member> picked = new ArrayList<>(List.of(others.remove(0)));
    while (picked.size() < replicas && !others.isEmpty()) {
      Member next =
          Collections.min(
              others,
              Comparator.comparingLong((Member it) -> inZoneOf(it, picked))
                  .thenComparingInt(it -> hasZones ? timesFollower.getOrDefault(it, 0) : 0));
      others.remove(next);
      picked.add(next);
      timesFollower.merge(next, 1, Integer::sum);
    }
    return picked.stream().map(Member::getName).toList();
  }

  private static long inZoneOf(Member member, List<Member> picked) {
    String zone = member.getZone();
    return picked.stream().filter(it -> !zone.isEmpty() && it.getZone().equals(zone)).count();
  }
}
