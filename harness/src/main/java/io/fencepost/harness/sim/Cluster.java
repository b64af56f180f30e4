package io.fencepost.harness.sim;

import io.fencepost.core.Settings;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.QueueControl;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Three replicas of one shard, their log and their databases, and the checks that watch them. It
 * has no faults and no clients of its own.
 */
final class Cluster {
  final World world;
  final Settings settings;
  final LogModel log;
  final List<DatabaseModel> databases = new ArrayList<>();
  final List<Node> nodes = new ArrayList<>();
  final Truth truth;
  final AnswerCheck answers;
  final ReplicaCheck replicas;

  Cluster(World world, Settings settings, List<String> databaseNames, double... clockSpeeds) {
    this.world = world;
    this.settings = settings;
    for (String name : databaseNames) {
      databases.add(new DatabaseModel(world, databases.size() + 1, name));
    }
    log = new LogModel(world, this::committed);
    truth = new Truth(world, settings, databases);
    answers = new AnswerCheck(world, settings, truth);
    replicas = new ReplicaCheck(this);
    for (double speed : clockSpeeds) {
      nodes.add(new Node("node-" + (nodes.size() + 1), this, speed));
    }
    log.elect(nodes.get(0));
  }

  DatabaseModel database(String name) {
    for (DatabaseModel database : databases) {
      if (database.name().equals(name)) {
        return database;
      }
    }
    throw new IllegalArgumentException("No database is named " + name);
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
    truth.committed(entry, log.size());
    nodes.forEach(Node::logGrew);
  }
}
