package io.fencepost.harness.crew;

import static io.fencepost.harness.check.HistoryClock.nowMicros;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.net.HostAndPort;
import com.sun.management.OperatingSystemMXBean;
import io.fencepost.harness.check.AuditTable;
import io.fencepost.harness.check.DepartmentSchema;
import io.fencepost.harness.check.Evidence;
import io.fencepost.harness.check.History;
import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.check.StoreContents;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.fault.FaultInjector;
import io.fencepost.harness.fault.InjectedFault;
import io.fencepost.harness.fault.Machine.Halt;
import io.fencepost.harness.traffic.Tally;
import io.fencepost.harness.traffic.Traffic;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Share;
import io.fencepost.harness.workload.Workload;
import io.fencepost.harness.workload.Workload.Writing;
import io.fencepost.testbed.DatabaseServer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** This machine's part in a benchmark: the processes that it starts, their faults, its traffic. */
public final class OwnMachine implements LoadMachine, AutoCloseable {
  /**
   * What the operator said about this machine.
   *
   * @param host how the nodes reach it; by default, the address from which it reaches them
   * @param port the first of its ports, or 0 for free ones
   */
  public record Setup(Offer offer, @Nullable String host, int port) {}

  private static final int LEAST_SERVER_MEGABYTES = 64;
  private static final int ENTITIES_IN_A_MEGABYTE = 500;

  private final Path folder;
  private final Optional<Path> storeFolder;
  private final Setup setup;
  private final History preloaded = History.inMemory();
  private final List<History> histories = new CopyOnWriteArrayList<>(List.of(preloaded));
  private volatile @Nullable FaultInjector injector;
  private volatile @Nullable LocalCluster cluster;
  private volatile @Nullable Traffic traffic;
  private volatile @Nullable Exchange exchange;
  private volatile @Nullable Evidence evidence;

  /**
   * @param storeFolder for the stand-ins that no fault names
   */
  public OwnMachine(Path folder, Optional<Path> storeFolder, Setup setup) {
    this.storeFolder = storeFolder;
    this.folder = folder;
    this.setup = setup;
  }

  @Override
  public Offer offer() {
    return setup.offer();
  }

  @Override
  public FarClock clock() {
    return new FarClock();
  }

  /** The faults are done in the first round. */
  public LocalCluster start(ClusterSpec.Builder spec, Workload workload) {
    FaultInjector rigging = new FaultInjector(folder, workload.faults(), workload.roundTrips());
    injector = rigging;
    spec.basePort(setup.port()).history(ClusterSpec.History.BRIEF);
    spec.sharedStores(
        new ClusterSpec.SharedStores(
            name -> workload.faults().stream().noneMatch(fault -> name.equals(fault.database())),
            storeFolder));
    workload.realDatabases().forEach(spec::realServer);
    List<String> readyMade = new ArrayList<>();
    List<String> hosted = spec.build().databases();
    for (Workload.Database database : workload.databases()) {
      if (!hosted.contains(database.name())) {
        continue;
      }
      Writing writing = database.writing();
      if (writing.isDepartment()) {
        int number = workload.databases().indexOf(database);
        spec.ownTables(
            database.name(),
            new ClusterSpec.OwnTables(
                url -> DepartmentSchema.install(url, number, writing),
                DepartmentSchema.saveOptions(workload, number, folder)));
      } else if (writing != Writing.PARTS) {
        spec.ownTables(
            database.name(),
            new ClusterSpec.OwnTables(
                url -> AuditTable.installOwn(url, writing), AuditTable.optionsFor(writing)));
      } else if (database.kind() != null) {
        readyMade.add(database.name());
        spec.ownTables(database.name(), ClusterSpec.OwnTables.none(AuditTable.optionsFor(writing)));
      }
    }
    spec.serverMemoryMegabytes(serverMemoryMegabytes(workload));
    Function<String, Map<String, String>> given = spec.build().environment();
    spec.environment(
        name ->
            ImmutableMap.<String, String>builder()
                .putAll(given.apply(name))
                .putAll(rigging.environment(name))
                .buildOrThrow());
    LocalCluster started = LocalCluster.start(folder, spec.build());
    cluster = started;
    for (ClusterProcess database : started.databases()) {
      if (readyMade.contains(database.name())) {
        AuditTable.install(started.addressOf(database.name()));
      }
    }
    return started;
  }

