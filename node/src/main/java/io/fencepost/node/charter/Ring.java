package io.fencepost.node.charter;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.fencepost.protocol.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntBinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Lays out a new cluster in which each node leads several shards. The members stand in a ring, with
 * their zones in turn, and a shard's replicas stand close together. So a node shares shards with
 * few others however large the cluster is, and each of those follows it equally often.
 */
final class Ring {
  /** To either side. */
  private static final int REACH = Charters.PEERS / 2;

  /** Places in the ring. The heir is named first, and so takes over from the leader. */
  private record Followers(int heir, int other) {}

  private final List<Member> ring;

  Ring(List<Member> members) {
    ListMultimap<String, Member> zones = Multimaps.index(members, Member::getZone);
    ToDoubleFunction<Member> shareOfZoneBefore =
        member -> {
          List<Member> zone = zones.get(member.getZone());
          return (zone.indexOf(member) + 0.5) / zone.size();
        };
    ring =
        members.stream()
            .sorted(Comparator.comparingDouble(shareOfZoneBefore).thenComparing(Member::getZone))
            .toList();
  }

  /** The replicas of that many shards which the member leads. Each has three at least. */
  List<List<String>> ledBy(Member member, int shards, int replicas) {
    int leader = ring.indexOf(member);
    List<Followers> choices = choicesFor(leader);
    int[] timesHeir = new int[ring.size()];
    int[] timesOther = new int[ring.size()];
    List<List<String>> groups = new ArrayList<>();
    while (groups.size() < shards) {
      Followers next =
          Collections.min(
              choices,
              Comparator.comparingInt((Followers it) -> timesHeir[it.heir()])
                  .thenComparingInt(it -> timesOther[it.other()]));
      timesHeir[next.heir()]++;
      timesOther[next.other()]++;
      List<Integer> group = new ArrayList<>(List.of(leader, next.heir(), next.other()));
      while (group.size() < replicas) {
        int further = furtherFor(group, it -> timesHeir[it] + timesOther[it]);
        timesOther[further]++;
        group.add(further);
      }
      groups.add(group.stream().map(it -> ring.get(it).getName()).toList());
    }
    return groups;
  }

  /** One of the zone that the group has least, as near and as seldom used as can be. */
  private int furtherFor(List<Integer> group, ToIntFunction<Integer> timesUsed) {
    return IntStream.range(1, ring.size())
        .mapToObj(step -> (group.get(0) + step) % ring.size())
        .filter(it -> !group.contains(it))
        .min(
            Comparator.comparingInt(
                    (Integer it) -> group.stream().mapToInt(other -> clash(it, other)).sum())
                .thenComparingInt(
                    it ->
                        group.stream()
                            .mapToInt(other -> distance(it, other))
                            .reduce(REACH, Math::max))
                .thenComparingInt(timesUsed))
        .orElseThrow();
  }

  /** Those in the most zones, as near as can be. The far ones come first, as they fit fewer. */
  private List<Followers> choicesFor(int leader) {
    Set<Integer> others = new LinkedHashSet<>();
    for (int step = ring.size() / 2; step > 0; step--) {
      others.add((leader + step) % ring.size());
      others.add(Math.floorMod(leader - step, ring.size()));
    }
    Comparator<Followers> fitness =
        Comparator.comparingInt((Followers it) -> overPairs(leader, it, this::clash).sum())
            .thenComparingInt(it -> overPairs(leader, it, this::distance).reduce(REACH, Math::max));
    List<Followers> all =
        Sets.cartesianProduct(others, others).stream()
            .map(pair -> new Followers(pair.get(0), pair.get(1)))
            .filter(it -> it.heir() != it.other())
            .toList();
    Followers best = Collections.min(all, fitness);
    return all.stream().filter(it -> fitness.compare(it, best) == 0).toList();
  }

  private static IntStream overPairs(int leader, Followers followers, IntBinaryOperator measure) {
    return IntStream.of(
        measure.applyAsInt(leader, followers.heir()),
        measure.applyAsInt(leader, followers.other()),
        measure.applyAsInt(followers.heir(), followers.other()));
  }

  private int clash(int one, int other) {
    String zone = ring.get(one).getZone();
    return !zone.isEmpty() && zone.equals(ring.get(other).getZone()) ? 1 : 0;
  }

  private int distance(int one, int other) {
    int apart = Math.abs(one - other);
    return Math.min(apart, ring.size() - apart);
  }
}
