package io.fencepost.node.health;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.fencepost.protocol.NodeHealth;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What follows for each group from one moment's news. Hundreds of groups differ in few ways, so
 * each case is put to {@link Voters} only once.
 */
final class Verdicts {
  record Verdict(
      Ailment ailment,
      boolean unreachable,
      boolean needed,
      List<String> lackingRoom,
      long backlogBudgetBytes) {}

  /** All that a verdict may depend on. The last two name the nodes that say so of the group. */
  private record Case(
      List<String> voters, Ailment before, List<String> aside, List<String> behind) {}

  private final String self;
  private final Map<String, NodeHealth> heard;
  private final Set<String> witnesses;
  private final ListMultimap<Integer, String> aside = ArrayListMultimap.create();
  private final ListMultimap<Integer, String> behind = ArrayListMultimap.create();
  private final Map<Case, Verdict> decided = new HashMap<>();

  Verdicts(String self, Map<String, NodeHealth> heard, Set<String> witnesses) {
    this.self = self;
    this.heard = heard;
    this.witnesses = witnesses;
    heard.forEach(
        (node, health) -> {
          health.getAsideList().forEach(group -> aside.put(group, node));
          health.getBehindList().forEach(group -> behind.put(group, node));
        });
  }

  /**
   * @param before why this node's replica has stood aside until now
   */
  Verdict on(int group, List<String> voters, Ailment before) {
    return decided.computeIfAbsent(
        new Case(voters, before, List.copyOf(aside.get(group)), List.copyOf(behind.get(group))),
        novel -> decide(new Voters(group, voters, self, heard, witnesses), before));
  }

  /**
   * For each database, the most that another replica which takes part has queued. Empty if none has
   * told.
   */
  Optional<Map<Integer, Long>> queuedByOthers(int group) {
    return heard.entrySet().stream()
        .filter(node -> !node.getKey().equals(self) && !aside.containsEntry(group, node.getKey()))
        .map(Map.Entry::getValue)
        .filter(other -> other.containsQueuedBytes(group))
        .map(other -> other.getQueuedBytesOrThrow(group).getByDatabaseMap())
        .reduce(Verdicts::mostOfEach);
  }

  private static Map<Integer, Long> mostOfEach(Map<Integer, Long> one, Map<Integer, Long> other) {
    Map<Integer, Long> most = new HashMap<>(one);
    other.forEach((database, bytes) -> most.merge(database, bytes, Math::max));
    return most;
  }

  private static Verdict decide(Voters voters, Ailment before) {
    return new Verdict(
        voters.reasonToStandAside(before),
        voters.isUnreachableAlone(before == Ailment.UNREACHABLE),
        voters.needSelf(),
        voters.lackingRoom(),
        voters.backlogBudgetBytes());
  }
}
