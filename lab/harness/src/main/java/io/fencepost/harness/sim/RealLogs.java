package io.fencepost.harness.sim;

import io.fencepost.harness.raft.Host;
import io.fencepost.harness.raft.StateMachine;
import io.fencepost.harness.raft.Tenancy;
import io.fencepost.protocol.LogEntry;
import io.fencepost.raft.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The {@link RealLog} of each shard, on the machines that they share. */
final class RealLogs implements Tenancy.Tenant {
  final Tenancy tenancy;

  private final List<RealLog> logs = new ArrayList<>();
  private long overrides;

  RealLogs(World world) {
    tenancy = new Tenancy(world, this);
  }

  RealLog add(Group group, List<LogEntry> inherited, Consumer<LogEntry> onCommit) {
    RealLog log = new RealLog(this, group, inherited, onCommit);
    logs.add(log);
    return log;
  }

  /** As a charter counts them, over all shards. */
  long overrides() {
    return overrides;
  }

  @Override
  public StateMachine open(Host host) {
    return logs.get(host.history.shard).open(host);
  }

  @Override
  public void split(Host leader) {
    logs.get(leader.history.shard).split(leader);
  }

  @Override
  public Object salvage(int shard, List<Entry> tail) {
    overrides++;
    return logs.get(shard).salvage(tail);
  }
}
