package io.fencepost.harness.sim;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Streams;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.core.Shard;
import io.fencepost.core.port.Log;
import io.fencepost.harness.raft.Host;
import io.fencepost.harness.raft.Machine;
import io.fencepost.harness.raft.Site;
import io.fencepost.harness.raft.StateMachine;
import io.fencepost.harness.raft.Tenancy;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.Split;
import io.fencepost.raft.Entry;
import io.fencepost.raft.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One shard on the production Raft and its log. It has a node on each machine that it has met. */
final class RealLog implements GroupLog {
  /** The founding snapshot: a shard that has replayed nothing. */
  private static final Object NOTHING = "nothing";

  final Tenancy tenancy;

  private final RealLogs logs;
  private final Site site;
  private final Group group;
  private final World world;
  private final Consumer<LogEntry> onCommit;

  /** As they were proposed, and as they count: without a split that a move has overtaken. */
  private final List<LogEntry> proposed;

  private final List<LogEntry> committed;
  private final BiMap<Machine, Node> nodes = HashBiMap.create();
  private boolean overridden;

  RealLog(RealLogs logs, Group group, List<LogEntry> inherited, Consumer<LogEntry> onCommit) {
    this.logs = logs;
    this.group = group;
    this.onCommit = onCommit;
    tenancy = logs.tenancy;
    site = tenancy.site;
    world = group.world;
    proposed = new ArrayList<>(inherited);
    committed = new ArrayList<>(inherited);
  }

  @Override
  public void start(Group started) {
    List<Machine> founders = group.id == 0 ? site.machines : tenancy.membersOf(group.id);
    Streams.forEachPair(founders.stream(), group.nodes.stream(), nodes::put);
    if (group.id == 0) {
      tenancy.found(NOTHING);
    }
    followMembers();
  }

  @Override
  public void replay(int index, Shard shard) {
    LogEntry entry = proposed.get(index);
    if (entry.equals(committed.get(index))) {
      shard.replay(entry);
    } else {
      shard.replayWithoutSplit(entry);
    }
  }

  @Override
  public long historyOf(Node node) {
    Host host = hostOf(node);
    return host == null || host.history.isAbandoned() ? 0 : logs.overrides();
  }

  @Override
  public List<LogEntry> entries() {
    return committed;
  }

  @Override
  public @Nullable Node leader() {
    return nodes.values().stream().filter(this::hasMajority).findAny().orElse(null);
  }

  @Override
  public boolean hasMajority(Node node) {
    Host host = hostOf(node);
    return host != null
        && !host.history.isAbandoned()
        && host.ledTerm() > 0
        && host.ledTerm() == host.history.latestLeadersTerm();
  }

  @Override
  public Log portOf(Node node) {
    return new Log() {
      @Override
      public void propose(long term, LogEntry entry) {
        group.truth.proposed(entry);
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
    for (Node node : nodes.values()) {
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
    return requireNonNull(nodes.inverse().get(node));
  }

  @Nullable Host hostOf(Node node) {
    return nodes.containsValue(node) ? machineOf(node).host(group.id) : null;
  }

  StateMachine open(Host host) {
    return new Replica(host, nodeOn(host.machine));
  }

  void split(Host leader) {
    Node node = nodeOn(leader.machine);
    if (node.isServing()) {
      Growth.split(
          world,
          node,
          leader.replica.status().latest().members().voters().stream()
              .map(voter -> Member.newBuilder().setName(voter.name()).build())
              .toList());
    }
  }

  /** A split in the tail founds no child here, as it would on a real node. */
  Node.Snapshot salvage(List<Entry> tail) {
    for (Entry entry : tail) {
      if (!entry.command().isEmpty()) {
        world.saw(Sighting.REAL_TAIL_SALVAGED);
        commit(parse(entry), voters -> false);
      }
    }
    overridden = true;
    Node copy = new Node("the override", group, 1);
    copy.replayUpTo(size());
    return copy.takeSnapshot();
  }

  private void commit(LogEntry entry, Predicate<Set<NodeId>> splits) {
    Split split = entry.getBeginReign().getSplit();
    boolean overtaken =
        group.truth.isDividedBy(split)
            && !splits.test(
                split.getVotersList().stream()
                    .map(it -> new NodeId(it.getName()))
                    .collect(toSet()));
    if (overtaken) {
      world.saw(Sighting.REAL_SPLIT_OVERTAKEN);
    } else if (overridden && entry.getIntentsCount() > 0) {
      world.saw(Sighting.REAL_UPDATE_AFTER_OVERRIDE);
    }
    LogEntry counted =
        overtaken
            ? entry.toBuilder()
                .setBeginReign(entry.getBeginReign().toBuilder().clearSplit())
                .build()
            : entry;
    proposed.add(entry);
    committed.add(counted);
    world.tell(() -> "log " + committed.size() + ": " + Values.describe(counted));
    onCommit.accept(counted);
  }

  private Node nodeOn(Machine machine) {
    return nodes.computeIfAbsent(machine, first -> group.addNode(1));
  }

  /** Clients know the members, and any other node that believes that it leads. */
  private void followMembers() {
    List<Node> members = tenancy.membersOf(group.id).stream().map(this::nodeOn).toList();
    group.nodes.clear();
    nodes.values().stream()
        .filter(node -> members.contains(node) || node.isServing())
        .forEach(group.nodes::add);
    world.after(100 * World.MILLISECOND, this::followMembers);
  }

  private static LogEntry parse(Entry entry) {
    try {
      return LogEntry.parseFrom(entry.command());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(entry + " is not what was proposed", e);
    }
  }

  /** One life of a node's shard. */
  private final class Replica implements StateMachine {
    private final Host host;
    private final Node node;

    Replica(Host host, Node node) {
      this.host = host;
      this.node = node;
      world.tell(() -> node + " runs on " + host);
      node.boot(true);
    }

    @Override
    public Object image() {
      return node.takeSnapshot();
    }

    @Override
    public Object imageOfChild(int shard) {
      return requireNonNull(group.cluster.groups.get(shard).founding());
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
      boolean isNews = node.replayed() == size();
      if (host.history.isAbandoned()
          && (isNews || !proposed.get(node.replayed()).equals(parse(entry)))) {
        throw new Tenancy.EntriesGivenUp();
      } else if (isNews) {
        commit(parse(entry), host.history::splits);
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
    public void paused(long micros) {
      node.freeze(micros);
    }

    @Override
    public void removed() {
      world.saw(Sighting.REPLICA_MOVED);
      node.crash();
      node.boot(true);
    }

    @Override
    public void closed() {
      node.crash();
    }
  }
}
