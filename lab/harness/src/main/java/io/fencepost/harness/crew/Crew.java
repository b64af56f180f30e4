package io.fencepost.harness.crew;

import static io.fencepost.harness.crew.Background.onEach;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.fencepost.harness.check.StoreContents.Source;
import io.fencepost.harness.fault.Fault;
import io.fencepost.harness.workload.Share;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** This machine and those that joined it, which together send the traffic and host the stores. */
public final class Crew implements AutoCloseable {
  public static final int DEFAULT_PORT = 7500;

  private static final int JOIN_MILLIS = 300_000;

  /**
   * A real database, or a stand-in store with all or part of one, and the clock by which it says
   * when it applied a write.
   */
  public record Store(String database, String address, FarClock clock) {}

  /** A store that is to be started. */
  private record Planned(String name, String database, double weight) {}

  private final OwnMachine own;
  private final List<JoinedMachine> joined = new ArrayList<>();
  private final Map<String, LoadMachine> hostsByStoreAddress = new HashMap<>();
  private String someNode = "";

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
    someNode = node;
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

  /**
   * Starts the workload's stores, spread by weight, and gives them in the workload's order.
   *
   * @param counts how many stores each of some databases is to be, instead of one
   */
  public List<Store> hostStores(Workload workload, Map<String, Integer> counts, String node) {
    List<Planned> planned = plan(workload, counts);
    Map<Planned, LoadMachine> hosts = spread(planned, workload.realDatabases().keySet());
    Map<String, String> addresses = new HashMap<>();
    onEach(
            hosts.values().stream().distinct().toList(),
            machine -> {
              List<String> names =
                  planned.stream()
                      .filter(it -> machine.equals(hosts.get(it)))
                      .map(Planned::name)
                      .toList();
              List<Fault> faults =
                  workload.faults().stream().filter(it -> names.contains(it.database())).toList();
              return machine.host(names, workload.withFaults(faults), node);
            })
        .forEach(addresses::putAll);
    List<Store> stores = new ArrayList<>();
    for (Planned store : planned) {
      LoadMachine host = Objects.requireNonNull(hosts.get(store));
      String address = Objects.requireNonNull(addresses.get(store.name()));
      hostsByStoreAddress.put(address, host);
      stores.add(new Store(store.database(), address, host.clock()));
    }
    return stores;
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

  public int senders() {
    return machines(Offer::sendsLoad).size();
  }

  public void preload() {
    onEach(
        machines(Offer::sendsLoad),
        machine -> {
          machine.preload();
          return machine;
        });
  }

  /** Returns at once. */
  public CompletableFuture<Played> play(Round round) {
    return Background.call(
        () -> Played.merge(onEach(machines(any -> true), machine -> machine.play(round))));
  }

  /** Gives each machine all that clients and stores recorded about a share of the entities. */
  public void divideAll(Workload workload, List<Store> stores) {
    divide(workload, stores, /* isWhole= */ true, new long[stores.size()]);
  }

  /**
   * The same for the last round alone, before which each store's history ended at these positions.
   */
  public void divideLastRound(Workload workload, List<Store> stores, long[] positions) {
    divide(workload, stores, /* isWhole= */ false, positions);
  }

  /** One answer for each share of what was last divided. */
  public <A> List<A> ask(Question<A> question) {
    return onEach(machines(any -> true), machine -> machine.ask(question));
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

  /** Each store is read once, by the machine that hosts it if there is one. */
  private void divide(Workload workload, List<Store> stores, boolean isWhole, long[] positions) {
    List<LoadMachine> all = machines(any -> true);
    ListMultimap<LoadMachine, Source> sources = ArrayListMultimap.create();
    for (int i = 0; i < stores.size(); i++) {
      Store store = stores.get(i);
      int database = workload.databaseNames().indexOf(store.database());
      sources.put(
          hostsByStoreAddress.getOrDefault(store.address(), all.get(i % all.size())),
          new Source(database, store.address(), store.clock().toNear(), positions[i]));
    }
    Function<LoadMachine, Summons> summons =
        machine ->
            new Summons(
                workload,
                List.copyOf(sources.get(machine)),
                machine.clock().toNear(),
                isWhole,
                someNode);
    if (joined.isEmpty()) {
      own.keep(summons.apply(own));
      return;
    }
    List<String> addresses = onEach(all, machine -> machine.layOut(summons.apply(machine)));
    onEach(
        all,
        machine -> {
          machine.fetch(workload, addresses, new Share(all.indexOf(machine), all.size()));
          return machine;
        });
  }

  private static List<Planned> plan(Workload workload, Map<String, Integer> counts) {
    List<Planned> planned = new ArrayList<>();
    for (Workload.Database database : workload.databases()) {
      int count = counts.getOrDefault(database.name(), 1);
      for (int number = 1; number <= count; number++) {
        String name = count == 1 ? database.name() : database.name() + "_" + number;
        planned.add(new Planned(name, database.name(), database.weight() / count));
      }
    }
    return planned;
  }

  /** Real servers get the machines that send no load to themselves, if there are others too. */
  private Map<Planned, LoadMachine> spread(List<Planned> stores, Set<String> realServers) {
    List<LoadMachine> hosts = machines(Offer::hostsStores);
    if (hosts.isEmpty()) {
      throw new IllegalArgumentException("no machine hosts the stores; leave out one --no-stores");
    }
    // The leading machine has other work too, so it comes last.
    Collections.reverse(hosts);
    Map<LoadMachine, Double> weights = new HashMap<>();
    Map<Planned, LoadMachine> places = new HashMap<>();
    List<Planned> heaviestFirst = new ArrayList<>(stores);
    heaviestFirst.sort(Comparator.comparingDouble(Planned::weight).reversed());
    List<LoadMachine> idle = hosts.stream().filter(it -> !it.offer().sendsLoad()).toList();
    boolean keepsApart = !realServers.isEmpty() && !idle.isEmpty() && idle.size() < hosts.size();
    for (Planned store : heaviestFirst) {
      boolean isReal = realServers.contains(store.database());
      List<LoadMachine> fit =
          hosts.stream().filter(it -> !keepsApart || idle.contains(it) == isReal).toList();
      LoadMachine lightest =
          Collections.min(fit, Comparator.comparing(host -> weights.getOrDefault(host, 0.0)));
      weights.merge(lightest, store.weight(), Double::sum);
      places.put(store, lightest);
    }
    return places;
  }

  private List<LoadMachine> machines(Predicate<Offer> wanted) {
    List<LoadMachine> machines = new ArrayList<>(List.of(own));
    machines.addAll(joined);
    machines.removeIf(machine -> !wanted.test(machine.offer()));
    return machines;
  }
}
