package io.fencepost.node.engine;

import com.google.common.collect.Maps;
import io.fencepost.protocol.Fitness;
import io.fencepost.raft.NodeId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Who should lead one group, as one of its replicas sees it.
 *
 * @param succession the fittest first, and among equals as in the charter
 * @param fitter those of them that are alive, and fitter than this replica
 * @param asksForLead whether this replica is the charter's first, and no other is fitter. One that
 *     only stands in for the first asks nobody, or each fault would move a shard twice.
 */
record Lineup(List<NodeId> succession, List<NodeId> fitter, boolean asksForLead) {
  static Lineup of(
      List<NodeId> replicas,
      NodeId self,
      Function<NodeId, Fitness> fitness,
      Predicate<NodeId> isAlive) {
    Map<NodeId, Fitness> all = Maps.toMap(replicas, fitness::apply);
    Comparator<NodeId> byFitness = Comparator.comparing(it -> all.getOrDefault(it, Fitness.FIT));
    List<NodeId> succession = replicas.stream().sorted(byFitness).toList();
    return new Lineup(
        succession,
        succession.stream().filter(it -> byFitness.compare(it, self) < 0).filter(isAlive).toList(),
        replicas.indexOf(self) == 0 && succession.indexOf(self) == 0);
  }

  /** Whether so many are fitter, and pass that test, that they can elect one of themselves. */
  boolean fitterAreMajority(Predicate<NodeId> able) {
    return fitter.stream().filter(able).count() > succession.size() / 2;
  }

  int placeOf(NodeId node) {
    return succession.contains(node) ? succession.indexOf(node) : succession.size();
  }
}
