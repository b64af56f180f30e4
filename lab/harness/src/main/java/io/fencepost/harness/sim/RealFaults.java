package io.fencepost.harness.sim;

import io.fencepost.harness.raft.Host;
import java.util.List;

/**
 * What strikes one shard's leader on a {@link RealLog}. With the first shard's storm begin all the
 * faults of a run of consensus alone, which strike the machines, and move and split the shards.
 */
final class RealFaults implements LogFaults {
  private final Storm storm;
  private final Group group;
  private final World world;
  private final RealLog log;

  RealFaults(Storm storm, Group group, RealLog log) {
    this.storm = storm;
    this.group = group;
    this.log = log;
    world = group.world;
  }

  @Override
  public List<Runnable> kinds() {
    return List.of(
        log::cutOffLeader,
        () -> log.elect(world.pick(group.nodes)),
        storm::leapClock,
        this::snapshot,
        () -> log.stallCommits(storm.aWhile()),
        () -> log.machineOf(storm.anyNode()).stallDisk(storm.aWhile()));
  }

  @Override
  public void snapshot() {
    Host host = log.hostOf(storm.anyNode());
    if (host != null) {
      host.later(1, host::takeSnapshot);
    }
  }

  @Override
  public void begin(double mishaps) {
    if (group.id == 0) {
      log.tenancy.beginFaults(storm.gapMicros());
    }
  }

  @Override
  public void end() {
    log.tenancy.endFaults();
  }
}
