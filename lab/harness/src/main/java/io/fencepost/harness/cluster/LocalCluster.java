package io.fencepost.harness.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.tls.Role;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.testbed.DatabaseServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A real cluster on this machine: every node and stand-in store has its own sockets and files, and
 * a process of its own unless the spec says otherwise. Any thread may call any method.
 *
 * <p>{@code cluster.json} is the only record of which processes there are, so that several commands
 * can work on one cluster at once.
 *
 * <p>To start or open a cluster sets the TLS of this whole process, so a secure one cannot share a
 * process with another.
 */
public final class LocalCluster implements AutoCloseable {
  /** In a process's environment, it names the only cores that the process may use. */
  public static final String CORES_VARIABLE = "FENCEPOST_LAB_CORES";

  // Generous, because dozens of JVMs may be starting on two cores.
  private static final Duration START_LIMIT = Duration.ofMinutes(3);
  private static final Duration EXIT_LIMIT = Duration.ofSeconds(20);
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(60);
  private static final Duration HAND_BACK_LIMIT = Duration.ofSeconds(30);

  private final ClusterFolder folder;
  private final Function<String, Map<String, String>> environment;
  private final boolean detached;
  private final @Nullable PortBlock ports;
  private final Map<String, Process> children = new ConcurrentHashMap<>();
  private final RealServers servers = new RealServers();
  private final Set<String> paused = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  private LocalCluster(
      ClusterFolder folder,
      Function<String, Map<String, String>> environment,
      boolean detached,
      @Nullable PortBlock ports) {
    this.folder = folder;
    this.environment = environment;
    this.detached = detached;
    this.ports = ports;
  }

  /** Founds a new cluster, and returns once it serves. On failure, nothing is left running. */
  public static LocalCluster start(Path directory, ClusterSpec spec) {
    ClusterFolder folder = new ClusterFolder(directory);
    if (folder.holdsCluster()) {
      throw new ClusterException(directory + " already holds a cluster; choose another folder");
    }
    PortBlock ports = PortBlock.claim(spec.basePort());
    try {
      new ClusterSetup(folder, spec, ports).write();
      LocalCluster cluster = new LocalCluster(folder, spec.environment(), spec.detached(), ports);
      cluster.servers.install(spec, folder.read());
      cluster.up(
          () ->
              spec.ownTables()
                  .forEach((name, own) -> own.create().accept(cluster.addressOf(name))));
      return cluster;
    } catch (RuntimeException e) {
      ports.close();
      throw e;
    }
  }

  public static boolean existsIn(Path directory) {
    return new ClusterFolder(directory).holdsCluster();
  }

  /** A cluster that was started earlier, running or not. What this starts outlives this JVM. */
  public static LocalCluster open(Path directory) {
    return open(directory, name -> Map.of());
  }

  /** The same, with further variables for the processes that it starts. */
  public static LocalCluster open(
      Path directory, Function<String, Map<String, String>> environment) {
    if (!existsIn(directory)) {
      throw new ClusterException(
          "there is no cluster in " + directory + "; start one with 'fencepost cluster up'");
    }
    ClusterFolder folder = new ClusterFolder(directory);
    OwnFolder.require(folder);
    folder.actAsOperator();
    return new LocalCluster(folder, environment, true, null);
  }

  /**
   * For a shutdown hook that is about to delete clusters' folders: kills what would otherwise die a
   * moment later with this JVM, and lets nothing more start.
   */
  public static void killAllBeforeExit() {
    Processes.killOwned();
    RealServers.killAllBeforeExit();
  }

  /** Where a password for that database must be kept for the nodes to read it. */
  public Path passwordFile(String database) {
    return folder.password(database);
  }

  /** The folder with that role's certificate, if the cluster is secure. */
  public Optional<Path> tlsOf(Role role) {
    return Optional.of(folder.tls(role)).filter(it -> folder.isSecure());
  }

  public Path directory() {
    return folder.root();
  }

  /** The nodes' addresses, as a client takes them: {@code host:port,host:port}. */
  public String endpoints() {
    return nodes().stream().map(ClusterProcess::address).collect(Collectors.joining(","));
  }

