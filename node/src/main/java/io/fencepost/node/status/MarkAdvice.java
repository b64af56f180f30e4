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
      "Shards %s wait for a database to answer. Most of their machines have restarted, and only a database can show whether their disks are old. Start any one database that is not paused, and they go on by themselves. If you cannot, see `fencepost nodes override-guard --help`. That loses nothing if the nodes have the disks that they stopped with.";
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
            alarm(UNREAD, waiting, marks -> marks.getUnread() ? "a database" : ""),
            alarm(UNREACHED, waiting, MarksReport::getUnreachedIn),
            alarm(LOST, replicas, MarksReport::getLossShownBy))
        .flatMap(Optional::stream)
        .toList();
  }

  /**
   * @param database gives "" for a replica that the alarm is not about
   */
  private static Optional<String> alarm(
      String words, List<ReplicaReport> replicas, Function<MarksReport, String> database) {
    Set<Integer> shards = new TreeSet<>();
    Set<String> databases = new TreeSet<>();
    for (ReplicaReport replica : replicas) {
      String name = database.apply(replica.getMarks());
      if (!name.isEmpty()) {
        shards.add(replica.getShard());
        databases.add(name);
      }
    }
    return databases.stream().findFirst().map(first -> words.formatted(shards, first));
  }
}
