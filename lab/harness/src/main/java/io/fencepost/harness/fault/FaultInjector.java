package io.fencepost.harness.fault;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.FollowingBackup;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Roster;
import io.fencepost.harness.fault.Fault.Kind;
import io.fencepost.harness.fault.Machine.Tampering;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Does a workload's faults to a local cluster, each at its time. Adding nodes is left to the
 * caller, but those nodes can be hit like any other, once they have joined.
 *
 * <pre>{@code
 * try (FaultInjector injector = new FaultInjector(folder, faults, roundTrips)) {
 *   LocalCluster cluster = ...; // Started with injector::environment as its environment hook.
 *   injector.start(cluster, () -> busiestEntity, endOfWarmUpNanos); // As the warm-up begins.
 *   ...
 *   List<InjectedFault> happened = injector.finish(); // As the timed traffic ends.
 *   ... // Drain and check here: the cluster's connections may run through the injector.
 * }
 * }</pre>
 */
public final class FaultInjector implements AutoCloseable {
  private static final Set<Kind> KILLING =
      Set.of(Kind.KILL, Kind.POWER_LOSS, Kind.WIPE, Kind.ROLLBACK);
  private static final double JOIN_POLL_SECONDS = 0.25;

  private final List<Fault> faults;
  private final List<Fault> additions;
  private final RoundTrips roundTrips;
  private final Set<Fault> onAddedNodes = ConcurrentHashMap.newKeySet();
  private final RiggedCluster rigged;
  private final Map<Integer, InjectedFault> happened = new ConcurrentSkipListMap<>();
  private @Nullable Timeline timeline;
  private @Nullable OnCall onCall;

  /** Keeps its own files under {@code folder}, which is the cluster's folder. */
  public FaultInjector(Path folder, List<Fault> faults, RoundTrips roundTrips) {
    this.roundTrips = roundTrips;
    this.faults = faults.stream().filter(fault -> !fault.addsNode()).toList();
    this.additions = faults.stream().filter(Fault::addsNode).toList();
    this.rigged = new RiggedCluster(folder, this::riggingOf, name -> 100, roundTrips);
  }

  /** What to add to the environment of the named node or store. Empty if no fault needs it. */
  public Map<String, String> environment(String process) {
    return faults.isEmpty() && roundTrips.equals(RoundTrips.NONE)
        ? Map.of()
        : rigged.environment(process);
  }

  /**
   * Returns at once. The faults' times count from {@code zeroNanos}, a {@link System#nanoTime} that
   * may lie in the future.
   */
  public void start(LocalCluster cluster, Supplier<String> busiestEntity, long zeroNanos) {
    rigged.attach(cluster);
    for (Fault fault : faults) {
      if (hitsAddedNode(fault)) {
        onAddedNodes.add(fault);
      } else {
        candidates(fault).forEach(cluster::process);
      }
    }
    if (faults.stream().anyMatch(it -> it.kind() == Kind.WIPE || it.kind() == Kind.ROLLBACK)) {
      onCall = new OnCall(cluster.operator(), lost -> {}, failure -> {});
    }
    Timeline started = new Timeline(zeroNanos);
    timeline = started;
    for (int i = 0; i < faults.size(); i++) {
      int index = i;
      started.run("fault-" + index, () -> play(index, started, busiestEntity));
    }
  }

  /** Undoes whatever is still in force, and tells what happened, in the order of the faults. */
  public List<InjectedFault> finish() {
    if (timeline != null) {
      timeline.finish();
    }
    return List.copyOf(happened.values());
  }

  /** The nodes and stores that have ended although no fault stopped them. */
  public List<Machine.Halt> halts(LocalCluster cluster) {
    rigged.attach(cluster);
    return Stream.concat(cluster.nodes().stream(), cluster.databases().stream())
        .flatMap(process -> rigged.machine(process.name()).firstHalt().stream())
        .toList();
  }

  private boolean hitsAddedNode(Fault fault) {
    long added = additions.stream().filter(it -> it.atSeconds() < fault.atSeconds()).count();
    return Roster.POSSIBLE_NAMES.stream()
        .skip(rigged.cluster().nodes().size())
        .limit(added)
        .anyMatch(name -> name.equals(namedBy(fault)));
  }

  /** A fault that came first would keep the node from joining, and so end the run. */
  private boolean namesNodeYetToJoin(Fault fault) {
    String named = namedBy(fault);
    return onAddedNodes.contains(fault)
        && rigged.cluster().charter().getMembersList().stream()
            .noneMatch(member -> member.getName().equals(named));
  }

  private Set<Rigging> riggingOf(ClusterProcess process) {
    Set<Rigging> rigging = EnumSet.noneOf(Rigging.class);
    if (process.isNode() && !roundTrips.equals(RoundTrips.NONE)) {
      rigging.add(roundTrips.clientsMillis() > 0 ? Rigging.DELAYS : Rigging.PARTITIONS);
    }
    for (Fault fault : faults) {
      String named = namedBy(fault);
      boolean mayBeHit = named == null ? process.isNode() : named.equals(process.name());
      if (fault.kind() == Kind.ISOLATE && process.isNode()) {
        rigging.add(Rigging.PARTITIONS);
      } else if (fault.kind() == Kind.SLOW && mayBeHit) {
        rigging.add(Rigging.DELAYS);
      } else if (fault.kind() == Kind.POWER_LOSS && mayBeHit) {
        rigging.add(Rigging.DISK);
      }
    }
    return rigging;
  }

