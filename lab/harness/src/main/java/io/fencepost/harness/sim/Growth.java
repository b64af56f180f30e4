package io.fencepost.harness.sim;

import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.Split;
import java.util.List;

/**
 * Splits shards and moves their replicas in the midst of a storm. To the core, adding and draining
 * nodes are both this: a replica that starts with nothing, and one that goes for good.
 */
final class Growth {
  private static final int MAX_SHARDS = 5;
  private static final int REPLICAS = 3;

  private final Cluster cluster;
  private final World world;
  private final long gapMicros;
  private boolean over;

  Growth(Cluster cluster, Scenario scenario) {
    this.cluster = cluster;
    world = cluster.world;
    gapMicros = scenario.stormMicros() / world.oneOf(3, 10, 30);
    stepLater();
  }

  void end() {
    over = true;
  }

  private void stepLater() {
    world.after(
        world.between(0, 2 * gapMicros),
        () -> {
          if (!over) {
            step(world.pick(cluster.groups));
            stepLater();
          }
        });
  }

  private void step(Group group) {
    if (group.nodes.size() > REPLICAS) {
      retire(group, world.pick(group.nodes));
    } else if (!group.nodes.isEmpty() && world.chance(0.5)) {
      group.addNode(1).hearAgain();
    } else if (cluster.groups.size() < MAX_SHARDS) {
      // Deposed leaders are asked too, and often at the same place, as placement would repeat it.
      group.nodes.stream().filter(Node::isServing).forEach(node -> split(world, node, List.of()));
    }
  }

  static void split(World world, Node node, List<Member> voters) {
    HashRange range = node.shard().range();
    // No backlog here is long enough for the shard to choose shedding by itself.
    Split split =
        Split.newBuilder()
            .setAt((range.getFrom() + range.getUntil()) / 2)
            .addAllVoters(voters)
            .setShedsLater(node.replayed() % 2 == 0)
            .build();
    world.tell(() -> node + " is asked to split at " + split.getAt());
    node.later(world.delay(World.MILLISECOND), () -> node.shard().split(split, failure -> {}));
  }

  /** A leader goes on believing that it leads, until it is switched off. */
  private void retire(Group group, Node node) {
    List<Node> successors = group.nodes.stream().filter(it -> it != node && it.isUp()).toList();
    if (successors.isEmpty()) {
      return;
    }
    world.tell(() -> node + " is removed");
    world.saw(Sighting.REPLICA_MOVED);
    group.nodes.remove(node);
    if (group.log.leader() == node) {
      node.stopHearing();
      group.log.elect(world.pick(successors));
    }
    world.after(world.anyMagnitude(World.MILLISECOND, World.SECOND), node::crash);
  }
}
