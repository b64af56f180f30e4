package io.fencepost.harness.sim;

import io.fencepost.harness.raft.Host;
import io.fencepost.harness.raft.Machine;
import java.util.List;
import java.util.function.Consumer;

/**
 * What may happen to the machines of a {@link RealLog}. No disk is lost beside another restart,
 * since the shard would then wait for an operator.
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
        this::restart,
        this::wipe,
        this::freeze,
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
    log.site.wires.setMishaps(mishaps);
  }

  @Override
  public void end() {
    log.site.wires.setMishaps(0);
  }

  private void restart() {
    if (!log.site.hasLostVoter(RealLog.SHARD)) {
      stop(world.chance(0.5) ? Machine::kill : Machine::cutPower);
    }
  }

  private void wipe() {
    if (log.site.isWhole(RealLog.SHARD)) {
      stop(Machine::wipe);
    }
  }

  private void stop(Consumer<Machine> how) {
    Machine machine = log.machineOf(storm.anyNode());
    how.accept(machine);
    world.after(storm.aWhile(), machine::start);
  }

  private void freeze() {
    Node node = storm.anyNode();
    long micros = storm.aWhile();
    node.freeze(micros);
    log.machineOf(node).pause(micros);
  }
}
