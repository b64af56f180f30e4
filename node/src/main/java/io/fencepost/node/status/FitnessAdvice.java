package io.fencepost.node.status;

import io.fencepost.node.fitness.Condition;
import io.fencepost.protocol.Fitness;
import io.fencepost.protocol.NodeReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Names the nodes that are up, and yet could not serve their shards well. */
final class FitnessAdvice {
  private FitnessAdvice() {}

  static List<String> warnings(List<NodeReport> nodes) {
    List<String> warnings = new ArrayList<>();
    Map<String, Integer> detours = new TreeMap<>();
    for (NodeReport node : nodes) {
      node.getDetoursMap().forEach((to, clients) -> detours.merge(to, clients, Integer::sum));
      if (node.getFitness() == Fitness.SLOW) {
        warnings.add(isSlow(node.getName(), node.getHandicap()));
      } else if (node.getFitness() == Fitness.CUT_FROM_DATABASE) {
        warnings.add(
            "%s %s, though another node can, and leaves the lead to the others. Check its network and its password file."
                .formatted(node.getName(), node.getHandicap().replaceFirst("^it ", "")));
      }
    }
    detours.forEach(
        (node, clients) ->
            warnings.add(
                "%d of the clients cannot reach %s, and go through other nodes. Check the network between the applications and that node."
                    .formatted(clients, node)));
    return warnings;
  }

  /** Over bad links a node's report may not arrive, while its beats do. */
  static List<String> ofUnanswered(List<String> nodes, Condition heard) {
    List<String> warnings = new ArrayList<>();
    for (String node : nodes) {
      String why = heard.slownessOf(node);
      if (!why.isEmpty()) {
        warnings.add(isSlow(node, why));
      }
    }
    return warnings;
  }

  private static String isSlow(String node, String why) {
    return "%s is slow, and leaves the lead to the others: %s. It leads again once it has been well for a while."
        .formatted(node, why);
  }
}
