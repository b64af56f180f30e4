package io.fencepost.node.status;

import io.fencepost.protocol.MarksReport;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.ReplicaReport;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Says which shards the databases' marks keep from serving, and what to do. */
final class MarkAdvice {
  private static final String UNREAD =
      "Shards %s wait for a database to answer. Most of their machines have restarted or had a disk fail, and only a database can show whether their disks are old. Start %s, and they go on by themselves. If it has a new address, give that with `fencepost database set`, which can show the disks to be old, but cannot vouch for them. If the wait goes on, make sure that no node runs on a copy or a snapshot of its disk, and run `fencepost nodes confirm-disks`.";
  private static final String UNMARKED =
      "Shards %s wait for you to confirm their disks. Most of their machines have restarted, and had stopped while every database was down or paused, so none can show whether the disks are old. %s";
  private static final String DEMANDED =
      "Shards %s wait for you to confirm their disks. Most of their machines have restarted, and the setting confirm_disks_after_reboot demands that. %s";
  private static final String HOW_TO_CONFIRM =
      "If a node runs on a copy or a snapshot of its disk, put its latest disk back. Then run `fencepost nodes confirm-disks`.";
  private static final String UNREACHED =
      "Shards %s wait, because their disks are older than what %s has seen, as after a restore from a copy. Put a newer disk back if you can, and they go on by themselves. If you cannot, see `fencepost nodes override-guard --help`, which gives up what the disks lack.";
  private static final String LOST =
      "Shards %s serve nothing, because %s has seen updates that their disks have lost. They went on from old disks while that could not be seen, so some of their answers were out of date. See `fencepost nodes override-guard --help`, which accepts the loss.";

  private MarkAdvice() {}

  static List<String> alarms(List<NodeReport> answers, List<ClusterStatus.Shard> shards) {
    Predicate<ReplicaReport> leaderless =
        replica ->
            shards.stream().noneMatch(it -> it.id() == replica.getShard() && it.leader() != null);
    List<ReplicaReport> replicas =
        answers.stream().flatMap(node -> node.getReplicasList().stream()).toList();
    List<ReplicaReport> waiting = replicas.stream().filter(leaderless).toList();
    return Stream.of(
            alarm(UNREAD, waiting, marks -> String.join(" or ", marks.getUnreadList())),
            alarm(UNMARKED, waiting, marks -> marks.getUnmarked() ? HOW_TO_CONFIRM : ""),
            alarm(
                DEMANDED, waiting, marks -> marks.getConfirmationDemanded() ? HOW_TO_CONFIRM : ""),
            alarm(UNREACHED, waiting, MarksReport::getUnreachedIn),
            alarm(LOST, replicas, MarksReport::getLossShownBy))
        .flatMap(Optional::stream)
        .toList();
  }

  /**
   * @param detail gives what follows the shards in those words, or "" for a replica that the alarm
   *     is not about
   */
  private static Optional<String> alarm(
      String words, List<ReplicaReport> replicas, Function<MarksReport, String> detail) {
    Set<Integer> shards = new TreeSet<>();
    Set<String> details = new TreeSet<>();
    for (ReplicaReport replica : replicas) {
      String said = detail.apply(replica.getMarks());
      if (!said.isEmpty()) {
        shards.add(replica.getShard());
        details.add(said);
      }
    }
    return details.stream().findFirst().map(first -> words.formatted(ShardList.of(shards), first));
  }
}