  public List<ClusterProcess> nodes() {
    return select(ClusterProcess::isNode);
  }

  /** Those that are neither dead nor paused. */
  public List<ClusterProcess> runningNodes() {
    return select(process -> process.isNode() && isRunning(process));
  }

  public List<ClusterProcess> databases() {
    return select(process -> !process.isNode());
  }

  public List<GivenDatabase> givenDatabases() {
    return folder.readGivenDatabases();
  }

  /** Every other process is a JVM, and has its argument file. */
  public boolean isRealServer(String name) {
    return Files.notExists(folder.arguments(folder.hostOf(name).orElse(name)));
  }

  /** As the nodes have it: a stand-in store's {@code host:port}, or a real server's URL. */
  public String addressOf(String database) {
    return servers.named(database).map(DatabaseServer::url).orElse(process(database).address());
  }

  public ClusterProcess process(String name) {
    return ClusterFolder.find(folder.read(), name);
  }

  public int basePort() {
    return PortBlock.baseOf(nodes().get(0));
  }

  /** What a node says of its replicas, the placement group's too. Empty if it does not answer. */
  public Optional<List<ReplicaReport>> replicasOn(String node) {
    return Probes.replicasAt(process(node).address());
  }

  public Roster roster() {
    return new Roster(this, folder);
  }

  public Operator operator() {
    return new Operator(
        () -> nodes().stream().filter(this::isRunning).map(ClusterProcess::address).toList(),
        tlsOf(Role.NODE).map(Tls::read));
  }

  /**
   * Starts all that is not running, side by side, and returns once the cluster serves. On failure,
   * it kills what it started.
   */
  public void up() {
    up(() -> {});
  }

  private void up(Runnable beforeFounding) {
    List<ClusterProcess> missing = select(process -> !Processes.isAlive(process));
    try {
      missing.forEach(process -> launch(process.name()));
      if (Files.notExists(folder.arguments(ClusterSetup.INIT))) {
        roster().dropFormerMembers(START_LIMIT);
      }
      for (ClusterProcess process : select(process -> !paused.contains(process.name()))) {
        awaitUp(process, folder.read());
      }
      beforeFounding.run();
      boolean isNew = Files.exists(folder.arguments(ClusterSetup.INIT));
      foundIfNew();
      awaitReady();
      awaitCaughtUp();
      if (isNew) {
        awaitHandBacks();
      }
    } catch (RuntimeException e) {
      List<String> started = missing.stream().map(ClusterProcess::name).toList();
      kill(select(process -> started.contains(process.name())));
      throw e;
    }
  }

  /**
   * Starts a node or store on whatever its data folder now holds. Returns once it listens, which
   * for a node may be long before it serves.
   */
  public void start(String name) {
    // It may have been signalled a moment ago.
    awaitExit(List.of(process(name)));
    ClusterProcess process = launch(name);
    awaitUp(process, List.of(process));
  }

  /** Like {@link #start(String)}, but returns as soon as the process exists. */
  public ClusterProcess launch(String name) {
    return folder.update(
        name,
        process -> {
          if (closed) {
            throw new ClusterException("cannot start " + name + ": the cluster is closed");
          }
          if (Processes.isAlive(process)) {
            throw new ClusterException(name + " is already running, as pid " + process.pid());
          }
          Optional<ClusterProcess> host = folder.hostOf(name).map(this::process);
          if (host.isPresent()) {
            return process.startedAs(host.get().pid(), host.get().startTicks());
          }
          Probes.requireFreePorts(process);
          Map<String, String> variables = environment.apply(name);
          long pid =
              servers
                  .named(name)
                  .map(server -> server.launch(variables).pid())
                  .orElseGet(() -> startChild(name, variables, detached).pid());
          paused.remove(name);
          return process.startedAs(pid, Processes.startTicks(pid).orElse(0));
        });
  }

  /** SIGKILL. Returns once the process is gone. */
  public void kill(String name) {
    kill(List.of(process(name)));
  }

