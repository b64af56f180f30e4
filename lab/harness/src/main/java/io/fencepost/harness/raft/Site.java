package io.fencepost.harness.raft;

import static java.util.Objects.requireNonNull;

import io.fencepost.harness.timeline.Timeline;
import io.fencepost.raft.Configuration;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Position;
import io.fencepost.raft.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** All machines, and every history of every shard. It has no faults and no clients of its own. */
public final class Site {
  private static final int MOST_SHARDS = 3;

  public final List<Machine> machines = new ArrayList<>();
  public final Wires wires;
  final Timeline timeline;
  final Conditions conditions;
  final Function<Host, StateMachine> stateMachines;

  /** The present history of each shard. */
  final List<History> shards = new ArrayList<>();

  /** Switched off for good. */
  final Set<Machine> retired = new HashSet<>();

  boolean mayRot;

  /** Is told when a machine votes, or appends a change of members. Faults do the most harm then. */
  Consumer<Machine> atDelicateMoment = machine -> {};

  Runnable afterOverride = () -> {};

  private final Map<NodeId, Machine> byId = new HashMap<>();
  private final Map<Long, History> histories = new HashMap<>();

  public Site(
      Timeline timeline, Conditions conditions, Function<Host, StateMachine> stateMachines) {
    this.timeline = timeline;
    this.conditions = conditions;
    this.stateMachines = stateMachines;
    wires = new Wires(this);
  }

  public Machine addMachine(String name) {
    Machine machine = new Machine(this, name);
    machines.add(machine);
    byId.put(machine.id, machine);
    machine.start();
    return machine;
  }

  /** Founds the first shard on those machines. */
  public void found(List<Machine> voters, Object image) {
    History history = beginChild(Members.of(voters.stream().map(voter -> voter.id).toList()));
    for (Machine voter : voters) {
      voter.found(history, image);
      voter.flush();
    }
  }

  /** Whether every replica that the shard names is running, and has caught up since its start. */
  public boolean isWhole(int shard) {
    History history = historyOf(shard);
    return history.configuration().members().named().stream()
        .allMatch(node -> isSound(history, node));
  }

  /** Opens the replicas that a machine should have and has not, as placement would. */
  public void openMissingReplicas() {
    for (History history : List.copyOf(shards)) {
      for (NodeId node : history.configuration().members().named()) {
        if (machine(node).isRunning() && !machine(node).reverted) {
          machine(node).openIfAbsent(history);
        }
      }
    }
  }

  Machine machine(NodeId id) {
    return requireNonNull(byId.get(id));
  }

  History historyOf(int shard) {
    return shards.get(shard);
  }

  History history(long id) {
    return requireNonNull(histories.get(id));
  }

  List<Host> hostsOf(History history) {
    List<Host> hosts = new ArrayList<>();
    for (Machine machine : machines) {
      Host host = machine.host(history.shard);
      if (host != null && host.history == history) {
        hosts.add(host);
      }
    }
    return hosts;
  }

  void startLater(Machine machine, long micros) {
    timeline.after(
        micros,
        () -> {
          if (!retired.contains(machine)) {
            machine.start();
          }
        });
  }

  /** A split in the midst of a move splits nothing. */
  boolean maySplit(History parent) {
    Members members = parent.configuration().members();
    return shards.size() < MOST_SHARDS && shards.contains(parent) && members.isCalm();
  }

  History beginChild(Members members) {
    History child = begin(shards.size(), Snapshot.founding(new Position(1, 1), members));
    shards.add(child);
    return child;
  }

  History begin(int shard, Snapshot first) {
    History history = new History(this, shard, first);
    histories.put(history.id, history);
    return history;
  }

  /** Only a lost disk beside other replicas that have yet to catch up excuses a wait. */
  void watchForOverlap() {
    for (History history : shards) {
      if (history.mayNeedOperator) {
        continue;
      }
      List<Host> hosts = hostsOf(history);
      Set<NodeId> lost = new HashSet<>();
      hosts.stream().filter(Host::isLost).forEach(host -> lost.add(host.machine.id));
      if (!lost.isEmpty()) {
        history.mayNeedOperator =
            Stream.concat(
                    Stream.of(history.configuration()),
                    hosts.stream()
                        .map(host -> host.replica.status())
                        .flatMap(status -> Stream.of(status.latest(), status.settled())))
                .map(Configuration::members)
                .flatMap(members -> Stream.of(members.voters(), members.outgoing()))
                .anyMatch(
                    voters ->
                        !Collections.disjoint(voters, lost) && isMajorityUnsound(history, voters));
      }
    }
  }

  public boolean hasLostVoter(int shard) {
    History history = historyOf(shard);
    for (NodeId voter : history.configuration().members().voters()) {
      Host host = machine(voter).host(history.shard);
      if (host == null ? machine(voter).hasLostData : host.isLost()) {
        return true;
      }
    }
    return false;
  }

  private boolean isMajorityUnsound(History history, Set<NodeId> voters) {
    return voters.stream().filter(node -> !isSound(history, node)).count() > voters.size() / 2;
  }

  private boolean isSound(History history, NodeId node) {
    Host host = machine(node).host(history.shard);
    return host != null && host.history == history && host.isSound();
  }
}
