package io.fencepost.harness.sim;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.core.port.Log;
import io.fencepost.harness.raft.Conditions;
import io.fencepost.harness.raft.Host;
import io.fencepost.harness.raft.Machine;
import io.fencepost.harness.raft.Site;
import io.fencepost.harness.raft.StateMachine;
import io.fencepost.protocol.LogEntry;
import io.fencepost.raft.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives each of a group's nodes a machine, on which the production Raft and its log run. */
final class RealLog implements GroupLog {
  static final int SHARD = 0;

  /** The founding snapshot: a shard that has replayed nothing. */
  private static final Object NOTHING = "nothing";

  final Site site;
  private final World world;
  private final Consumer<LogEntry> onPropose;
  private final Consumer<LogEntry> onCommit;
  private final List<LogEntry> committed = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();

  RealLog(World world, Consumer<LogEntry> onPropose, Consumer<LogEntry> onCommit) {
    this.world = world;
    this.onPropose = onPropose;
    this.onCommit = onCommit;
    site = new Site(world, Conditions.draw(world), host -> new Replica(nodeOn(host.machine)));
  }

  @Override
  public void start(Group group) {
    nodes.addAll(group.nodes);
    nodes.forEach(node -> site.addMachine(node.toString()));
    site.found(site.machines, NOTHING);
    openMissingReplicas();
  }

  @Override
  public List<LogEntry> entries() {
    return committed;
  }

  @Override
  public @Nullable Node leader() {
    return nodes.stream().filter(this::hasMajority).findAny().orElse(null);
  }

  @Override
  public boolean hasMajority(Node node) {
    Host host = hostOf(node);
    return host != null && host.ledTerm() > 0 && host.ledTerm() == host.history.latestLeadersTerm();
  }

  @Override
  public Log portOf(Node node) {
    return new Log() {
      @Override
      public void propose(long term, LogEntry entry) {
        onPropose.accept(entry);
        Host host = requireNonNull(hostOf(node));
        host.replica.propose(term, entry.toByteString());
        host.wake();
      }

      @Override
      public void confirm(long term, Runnable confirmed) {
        Host host = requireNonNull(hostOf(node));
        host.confirm(
            term,
            () -> {
              node.supportedNow();
              node.hear(shard -> confirmed.run());
            });
        host.wake();
      }
    };
  }

  @Override
  public void elect(Node next) {
    for (Node node : nodes) {
      Host host = hostOf(node);
      if (host != null) {
        host.later(1, () -> host.replica.transferTo(machineOf(next).id));
      }
    }
  }

  /** For up to two seconds. */
  @Override
  public void cutOffLeader() {
    Node leader = leader();
    if (leader != null) {
      long micros = world.anyMagnitude(5 * World.MILLISECOND, 2 * World.SECOND);
      site.wires.cut(List.of(machineOf(leader)), site.machines, world.chance(0.2), micros);
    }
  }

  @Override
  public void stallCommits(long micros) {
    site.machines.forEach(machine -> machine.stallDisk(micros));
  }

  @Override
  public LogFaults faults(Storm storm, Group group) {
    return new RealFaults(storm, group, this);
  }

  Machine machineOf(Node node) {
    return site.machines.get(nodes.indexOf(node));
  }

  @Nullable Host hostOf(Node node) {
    return machineOf(node).host(SHARD);
  }

  private Node nodeOn(Machine machine) {
    return nodes.get(site.machines.indexOf(machine));
  }

  private void openMissingReplicas() {
    site.openMissingReplicas();
    world.after(100 * World.MILLISECOND, this::openMissingReplicas);
  }

  /** One life of a node's shard. */
  private final class Replica implements StateMachine {
    private final Node node;

    Replica(Node node) {
      this.node = node;
      node.boot(true);
    }

    @Override
    public Object image() {
      return node.takeSnapshot();
    }

    @Override
    public void load(Object image) {
      if (image instanceof Node.Snapshot snapshot) {
        node.restore(snapshot);
      }
    }

    @Override
    public void committed(Entry entry) {
      if (entry.command().isEmpty()) {
        return;
      }
      if (node.replayed() == committed.size()) {
        LogEntry logged = parse(entry);
        committed.add(logged);
        world.tell(() -> "log " + committed.size() + ": " + Values.describe(logged));
        onCommit.accept(logged);
      }
      if (node.isServing()) {
        node.supportedNow();
      }
      node.hear(shard -> node.replayUpTo(node.replayed() + 1));
    }

    @Override
    public void beganLeading(long term) {
      node.hear(shard -> shard.beganLeading(term, 0));
    }

    @Override
    public void stoppedLeading() {
      node.hear(shard -> shard.stoppedLeading());
    }

    @Override
    public void closed() {
      node.crash();
    }

    private static LogEntry parse(Entry entry) {
      try {
        return LogEntry.parseFrom(entry.command());
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException(entry + " is not what was proposed", e);
      }
    }
  }
}
