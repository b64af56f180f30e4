package io.fencepost.node.replication;

import io.fencepost.protocol.ReplicaMark;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Which replicas may have forgotten something that a series of answers does not show. Its owner
 * guards it.
 *
 * <p>A disk is lost or goes back in time only across a start. So a replica is in doubt from its
 * start until it has a floor, and after that while no log in the answers reaches its floor.
 */
final class Doubts {
  private final Map<String, ReplicaMark> latest = new TreeMap<>();
  private Mark best = Mark.ORIGIN;

  /**
   * Rule left_out_log_ends_no_doubt.
   *
   * @param counted as much of the answer's mark as the floor will cover
   */
  void add(String node, ReplicaMark answer, Mark counted) {
    latest.put(node, answer);
    long term = Math.max(answer.getFloor().getTerm(), answer.getRecalled().getTerm());
    best = best.merge(counted).merge(new Mark(term, 0, 0));
  }

  /** Also of those that a replica once had, and does not hold on its disk. */
  long highestTerm() {
    return best.term();
  }

  /**
   * Rules lost_beside_doubted_waits and kept_disk_waits_too: the lost disks among the voters in
   * doubt, if two or more are in doubt. They may have been the majority of an update.
   */
  List<String> lostBesideAnother(Set<String> voters) {
    List<String> doubted = doubtedAmong(voters);
    return doubted.size() < 2 ? List.of() : doubted.stream().filter(this::isLost).toList();
  }

  /** Whether all who hold some update may have forgotten it. */
  boolean coverMajorityOf(Set<String> voters) {
    return 2 * doubtedAmong(voters).size() > voters.size();
  }

  private List<String> doubtedAmong(Set<String> voters) {
    return latest.keySet().stream().filter(voters::contains).filter(this::isInDoubt).toList();
  }

  /**
   * Rules told_floor_must_exist and own_log_ends_doubt. An older version tells only of a lost disk.
   */
  private boolean isInDoubt(String node) {
    ReplicaMark answer = answerOf(node);
    return answer.hasFloor()
        ? isMissing(answer.getFloor()) && Mark.of(answer).logIsBehind(Mark.of(answer.getFloor()))
        : answer.getRestarted() || answer.getLostDisk();
  }

  /** Rule recalled_log_must_exist: if it does, the disk is no worse than any after a start. */
  private boolean isLost(String node) {
    ReplicaMark answer = answerOf(node);
    return answer.getLostDisk() && (!answer.hasRecalled() || isMissing(answer.getRecalled()));
  }

  private boolean isMissing(ReplicaMark log) {
    return best.logIsBehind(Mark.of(log));
  }

  private ReplicaMark answerOf(String node) {
    return latest.getOrDefault(node, ReplicaMark.getDefaultInstance());
  }
}
