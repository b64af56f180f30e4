package io.fencepost.harness.sim;

import io.fencepost.core.base.Settings;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.QueueControl;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one shard, their log, and the checks that watch them. It has no faults and no
 * clients of its own.
 *
 * <p>A child's log begins with its parent's up to the split, so that a place in the log means the
 * same to both. No replica of the child replays that part.
 */
final class Group {
  final Cluster cluster;
  final World world;
  final Settings settings;
  final int id;
  final HashRange firstRange;
  final GroupLog log;
  final List<Node> nodes = new ArrayList<>();
  final Truth truth;
  final AnswerCheck answers;
  final ReplicaCheck replicas;

  /** By the size of this log with the split in it. */
  private final Map<Integer, Group> children = new HashMap<>();

  private Node.@Nullable Snapshot founding;
  private int nodesMade;

  Group(Cluster cluster, Truth truth, List<LogEntry> inherited) {
    this.cluster = cluster;
    this.truth = truth;
    world = cluster.world;
    settings = cluster.settings;
    id = cluster.groups.size();
    firstRange = truth.range();
    log =
        cluster.realLogs != null
            ? cluster.realLogs.add(this, inherited, this::committed)
            : new LogModel(world, inherited, truth::proposed, this::committed);
    answers = new AnswerCheck(world, settings, truth);
    replicas = new ReplicaCheck(this);
  }

  void start(double... clockSpeeds) {
    for (double speed : clockSpeeds) {
      addNode(speed);
    }
    log.start(this);
  }

  Node addNode(double clockSpeed) {
    Node node = new Node((id == 0 ? "node-" : "child-" + id + "-") + ++nodesMade, this, clockSpeed);
    nodes.add(node);
    return node;
  }

  /** What a replica with an empty disk is sent first, if the shard came from a split. */
  Node.@Nullable Snapshot founding() {
    return founding;
  }

  /** The first replica to replay a split founds the child. All others must have made the same. */
  void foundChild(Node.Snapshot snapshot) {
    Group child = children.get(snapshot.replayed());
    if (child == null) {
      throw Rule.SAME_STATE.broken(
          "entry %d split a shard that it should not", snapshot.replayed());
    }
    if (child.founding == null) {
      child.founding = snapshot;
      child.start(1, 0.5, 2);
      cluster.whenFounded.accept(child);
    }
    Node.Snapshot first = Objects.requireNonNull(child.founding);
    Rule.SAME_STATE.require(
        first.image().equals(snapshot.image())
            && first.tables().fingerprint() == snapshot.tables().fingerprint(),
        "two replicas founded different children at entry %d",
        snapshot.replayed());
  }

  boolean owns(String entity) {
    return KeyHash.contains(truth.range(), KeyHash.of(entity));
  }

  DatabaseModel database(String name) {
    return cluster.database(name);
  }

  /** The true leader's report, if it serves. */
  Optional<LeaderReport> report() {
    return Optional.ofNullable(log.leader()).flatMap(replicas::checkedReport);
  }

  /** The wish is lost if that node does not lead. */
  void control(Node node, QueueControl.Builder control) {
    world.tell(() -> "the operator asks " + node + ": " + Values.describe(control.build()));
    node.later(1, () -> node.shard().control(control.build(), failure -> {}));
  }

  private void committed(LogEntry entry) {
    Truth given = truth.divide(entry.getBeginReign());
    if (given != null) {
      Group child = new Group(cluster, given, log.entries());
      child.answers.inherit(answers);
      children.put(log.size(), child);
      cluster.groups.add(child);
    }
    truth.committed(entry, log.size());
    log.grew(nodes);
  }
}