  /** SIGKILL for all of these at the same moment. Returns once they are gone. */
  public void kill(List<ClusterProcess> processes) {
    Processes.signal(servers.othersAmong(processes), "KILL");
    servers.kill(processes);
    if (!awaitExit(processes)) {
      throw new ClusterException("a process outlived SIGKILL; look for a disk that hangs");
    }
  }

  /** SIGTERM, and SIGKILL if that does not do. Returns once the process is gone. */
  public void stop(String name) {
    stop(List.of(process(name)));
  }

  /** SIGSTOP: the process freezes with its connections open. */
  public void pause(String name) {
    paused.add(name);
    servers
        .named(name)
        .ifPresentOrElse(
            DatabaseServer::freeze, () -> Processes.signal(List.of(process(name)), "STOP"));
  }

  public void resume(String name) {
    servers
        .named(name)
        .ifPresentOrElse(
            DatabaseServer::thaw, () -> Processes.signal(List.of(process(name)), "CONT"));
    paused.remove(name);
  }

  /** True also while it is paused. */
  public boolean isAlive(String name) {
    return Processes.isAlive(process(name));
  }

  /** Empty while the process runs, and if something else started it. */
  public OptionalInt exitCode(String name) {
    Process child = children.get(folder.hostOf(name).orElse(name));
    return child == null || isAlive(name)
        ? OptionalInt.empty()
        : OptionalInt.of(child.onExit().join().exitValue());
  }

  /** The last lines that a process printed, headed by its log's path, for an error message. */
  public String logTail(String name) {
    return folder.logTail(name);
  }

  /** Waits until every running store listens, and every running node can reach every shard. */
  public void awaitReady() {
    List<ClusterProcess> running = select(this::isRunning);
    for (ClusterProcess process : running) {
      await(process.name(), "become ready", running, () -> Probes.isReady(process));
    }
  }

  /** Waits until every running node has caught up, so that the cluster can spare any one again. */
  public void awaitCaughtUp() {
    for (ClusterProcess node : runningNodes()) {
      await(node.name(), "catch up", List.of(node), () -> Probes.hasCaughtUp(node));
    }
  }

  /**
   * Waits until each shard is led by its first replica. One that came late asks for the lead some
   * seconds afterwards, which voids the shard's grants. An unfit one never does, so this gives up.
   */
  public void awaitHandBacks() {
    Polling.until(
        HAND_BACK_LIMIT,
        () ->
            nodes().stream()
                .filter(this::isRunning)
                .allMatch(node -> Probes.leadsItsShards(node, charter())));
  }

  /** {@code /v1/status}, from the first node that answers. Empty if none does just now. */
  public Optional<JsonNode> tryStatus() {
    return askNodes(Probes::status).findFirst();
  }

  /** {@code /v1/status}, as soon as some node answers. */
  public JsonNode status() {
    return Polling.first(ANSWER_LIMIT, this::tryStatus).orElseThrow(LocalCluster::noAnswer);
  }

  /** The name of the node that leads this entity's shard, as soon as a running one does. */
  public String leaderOf(String entity) {
    int shard = shardOf(entity);
    return Polling.first(ANSWER_LIMIT, () -> tryStatus().flatMap(status -> leader(status, shard)))
        .orElseThrow(() -> new ClusterException("shard " + shard + " has no leader"));
  }

  public int shardOf(String entity) {
    return layoutOf(entity).getId();
  }

  /** The names of the nodes that hold this entity's shard. */
  public List<String> replicasOf(String entity) {
    return layoutOf(entity).getReplicasList();
  }

  /** The newest that any running node has. */
  public Charter charter() {
    return Polling.first(
            ANSWER_LIMIT,
            () -> askNodes(Probes::charter).max(Comparator.comparingLong(Charter::getVersion)))
        .orElseThrow(LocalCluster::noAnswer);
  }

  private ShardLayout layoutOf(String entity) {
    return KeyHash.shardOf(charter(), entity);
  }

  /** Stops every process in good order, and keeps the data. */
  public void down() {
    stop(nodes());
    stop(databases());
  }

  /** Kills every process, and keeps the data. */
  @Override
  public void close() {
    // Under the lock of a launch, so that none is under way.
    synchronized (ClusterFolder.class) {
      if (closed) {
        return;
      }
      closed = true;
    }
    kill(folder.read());
    servers.forget();
    if (ports != null) {
      ports.close();
    }
  }