  /** Returns whether the fault's time came. */
  private boolean play(int index, Timeline clock, Supplier<String> busiestEntity)
      throws IOException, InterruptedException {
    Fault fault = faults.get(index);
    if (fault.kind() == Kind.BACKUP) {
      return backUp(index, clock);
    }
    Path copies = rigged.scratch(".copies-" + index);
    Map<String, Tampering> rollbacks = new HashMap<>();
    if (fault.kind() == Kind.ROLLBACK && clock.reach(fault.atSeconds() - fault.ageSeconds())) {
      // Who will lead by then is not known yet.
      for (ClusterProcess node : rigged.cluster().nodes()) {
        if (candidates(fault).contains(node.name()) && Files.exists(node.data())) {
          rollbacks.put(
              node.name(), rigged.machine(node.name()).copyData(copies.resolve(node.name())));
        }
      }
    }
    if (!clock.reach(fault.atSeconds())) {
      return false;
    }
    double dueSeconds = fault.atSeconds();
    while (namesNodeYetToJoin(fault)) {
      dueSeconds = clock.seconds() + JOIN_POLL_SECONDS;
      if (!clock.reach(dueSeconds)) {
        return false;
      }
    }
    List<String> victims = resolve(fault, busiestEntity);
    long beganNanos = System.nanoTime();
    List<Undo> undos = new ArrayList<>();
    undos.add(KILLING.contains(fault.kind()) ? rigged.killTogether(victims) : Undo.NOTHING);
    for (String victim : victims) {
      undos.add(strike(fault, rigged.machine(victim), rollbacks));
    }
    long inForceNanos = System.nanoTime();
    Folders.delete(copies);
    clock.reach(dueSeconds + Objects.requireNonNullElse(fault.forSeconds(), 1e9));
    happened.put(
        index, new InjectedFault(fault, victims, beganNanos, inForceNanos, System.nanoTime()));
    Undo.all(undos).run();
    return true;
  }

  private boolean backUp(int index, Timeline clock) throws IOException, InterruptedException {
    Fault fault = faults.get(index);
    if (!clock.reach(fault.atSeconds())) {
      return false;
    }
    long beganNanos = System.nanoTime();
    try (FollowingBackup backup = new FollowingBackup(rigged.cluster())) {
      clock.reach(fault.atSeconds() + Objects.requireNonNullElse(fault.forSeconds(), 1e9));
      backup.stop();
      checkState(!backup.backups().isEmpty(), "no backup was finished in its time");
    }
    happened.put(
        index, new InjectedFault(fault, List.of(), beganNanos, beganNanos, System.nanoTime()));
    return true;
  }

  private Undo strike(Fault fault, Machine victim, Map<String, Tampering> rollbacks)
      throws IOException {
    return switch (fault.kind()) {
      case KILL -> victim.kill();
      case RESTART -> victim.stop();
      case POWER_LOSS -> victim.losePower(0, new Random(0));
      case PAUSE -> victim.pause();
      case ISOLATE -> rigged.isolate(victim.name(), fault.oneWay());
      case SLOW -> rigged.network().slow(victim.name(), fault.delayMillis());
      case STEAL -> Thief.rob(victim, fault.delayMillis());
      case WIPE -> victim.wipe();
      // A node that was added after the copies were taken had no data then.
      case ROLLBACK -> victim.tamper(rollbacks.getOrDefault(victim.name(), Folders::delete));
      case ADD_NODE, BACKUP ->
          throw new IllegalArgumentException(fault.kind().label() + " has no victim");
    };
  }

  private List<String> resolve(Fault fault, Supplier<String> busiestEntity) {
    return switch (fault.target()) {
      case "leader" -> List.of(rigged.cluster().leaderOf(busiestEntity.get()));
      case "follower" -> List.of(followerOf(busiestEntity.get()));
      default -> candidates(fault);
    };
  }

  /** One that runs, if there is one. */
  private String followerOf(String entity) {
    LocalCluster cluster = rigged.cluster();
    List<String> followers = new ArrayList<>(cluster.replicasOf(entity));
    followers.remove(cluster.leaderOf(entity));
    if (followers.isEmpty()) {
      throw new IllegalArgumentException("a fault names a follower, but the shard has none");
    }
    return followers.stream().filter(cluster::isAlive).findFirst().orElse(followers.get(0));
  }

  private List<String> candidates(Fault fault) {
    String named = namedBy(fault);
    return named != null
        ? List.of(named)
        : rigged.cluster().nodes().stream().map(ClusterProcess::name).toList();
  }

  private static @Nullable String namedBy(Fault fault) {
    return fault.target().startsWith(Fault.NODE_PREFIX)
        ? fault.target().replace(':', '-')
        : fault.database();
  }

  @Override
  public void close() {
    if (timeline != null) {
      timeline.end();
    }
    if (onCall != null) {
      onCall.close();
    }
    try {
      rigged.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
