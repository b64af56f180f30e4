package io.fencepost.harness.bench;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import io.fencepost.harness.Words;
import io.fencepost.harness.check.AuditTable;
import io.fencepost.harness.check.DepartmentSchema;
import io.fencepost.harness.cluster.Operator;
import io.fencepost.harness.crew.Crew;
import io.fencepost.harness.crew.FarClock;
import io.fencepost.harness.fault.Fault;
import io.fencepost.harness.workload.Workload;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.targets.store.DividedStore;
import io.fencepost.targets.store.StoreClient;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Nodes that the operator has started, on any machines.
 *
 * @param spares nodes on empty folders, which {@code add_node} joins in turn
 * @param isFounded whether they form a cluster already, and so bring their own stores
 * @param machines how many send the load and host the stores, this one included
 * @param faultsByHand whether the operator does the faults that the benchmark cannot
 * @param storeCounts how many stores each of some databases is to be, instead of one
 */
public record GivenNodes(
    List<String> addresses,
    List<String> spares,
    boolean isFounded,
    Admin admin,
    int machines,
    boolean faultsByHand,
    Map<String, Integer> storeCounts)
    implements Subject {

  /** What an operator's commands can do to these nodes. */
  public interface Admin {
    /**
     * Takes addresses and files of options by their databases. Throws unless the cluster is new.
     */
    void found(Map<String, String> databases, Map<String, Path> options);

    Charter charter();
  }

  @Override
  public Deployment deploy(
      Workload workload, Crew crew, Consumer<String> narrator, Consumer<String> warner)
      throws IOException {
    List<Fault> byHand = workload.faults().stream().filter(this::isOutOfReach).toList();
    if (!byHand.isEmpty() && !faultsByHand) {
      throw new IllegalArgumentException(
          "bench cannot do \"%s\" to %s from here. With --faults-by-hand it says when to"
              .formatted(byHand.get(0).kind().label(), byHand.get(0).target()));
    }
    long additions = workload.faults().stream().filter(Fault::addsNode).count();
    if (additions > spares.size()) {
      throw new IllegalArgumentException(
          "the workload adds %s. Name as many with --spare-nodes"
              .formatted(Words.count(additions, "node")));
    }
    if (isFounded && !workload.realDatabases().isEmpty()) {
      throw new IllegalArgumentException(
          "bench starts a database with a \"kind\" itself, so use --nodes in place of --endpoints");
    }
    checkStoreCounts(workload);
    if (machines > 1) {
      narrator.accept("Waiting for %d more machines to join".formatted(machines - 1));
      crew.gather(machines, addresses.get(0));
    }
    List<Crew.Store> stores =
        isFounded ? storesOf(admin.charter(), workload) : found(workload, crew, narrator);
    Charter charter = admin.charter();
    List<String> nodes = charter.getMembersList().stream().map(Member::getAddress).toList();
    DiskNeed need = DiskNeed.of(workload);
    Map<String, Double> roundTrips = new LinkedHashMap<>();
    for (String node : nodes) {
      roundTrips.put(node, MachineProbe.roundTripMillis(node));
      double share = Math.min(1, 3.0 / nodes.size());
      DiskNeed.warning(
              "The disk of " + node, share * need.replicaBytes(), NodeUsage.freeDiskBytes(node))
          .ifPresent(warner);
    }
    if (!isFounded && crew.own().offer().hostsStores()) {
      DiskNeed.warning("This disk", need.storeBytes() / machines, crew.own().freeDiskBytes())
          .ifPresent(warner);
    }
    return new Deployment(
        String.join(",", nodes),
        charter,
        stores,
        NodeUsage.scraper(Stream.concat(nodes.stream(), spares.stream().limit(additions)).toList()),
        byHand,
        roundTrips,
        new Growth(new Operator(() -> nodes), spares.iterator()::next));
  }

  /** Slowing a store takes relays, which only callers on its own machine can be made to use. */
  private boolean isOutOfReach(Fault fault) {
    return !fault.addsNode()
        && (isFounded || fault.database() == null || fault.kind() == Fault.Kind.SLOW);
  }

  private void checkStoreCounts(Workload workload) {
    storeCounts.forEach(
        (name, count) -> {
          if (count < 1 || !workload.databaseNames().contains(name)) {
            throw new IllegalArgumentException(
                "--stores takes a database of the workload and 1 or more, not %s=%d"
                    .formatted(name, count));
          }
          if (count > 1 && workload.realDatabases().containsKey(name)) {
            throw new IllegalArgumentException(
                "%s is a real database, so it must be one store".formatted(name));
          }
          if (count > 1 && workload.faults().stream().anyMatch(it -> name.equals(it.database()))) {
            throw new IllegalArgumentException(
                "a fault names the database %s, so it must be one store".formatted(name));
          }
        });
  }

  private List<Crew.Store> found(Workload workload, Crew crew, Consumer<String> narrator)
      throws IOException {
    narrator.accept("Starting " + Words.count(workload.databases().size(), "database"));
    List<Fault> inReach =
        workload.faults().stream().filter(it -> !isOutOfReach(it) && !it.addsNode()).toList();
    List<Crew.Store> stores =
        crew.hostStores(workload.withFaults(inReach), storeCounts, addresses.get(0));
    Map<String, String> databases = new LinkedHashMap<>();
    for (String name : workload.databaseNames()) {
      List<String> its =
          stores.stream()
              .filter(it -> it.database().equals(name))
              .map(Crew.Store::address)
              .toList();
      databases.put(name, DividedStore.addressOf(its));
    }
    narrator.accept("Founding the cluster");
    Path folder = Files.createTempDirectory("fencepost-options");
    try {
      admin.found(databases, saveOptions(workload, folder));
    } finally {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return stores;
  }

  private static Map<String, Path> saveOptions(Workload workload, Path folder) throws IOException {
    Map<String, Path> files = new LinkedHashMap<>();
    for (int number = 0; number < workload.databases().size(); number++) {
      Workload.Database database = workload.databases().get(number);
      if (database.writing() != Workload.Writing.PARTS) {
        URL options =
            database.writing().isDepartment()
                ? DepartmentSchema.saveOptions(workload, number, folder)
                : AuditTable.optionsFor(database.writing());
        files.put(
            database.name(),
            Files.write(folder.resolve(number + ".json"), Resources.toByteArray(options)));
      }
    }
    return files;
  }

  private static List<Crew.Store> storesOf(Charter charter, Workload workload) throws IOException {
    Map<String, FarClock> clocksByHost = new HashMap<>();
    List<Crew.Store> stores = new ArrayList<>();
    for (String name : workload.databaseNames()) {
      String address =
          charter.getDatabasesList().stream()
              .filter(database -> database.getName().equals(name))
              .findFirst()
              .orElseThrow(
                  () -> new IllegalArgumentException("the cluster has no database " + name))
              .getAddress();
      for (String store : DividedStore.storesOf(address)) {
        requireUnused(name, store);
        FarClock clock = new FarClock();
        FarClock shared = clocksByHost.putIfAbsent(HostAndPort.fromString(store).getHost(), clock);
        if (shared == null) {
          follow(clock, new StoreClient(store));
        }
        stores.add(new Crew.Store(name, store, shared == null ? clock : shared));
      }
    }
    return stores;
  }

  private static void follow(FarClock clock, StoreClient store) throws IOException {
    var unused =
        clock
            .follow(() -> store.stats().getNowMicros())
            .whenComplete((never, lost) -> store.close());
  }

  private static void requireUnused(String name, String address) {
    try (StoreClient store = new StoreClient(address)) {
      if (store.stats().getApplied() > 0) {
        throw new IllegalArgumentException(
            "the database %s has been written to, and a verdict needs a cluster that starts empty"
                .formatted(name));
      }
      store.history(0, /* withValues= */ false, write -> {});
    } catch (StatusRuntimeException e) {
      throw new IllegalStateException(
          "the database %s at %s must be a stand-in store that keeps a history: %s"
              .formatted(name, address, e.getMessage()),
          e);
    }
  }
}
