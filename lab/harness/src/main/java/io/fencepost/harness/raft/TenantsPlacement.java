package io.fencepost.harness.raft;

import io.fencepost.raft.Entry;
import io.fencepost.raft.Members;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.Snapshot;
import io.fencepost.raft.Start;
import io.fencepost.raft.StoredReplica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Splits and overrides that carry a state along. As on a real node, an override replays the best
 * log to its end, and the new history's terms and indexes begin anew.
 */
final class TenantsPlacement extends Placement {
  private final Site site;
  private final int replicas;
  private final Tenancy.Tenant tenant;

  TenantsPlacement(Site site, int replicas, Tenancy.Tenant tenant) {
    super(site, replicas);
    this.site = site;
    this.replicas = replicas;
    this.tenant = tenant;
  }

  @Override
  void split() {
    site.hostsOf(site.timeline.pick(site.shards)).stream()
        .filter(host -> host.ledTerm() > 0)
        .forEach(tenant::split);
  }

  @Override
  void overrideAny() {
    if (mostAnswer()) {
      goesOnWhole(site.timeline.pick(site.shards));
    }
  }

  @Override
  void override(History old) {
    if (mostAnswer() && !goesOnWhole(old) && answering().equals(inService())) {
      throw new Tenancy.EntriesGivenUp();
    }
  }

  /** Begins a new history, unless that would lose something committed. */
  private boolean goesOnWhole(History old) {
    List<Machine> answering =
        answering().stream()
            .sorted(Comparator.comparing((Machine machine) -> copyOf(old, machine)).reversed())
            .toList();
    Optional<List<Entry>> tail = tailOf(answering.get(0), old);
    if (tail.isEmpty()) {
      return false;
    }
    List<Machine> founders = answering.stream().limit(replicas).toList();
    Members members = Members.of(founders.stream().map(machine -> machine.id).toList());
    History next = succeed(old, Snapshot.founding(new Position(1, 1), members));
    Object image = tenant.salvage(old.shard, tail.get());
    for (Machine machine : answering) {
      if (founders.contains(machine)) {
        machine.found(next, machine == founders.get(0) ? image : null);
      } else {
        machine.open(next, StoredReplica.of(ReplicaState.empty(next.id)), Start.GUARDED);
      }
      // This stands for the seal, which is durable before a real override goes on.
      machine.volume.disk().mend();
      machine.flush();
    }
    return true;
  }

  /** What its log has beyond the committed entries. Empty if it lacks any of those. */
  private static Optional<List<Entry>> tailOf(Machine machine, History history) {
    machine.flush();
    Position committed = history.lastCommitted();
    Position last = copyOf(history, machine);
    Host host = machine.host(history.shard);
    if (host == null || last.isBehind(committed)) {
      return Optional.empty();
    }
    List<Entry> tail = new ArrayList<>();
    Position at = host.replica.stored().state().base();
    boolean whole = at.equals(committed);
    while (at.index() < last.index()) {
      List<Entry> read = machine.read(history.shard, at.index() + 1, Integer.MAX_VALUE);
      if (read.isEmpty()) {
        return Optional.empty();
      }
      whole |= read.stream().map(Entry::position).anyMatch(committed::equals);
      read.stream().filter(entry -> entry.index() > committed.index()).forEach(tail::add);
      at = read.get(read.size() - 1).position();
    }
    return whole ? Optional.of(tail) : Optional.empty();
  }

  /** One machine may be silent, since it cannot go on by itself. */
  private boolean mostAnswer() {
    return answering().size() >= inService().size() - 1;
  }

  private List<Machine> answering() {
    return inService().stream().filter(it -> it.isRunning() && !it.reverted).toList();
  }
}
