package io.fencepost.harness.raft;

import io.fencepost.harness.timeline.Timeline;
import io.fencepost.raft.Configuration;
import io.fencepost.raft.Goal;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.Role;
import io.fencepost.raft.Snapshot;
import io.fencepost.raft.Start;
import io.fencepost.raft.StoredReplica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** What placement and an operator do: moves, suspensions, splits, transfers and overrides. */
class Placement {
  private static final long EVERY_MICROS = 100 * Timeline.MILLISECOND;

  private final Site site;
  private final Timeline timeline;
  private final int replicas;

  Placement(Site site, int replicas) {
    this.site = site;
    this.replicas = replicas;
    timeline = site.timeline;
    timeline.after(EVERY_MICROS, this::look);
  }

  void move() {
    History history = anyShard();
    List<NodeId> voters = new ArrayList<>(history.goal.voters());
    List<NodeId> others =
        inService().stream().map(machine -> machine.id).filter(id -> !voters.contains(id)).toList();
    if (!others.isEmpty()) {
      if (voters.size() >= replicas) {
        voters.remove(timeline.pick(voters));
      }
      voters.add(timeline.pick(others));
      seek(history, Goal.of(voters));
    }
  }

  /** The voter may be well, since a leader cannot tell a dead one from one that is cut off. */
  void suspend() {
    History history = anyShard();
    List<NodeId> voters = history.goal.voters().asList();
    NodeId voter =
        voters.stream()
            .filter(node -> !site.machine(node).isRunning())
            .findFirst()
            .orElse(timeline.pick(voters));
    if (voters.size() >= 3) {
      seek(history, history.goal.suspending(timeline.chance(0.3) ? Set.of() : Set.of(voter)));
    }
  }

  void split() {
    forLeaders(anyShard(), host -> host.replica.propose(host.ledTerm(), History.SPLIT));
  }

  void transfer() {
    History history = anyShard();
    NodeId successor = timeline.pick(history.goal.voters().asList());
    Host asker = site.machine(successor).host(history.shard);
    if (asker != null && timeline.chance(0.5)) {
      asker.later(1, asker.replica::askForLead);
    } else if (timeline.nowMicros() % 3 == 0) {
      forLeaders(history, host -> host.replica.abdicate(successor));
    } else {
      forLeaders(history, host -> host.replica.transferTo(successor));
    }
  }

  /** Switches a machine off for good, once every replica knows that it holds nothing. */
  void retire() {
    Machine machine = timeline.pick(inService());
    if (inService().size() > replicas
        && site.shards.stream().allMatch(history -> isRidOf(history, machine.id))) {
      timeline.tell(() -> machine + " is switched off for good");
      timeline.saw(RaftSighting.MACHINE_RETIRED);
      site.retired.add(machine);
      machine.kill();
    }
  }

  void overrideAny() {
    override(anyShard());
  }

  /**
   * Begins a new history from the best copy among the machines that answer. With no copy, it is a
   * restore from a backup.
   */
  void override(History old) {
    List<Machine> founders =
        inService().stream()
            .filter(machine -> machine.isRunning() && !machine.reverted)
            .sorted(Comparator.comparing((Machine machine) -> copyOf(old, machine)).reversed())
            .limit(replicas)
            .toList();
    if (founders.size() < replicas - 1) {
      return;
    }
    Position last = copyOf(old, founders.get(0)).max(old.first.last());
    Members members = Members.of(founders.stream().map(machine -> machine.id).toList());
    History next = succeed(old, Snapshot.founding(last, members));
    old.splits.stream().filter(split -> split.index() <= last.index()).forEach(next.splits::add);
    for (Machine founder : founders) {
      founder.found(next, founder == founders.get(0) ? StateMachine.NONE.image() : null);
    }
  }

  History succeed(History old, Snapshot first) {
    History next = site.begin(old.shard, first);
    timeline.tell(() -> "an override ends " + old + ", and begins " + next + " with " + next.first);
    timeline.saw(RaftSighting.OVERRIDE);
    site.shards.set(old.shard, next);
    site.afterOverride.run();
    return next;
  }

  List<Machine> inService() {
    return site.machines.stream().filter(machine -> !site.retired.contains(machine)).toList();
  }

  private void look() {
    site.openMissingReplicas();
    for (History history : List.copyOf(site.shards)) {
      forLeaders(history, host -> host.replica.seek(history.goal));
      if (site.conditions.hasMarks() && timeline.chance(0.5)) {
        history.mark = history.lastCommitted();
      }
      for (Machine machine : site.machines) {
        Host host = machine.host(history.shard);
        if (host != null && machine.isRunning() && !machine.reverted && timeline.chance(0.3)) {
          advise(host, history);
        }
      }
    }
    timeline.after(EVERY_MICROS, this::look);
  }

  /** A node may hear late of a new history, or of where the members have gone. */
  private void advise(Host host, History history) {
    Set<NodeId> named = history.configuration().members().named();
    if (host.history != history) {
      timeline.saw(RaftSighting.FOLDER_SET_ASIDE);
      host.machine.open(history, StoredReplica.of(ReplicaState.empty(history.id)), Start.GUARDED);
    } else if (host.replica.status().leader() == null
        && (host.replica.role() != Role.REMOVED || named.contains(host.machine.id))) {
      host.later(1, () -> named.forEach(host.replica::hint));
    }
  }

  private boolean isRidOf(History history, NodeId node) {
    Configuration configuration = history.configuration();
    return !history.goal.voters().contains(node)
        && !configuration.members().lists(node)
        && site.isWhole(history.shard)
        && site.hostsOf(history).stream()
            .filter(host -> configuration.members().lists(host.machine.id))
            .allMatch(
                host ->
                    !host.replica.awaitsSync()
                        && host.replica.status().settled().equals(configuration)
                        && host.replica.status().latest().equals(configuration));
  }

  static Position copyOf(History history, Machine machine) {
    Host host = machine.host(history.shard);
    return host == null || host.history != history ? Position.NONE : host.replica.status().last();
  }

  private void seek(History history, Goal goal) {
    timeline.tell(() -> history + " should have " + goal);
    history.goal = goal;
    forLeaders(history, host -> host.replica.seek(goal));
  }

  private void forLeaders(History history, Consumer<Host> task) {
    for (Host host : site.hostsOf(history)) {
      if (host.replica.role() == Role.LEADER) {
        host.now(() -> task.accept(host));
      }
    }
  }

  private History anyShard() {
    return timeline.pick(site.shards);
  }
}
