package io.fencepost.harness.fault;

import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Roster;
import io.fencepost.harness.fault.ControlFile.Dial;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A local cluster that can be broken. Start the cluster with {@link #environment} as its
 * environment hook, then {@link #attach} it. A process without rigging runs as it would anywhere.
 */
public final class RiggedCluster implements AutoCloseable {
  private final Path clusterFolder;
  private final Function<ClusterProcess, Set<Rigging>> rigging;
  private final ToIntFunction<String> clockSpeedPercent;
  private final RoundTrips roundTrips;
  private final Map<String, Machine> machines = new ConcurrentHashMap<>();
  private final Map<String, Map<String, String>> environments = new ConcurrentHashMap<>();
  private final Map<String, ControlFile> relayedNodes = new HashMap<>();
  private @Nullable Network network;
  private volatile @Nullable LocalCluster cluster;

  /**
   * @param clockSpeedPercent how fast the monotonic clock of a rigged process runs
   */
  public RiggedCluster(
      Path clusterFolder,
      Function<ClusterProcess, Set<Rigging>> rigging,
      ToIntFunction<String> clockSpeedPercent) {
    this(clusterFolder, rigging, clockSpeedPercent, RoundTrips.NONE);
  }

  /** The round trips hold only for nodes whose rigging has the relays for them. */
  RiggedCluster(
      Path clusterFolder,
      Function<ClusterProcess, Set<Rigging>> rigging,
      ToIntFunction<String> clockSpeedPercent,
      RoundTrips roundTrips) {
    this.roundTrips = roundTrips;
    this.clusterFolder = clusterFolder.toAbsolutePath();
    this.rigging = rigging;
    this.clockSpeedPercent = clockSpeedPercent;
  }

  /** To be called just before each start of the process. */
  public Map<String, String> environment(String name) {
    machine(name).openFronts();
    return environments.getOrDefault(name, Map.of());
  }

  public void attach(LocalCluster started) {
    cluster = started;
  }

  public LocalCluster cluster() {
    return Objects.requireNonNull(cluster, "attach the cluster first");
  }

  public Machine machine(String name) {
    return machines.computeIfAbsent(name, this::rig);
  }

  public synchronized Network network() {
    if (network == null) {
      try {
        network = new Network();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return network;
  }

  /** Kills them all at the same moment, so that none has time to notice the others' end. */
  public Undo killTogether(List<String> names) {
    List<Undo> releases = names.stream().map(name -> machine(name).holdDown()).toList();
    cluster().kill(names.stream().map(cluster()::process).toList());
    names.forEach(name -> machine(name).closeFronts());
    return Undo.all(releases);
  }

  /** Cuts a node off from the others, those yet to be added too. One way, it still hears them. */
  public Undo isolate(String node, boolean oneWay) {
    List<Undo> cuts = new ArrayList<>();
    for (String other : Roster.POSSIBLE_NAMES) {
      if (!other.equals(node)) {
        cuts.add(network().cut(node, other));
        cuts.add(oneWay ? Undo.NOTHING : network().cut(other, node));
      }
    }
    return Undo.all(cuts);
  }

  /** A place for the faults' own files, on the file system of the data. */
  public Path scratch(String name) {
    return clusterFolder.resolve(".faults").resolve(name);
  }

  private Machine rig(String name) {
    LocalCluster layout = LocalCluster.open(clusterFolder);
    ClusterProcess process = layout.process(name);
    Set<Rigging> wanted = rigging.apply(process);
    try {
      Path undo = Files.createDirectories(scratch(name).resolve("undo"));
      ControlFile control = new ControlFile(scratch(name).resolve("control"));
      control.set(Dial.CLOCK_SPEED_PERCENT, clockSpeedPercent.applyAsInt(name));
      VolatileDisk disk = new VolatileDisk(process.data(), undo, layout.isRealServer(name));
      if (wanted.contains(Rigging.DISK)) {
        disk.settle();
        control.watchDisk(process.data(), undo);
      }
      List<Front> fronts = rigNetwork(layout, process, wanted, control);
      if (!wanted.isEmpty()) {
        environments.put(name, Shim.environment(scratch(".shim"), control));
      }
      return new Machine(process, this::cluster, control, disk, fronts);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized List<Front> rigNetwork(
      LocalCluster layout, ClusterProcess process, Set<Rigging> wanted, ControlFile control) {
    boolean delays = wanted.contains(Rigging.DELAYS);
    if (process.isNode()) {
      // It may have been added since they were rigged.
      relayedNodes.forEach((caller, itsControl) -> relay(caller, itsControl, process));
    }
    if (process.isNode() && (delays || wanted.contains(Rigging.PARTITIONS))) {
      relayedNodes.put(process.name(), control);
      List<ClusterProcess> callees = new ArrayList<>(layout.nodes());
      callees.removeIf(node -> node.name().equals(process.name()));
      callees.addAll(delays || roundTrips.databasesMillis() > 0 ? layout.databases() : List.of());
      callees.forEach(callee -> relay(process.name(), control, callee));
    }
    control.set(Dial.LISTEN_ASIDE, delays ? 1 : 0);
    return delays
        ? network().frontsFor(process, RoundTrips.oneWayNanos(roundTrips.clientsMillis()))
        : List.of();
  }

  private void relay(String caller, ControlFile control, ClusterProcess callee) {
    double millis = roundTrips.databasesMillis();
    if (callee.isNode()) {
      millis = zoneOf(caller) == zoneOf(callee.name()) ? 0 : roundTrips.nodesMillis();
    }
    network().relay(caller, control, callee, RoundTrips.oneWayNanos(millis));
  }

  private static int zoneOf(String node) {
    return Roster.POSSIBLE_NAMES.indexOf(node) % RoundTrips.ZONES;
  }

  /** Ends the relays, so close it only when the cluster has nothing more to do. */
  @Override
  public synchronized void close() throws IOException {
    machines.values().forEach(Machine::closeFronts);
    if (network != null) {
      network.close();
    }
  }
}
