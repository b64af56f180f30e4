package io.fencepost.harness.sim;

import io.fencepost.core.port.CommitClock;
import io.fencepost.core.port.OtherShards;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Takes one replica's calls to any replica of another shard, which may not lead, or be down. */
record Neighbours(Cluster cluster, Node caller, OtherShards alone) implements OtherShards {
  @Override
  public long wallMicros() {
    return alone.wallMicros();
  }

  @Override
  public CommitClock commitClock() {
    return alone.commitClock();
  }

  @Override
  public List<Long> firstHashes() {
    return List.of();
  }

  @Override
  public void call(MergeCall call, Consumer<MergeReply> replied) {
    World world = cluster.world;
    AtomicBoolean isOpen = new AtomicBoolean(true);
    Consumer<MergeReply> once =
        reply -> {
          if (isOpen.getAndSet(false)) {
            replied.accept(reply);
          }
        };
    caller.later(
        CALL_MILLIS * World.MILLISECOND, () -> once.accept(MergeReply.getDefaultInstance()));
    int life = caller.life();
    Consumer<MergeReply> back =
        reply -> {
          if (caller.life() == life) {
            caller.later(world.delay(World.MILLISECOND), () -> once.accept(reply));
          }
        };
    for (Group group : cluster.groups) {
      if (group.firstRange.getFrom() == call.getLender() && !group.nodes.isEmpty()) {
        Node leader = group.log.leader();
        Node callee = leader != null && world.chance(0.8) ? leader : world.pick(group.nodes);
        callee.later(world.delay(World.MILLISECOND), () -> callee.shard().merge(call, back));
      }
    }
  }
}
