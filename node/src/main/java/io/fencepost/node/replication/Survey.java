package io.fencepost.node.replication;

import io.fencepost.protocol.NamedNode;
import io.fencepost.protocol.ReplicaMark;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Whom a series of answers names, and so who must be heard. Its owner guards it. */
final class Survey {
  private final Map<String, Long> namedAt = new TreeMap<>();
  private final Map<String, Long> voterAt = new TreeMap<>();
  private ReplicaMark mostSettled = ReplicaMark.getDefaultInstance();

  void add(ReplicaMark answer) {
    if (answer.getSettledIndex() > mostSettled.getSettledIndex()) {
      mostSettled = answer;
    }
    for (NamedNode member : answer.getMembersList()) {
      namedAt.merge(member.getAddress(), member.getNamedAt(), Math::max);
      if (member.getVoterAt() > 0) {
        voterAt.merge(member.getAddress(), member.getVoterAt(), Math::max);
      }
    }
  }

  /** Rule ask_learners: they are among these. */
  Set<String> named() {
    return sinceSettled(namedAt);
  }

  Set<String> voters() {
    return sinceSettled(voterAt);
  }

  /** Rule settled_ends_asking. */
  private Set<String> sinceSettled(Map<String, Long> indexes) {
    Set<String> nodes = new TreeSet<>(indexes.keySet());
    indexes.forEach(
        (node, index) -> {
          if (index < mostSettled.getSettledIndex()) {
            nodes.remove(node);
          }
        });
    return nodes;
  }

  /** Rule delete_only_when_settled: the answer that lets that node delete its data, if any does. */
  Optional<ReplicaMark> proofOfRemoval(String node) {
    return mostSettled.getSettledIndex() > 0 && !named().contains(node)
        ? Optional.of(mostSettled)
        : Optional.empty();
  }
}