  private Process startChild(String name, Map<String, String> variables, boolean outlivesUs) {
    Process child =
        Processes.startJava(folder.arguments(name), folder.log(name), variables, outlivesUs);
    children.put(name, child);
    return child;
  }

  /** Runs {@code fencepost} against this cluster, and returns its exit code. One at a time. */
  public int command(List<String> arguments) throws IOException, InterruptedException {
    List<String> all = new ArrayList<>(arguments);
    all.add("--endpoints=" + endpoints());
    ClusterSetup.writeCommand(folder, all);
    Process command = startChild(ClusterSetup.COMMAND, Map.of(), false);
    try {
      return command.waitFor();
    } finally {
      command.destroyForcibly();
    }
  }

  /** The last line that {@link #command} has printed. */
  public String lastWordsOfCommand() {
    return folder.logTail(ClusterSetup.COMMAND).lines().reduce("", (earlier, last) -> last).strip();
  }

  /** Founding is never repeated, because it would take wiped nodes for a new cluster. */
  private void foundIfNew() {
    Path arguments = folder.arguments(ClusterSetup.INIT);
    if (!Files.exists(arguments)) {
      return;
    }
    Process init = startChild(ClusterSetup.INIT, Map.of(), false);
    try {
      await(ClusterSetup.INIT, "finish", folder.read(), () -> !init.isAlive());
      if (init.exitValue() != 0) {
        throw new ClusterException("init failed." + folder.logTail(ClusterSetup.INIT));
      }
      Files.delete(arguments);
    } catch (IOException e) {
      throw new ClusterException("cannot delete " + arguments, e);
    } finally {
      init.destroyForcibly();
    }
  }

  private void awaitUp(ClusterProcess process, List<ClusterProcess> mustLive) {
    await(
        process.name(),
        "start",
        mustLive,
        () ->
            servers
                .named(process.name())
                .map(DatabaseServer::answers)
                .orElseGet(() -> Probes.isUp(process)));
  }

  private void await(
      String name, String goal, List<ClusterProcess> mustLive, BooleanSupplier reached) {
    boolean inTime =
        Polling.until(
            START_LIMIT,
            () -> {
              mustLive.forEach(this::requireAlive);
              return reached.getAsBoolean();
            });
    if (!inTime) {
      throw new ClusterException(
          "%s did not %s within %d s.%s"
              .formatted(name, goal, START_LIMIT.toSeconds(), folder.logTail(name)));
    }
  }

  private void requireAlive(ClusterProcess process) {
    if (!Processes.isAlive(process)) {
      throw new ClusterException(process.name() + " has exited." + folder.logTail(process.name()));
    }
  }

  private void stop(List<ClusterProcess> processes) {
    servers.kill(processes);
    Processes.signal(processes, "TERM");
    Processes.signal(processes, "CONT");
    if (!awaitExit(processes)) {
      kill(processes);
    }
  }

  private static boolean awaitExit(List<ClusterProcess> processes) {
    return Polling.until(EXIT_LIMIT, () -> processes.stream().noneMatch(Processes::isAlive));
  }

  private Optional<String> leader(JsonNode status, int shard) {
    return status
        .path("shards")
        .valueStream()
        .filter(entry -> entry.path("id").asInt() == shard)
        .map(entry -> entry.path("leader").asText(""))
        .filter(leader -> !leader.isEmpty() && isRunning(process(leader)))
        .findFirst();
  }

  private <T> Stream<T> askNodes(Function<ClusterProcess, Optional<T>> question) {
    return nodes().stream().filter(this::isRunning).flatMap(node -> question.apply(node).stream());
  }

  private boolean isRunning(ClusterProcess process) {
    return Processes.isAlive(process) && !paused.contains(process.name());
  }

  private List<ClusterProcess> select(Predicate<ClusterProcess> wanted) {
    return folder.read().stream().filter(wanted).toList();
  }

  private static ClusterException noAnswer() {
    return new ClusterException("no node answered within " + ANSWER_LIMIT.toSeconds() + " s");
  }
}
