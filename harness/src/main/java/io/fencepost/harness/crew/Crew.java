package io.fencepost.harness.crew;

import io.fencepost.harness.check.History;
import io.fencepost.harness.fault.Fault;
import io.fencepost.harness.traffic.Share;
import io.fencepost.harness.workload.Workload;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** This machine and those that joined it, which together send the traffic and host the stores. */
public final class Crew implements AutoCloseable {
  public static final int DEFAULT_PORT = 7500;

  private static final int JOIN_MILLIS = 300_000;

  /** A stand-in database, and the clock by which it says when it applied a write. */
  public record Store(String address, FarClock clock) {}

  private interface Task<T> {
    T doOn(LoadMachine machine) throws IOException, InterruptedException;
  }

  private final OwnMachine own;
  private final List<JoinedMachine> joined = new ArrayList<>();

  public Crew(OwnMachine own) {
    this.own = own;
  }

  public OwnMachine own() {
    return own;
  }

  public int size() {
    return 1 + joined.size();
  }

  /** Waits until there are {@code machines} in all. */
  public void gather(int machines, String node) throws IOException {
    Map<String, Link> firstLinks = new HashMap<>();
    try (ServerSocket door = new ServerSocket()) {
      door.bind(new InetSocketAddress(OwnMachine.listenHost(node), own.port()));
      door.setSoTimeout(JOIN_MILLIS);
      while (size() < machines) {
        Link link = new Link(door.accept());
        link.socket.setSoTimeout(Link.SILENCE_MILLIS);
        Message.Hello hello = link.receive(Message.Hello.class);
        Link other = firstLinks.putIfAbsent(hello.joiner(), link);
        if (other != null) {
          boolean isClock = hello.forClock();
          joined.add(
              new JoinedMachine(hello.offer(), isClock ? other : link, isClock ? link : other));
        }
      }
    } catch (SocketTimeoutException e) {
      throw new IOException(
          "only %d of %d machines came; run 'fencepost bench --join THIS-HOST:%d' on the others"
              .formatted(size(), machines, own.port()),
          e);
    }
  }

  /** Starts the workload's stores, spread by weight, and gives them in the workload's order. */
  public List<Store> hostStores(Workload workload, String node) {
    Map<LoadMachine, List<String>> plan = spread(workload.databases());
    Map<String, Store> stores = new ConcurrentHashMap<>();
    onEach(
        List.copyOf(plan.keySet()),
        machine -> {
          List<String> names = Objects.requireNonNull(plan.get(machine));
          List<Fault> faults =
              workload.faults().stream().filter(it -> names.contains(it.database())).toList();
          machine
              .host(names, faults, node)
              .forEach((name, address) -> stores.put(name, new Store(address, machine.clock())));
          return machine;
        });
    return workload.databaseNames().stream().map(stores::get).toList();
  }

  public void connect(Workload workload, String endpoints) {
    List<LoadMachine> senders = machines(Offer::sendsLoad);
    onEach(
        senders,
        machine -> {
          machine.connect(workload, endpoints, new Share(senders.indexOf(machine), senders.size()));
          return machine;
        });
  }

  public History preload() {
    return History.merge(onEach(machines(Offer::sendsLoad), LoadMachine::preload));
  }

  /** Returns at once. */
  public CompletableFuture<Played> play(Round round) {
    return Background.call(
        () -> Played.merge(onEach(machines(any -> true), machine -> machine.play(round))));
  }

  /** How far apart two machines' times in the merged history may be. */
  public long skewMicros() {
    return joined.stream()
        .filter(machine -> machine.offer().sendsLoad())
        .map(machine -> machine.clock().errorMicros())
        .sorted(Comparator.reverseOrder())
        .limit(2)
        .reduce(0L, Long::sum);
  }

  public void dismiss(boolean clean) {
    joined.forEach(machine -> machine.dismiss(clean));
  }

  @Override
  public void close() {
    joined.forEach(JoinedMachine::close);
    own.close();
  }

  private Map<LoadMachine, List<String>> spread(List<Workload.Database> databases) {
    List<LoadMachine> hosts = machines(Offer::hostsStores);
    if (hosts.isEmpty()) {
      throw new IllegalArgumentException("no machine hosts the stores; leave out one --no-stores");
    }
    Map<LoadMachine, Double> weights = new HashMap<>();
    Map<LoadMachine, List<String>> plan = new HashMap<>();
    List<Workload.Database> heaviestFirst = new ArrayList<>(databases);
    heaviestFirst.sort(Comparator.comparingDouble(Workload.Database::weight).reversed());
    for (Workload.Database database : heaviestFirst) {
      LoadMachine lightest =
          Collections.min(hosts, Comparator.comparing(host -> weights.getOrDefault(host, 0.0)));
      weights.merge(lightest, database.weight(), Double::sum);
      plan.computeIfAbsent(lightest, unused -> new ArrayList<>()).add(database.name());
    }
    return plan;
  }

  private List<LoadMachine> machines(Predicate<Offer> wanted) {
    List<LoadMachine> machines = new ArrayList<>(List.of(own));
    machines.addAll(joined);
    machines.removeIf(machine -> !wanted.test(machine.offer()));
    return machines;
  }

  /** Side by side. The first failure ends the wait. */
  private static <T> List<T> onEach(List<LoadMachine> machines, Task<T> task) {
    List<CompletableFuture<T>> results =
        machines.stream().map(machine -> Background.call(() -> task.doOn(machine))).toList();
    CompletableFuture<Void> all =
        CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
    for (CompletableFuture<T> result : results) {
      var unused =
          result.handle((value, failure) -> failure != null && all.completeExceptionally(failure));
    }
    all.join();
    return results.stream().map(CompletableFuture::join).toList();
  }
}