  @Override
  public Map<String, String> host(List<String> databases, Workload workload, String node)
      throws IOException {
    String host = hostFacing(node);
    ClusterSpec.Builder spec =
        ClusterSpec.builder().storesAlone(listenHost(node)).databases(databases);
    Map<String, String> addresses = new HashMap<>();
    for (ClusterProcess store : start(spec, workload).databases()) {
      int port = HostAndPort.fromString(store.address()).getPort();
      String address = HostAndPort.fromParts(host, port).toString();
      DatabaseServer.Kind kind = workload.realDatabases().get(store.name());
      addresses.put(store.name(), kind == null ? address : kind.url(address));
    }
    return addresses;
  }

  @Override
  public void connect(Workload workload, String endpoints, Share share) {
    Traffic connecting = new Traffic(workload, endpoints, share, preloaded);
    traffic = connecting;
    connecting.awaitConnected();
  }

  /** Of the processes that this machine started. */
  public List<Halt> halts() {
    return injector == null || cluster == null ? List.of() : injector.halts(cluster);
  }

  public long freeDiskBytes() {
    return folder.toFile().getUsableSpace();
  }

  public Tally tally() {
    return requireNonNull(traffic).tally();
  }

  @Override
  public void preload() throws InterruptedException {
    requireNonNull(traffic).preload();
  }

  @Override
  public Played play(Round round) throws InterruptedException {
    History history = History.inMemory();
    histories.add(history);
    Traffic sender = traffic;
    if (sender != null) {
      sender.start(round.workload(), round.firstStream(), history, round.zeroMicros());
    }
    if (injector != null && cluster != null && !round.workload().faults().isEmpty()) {
      Draws draws = new Draws(round.workload());
      injector.start(
          cluster,
          () -> draws.busiestKey((nowMicros() - round.zeroMicros()) / 1e6),
          HistoryClock.toNanoTime(round.zeroMicros()));
    }
    HistoryClock.sleepUntil(round.zeroMicros());
    Effort effort = Effort.until(round.endMicros());
    List<InjectedFault> faults = injector == null ? List.of() : injector.finish();
    if (sender != null) {
      sender.awaitLastArrival();
      sender.awaitOutcomes();
    }
    return new Played(faults, effort);
  }

  @Override
  public String layOut(Summons summons) throws IOException {
    Exchange open =
        exchange != null ? exchange : new Exchange(listenHost(summons.node()), setup.port() + 1);
    exchange = open;
    open.layOut(collect(summons), summons.toNear());
    return HostAndPort.fromParts(hostFacing(summons.node()), open.port()).toString();
  }

  @Override
  public void fetch(Workload workload, List<String> machines, Share entities) {
    Draws draws = new Draws(workload);
    evidence = Exchange.fetch(machines, entities, () -> Evidence.about(entities, draws, folder));
  }

  @Override
  public <A> A ask(Question<A> question) {
    return question.answer(requireNonNull(evidence));
  }

  /** A machine that is alone has all the evidence, and need not copy it. */
  void keep(Summons summons) {
    evidence = collect(summons);
  }

  @Override
  public void close() {
    if (exchange != null) {
      exchange.close();
    }
    if (traffic != null) {
      traffic.close();
    }
    if (cluster != null) {
      cluster.close();
    }
    if (injector != null) {
      injector.close();
    }
  }

  int port() {
    return setup.port();
  }

  /** Nothing here asks who is calling, so a run on one machine stays off the network. */
  static String listenHost(String node) {
    return node.startsWith("127.") || node.startsWith("localhost:") ? "127.0.0.1" : "0.0.0.0";
  }

  /** Enough for a row of every entity, while all real servers together take an eighth at most. */
  private static int serverMemoryMegabytes(Workload workload) {
    long machineMegabytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long share = machineMegabytes / 8 / Math.max(1, workload.realDatabases().size());
    return (int)
        Math.max(
            LEAST_SERVER_MEGABYTES, Math.min(share, workload.entities() / ENTITIES_IN_A_MEGABYTE));
  }

  private Evidence collect(Summons summons) {
    return new Evidence(
        summons.isWhole() ? History.merge(histories) : histories.get(histories.size() - 1),
        StoreContents.spilling(new Draws(summons.workload()), folder)
            .readAll(summons.stores(), summons.isWhole()));
  }

  private String hostFacing(String node) throws IOException {
    if (setup.host() != null) {
      return setup.host();
    }
    HostAndPort address = HostAndPort.fromString(node);
    try (DatagramSocket route = new DatagramSocket()) {
      route.connect(new InetSocketAddress(address.getHost(), address.getPort()));
      return route.getLocalAddress().getHostAddress();
    }
  }
}
