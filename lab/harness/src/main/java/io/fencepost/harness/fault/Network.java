package io.fencepost.harness.fault;

import io.fencepost.harness.cluster.ClusterProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The network between a cluster's processes. A connection passes a relay as it leaves its caller,
 * which adds the caller's delay and the cuts, and a {@link Front} as it arrives, which adds the
 * callee's delay. Either is left out where no fault needs it.
 */
public final class Network implements AutoCloseable {
  private record Direction(String from, String to) {}

  private record Detour(ControlFile control, Direction direction, int port, int relayPort) {}

  private record Way(AtomicInteger cuts, AtomicLong delay, long distanceNanos) implements Pump.Way {
    @Override
    public boolean isCut() {
      return cuts.get() > 0;
    }

    @Override
    public long delayNanos() {
      return distanceNanos + delay.get();
    }
  }

  /** The way of the answers on one connection to a node's API. */
  private record AnswerWay(Way shared, AtomicLong extraDelay) implements Pump.Way {
    @Override
    public boolean isCut() {
      return shared.isCut();
    }

    @Override
    public long delayNanos() {
      return shared.delayNanos() + extraDelay.get();
    }
  }

  /** Connections to the nodes' APIs fall into these groups in turn, each with its extra delay. */
  private final List<AtomicLong> answerDelayNanos =
      List.of(new AtomicLong(), new AtomicLong(), new AtomicLong());

  private final Relays relays = new Relays();
  private final BlackHole blackHole;
  private final Map<Direction, AtomicInteger> cuts = new ConcurrentHashMap<>();
  private final Map<String, AtomicLong> delayNanos = new ConcurrentHashMap<>();
  private final List<Detour> detours = new ArrayList<>();

  Network() throws IOException {
    blackHole = new BlackHole();
  }

  /** Nothing that one node sends gets to the other, from the moment this returns. */
  public Undo cut(String from, String to) {
    changeCuts(new Direction(from, to), 1);
    return () -> changeCuts(new Direction(from, to), -1);
  }

  /** Delays all that a process sends, and all that it receives. */
  public Undo slow(String process, int delayMillis) {
    long nanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
    delayOf(process).addAndGet(nanos);
    return () -> delayOf(process).addAndGet(-nanos);
  }

  /**
   * Delays the answers on a third of the connections to the nodes' APIs. Requests arrive at once,
   * and the other clients go on meanwhile, so an answer can be out of date when it comes.
   */
  public Undo delayAnswers(int delayMillis, Random random) {
    long nanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
    AtomicLong delay = answerDelayNanos.get(random.nextInt(answerDelayNanos.size()));
    delay.addAndGet(nanos);
    return () -> delay.addAndGet(-nanos);
  }

  /** Leads the connections that {@code caller} opens to {@code callee} through relays. */
  synchronized void relay(
      String caller, ControlFile control, ClusterProcess callee, long oneWayNanos) {
    Direction there = new Direction(caller, callee.name());
    if (detours.stream().anyMatch(detour -> detour.direction.equals(there))) {
      return;
    }
    Way out = new Way(cutsOf(there), delayOf(caller), oneWayNanos);
    Way back = new Way(cutsOf(new Direction(callee.name(), caller)), delayOf(caller), oneWayNanos);
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    for (InetSocketAddress address : addressesOf(callee)) {
      var relay = (InetSocketAddress) relays.open(anyPort, address, out, back).localAddress();
      detours.add(new Detour(control, there, address.getPort(), relay.getPort()));
    }
    route();
  }

  List<Front> frontsFor(ClusterProcess process, long toApiNanos) {
    List<Front> fronts = new ArrayList<>();
    for (InetSocketAddress address : addressesOf(process)) {
      boolean api = process.isNode() && fronts.isEmpty();
      Way way = new Way(new AtomicInteger(), delayOf(process.name()), api ? toApiNanos : 0);
      fronts.add(new Front(relays, address, way, api ? answerWays(way) : () -> way));
    }
    return fronts;
  }

  private Supplier<Pump.Way> answerWays(Way shared) {
    AtomicInteger connections = new AtomicInteger();
    return () -> {
      int group = Math.floorMod(connections.getAndIncrement(), answerDelayNanos.size());
      return new AnswerWay(shared, answerDelayNanos.get(group));
    };
  }

  private synchronized void changeCuts(Direction direction, int change) {
    cutsOf(direction).addAndGet(change);
    route();
  }

  /** Opening a connection takes both directions. */
  private void route() {
    for (Detour detour : detours) {
      Direction there = detour.direction;
      boolean cut = cutsOf(there).get() + cutsOf(new Direction(there.to, there.from)).get() > 0;
      detour.control.detour(detour.port, cut ? blackHole.port() : detour.relayPort);
    }
  }

  private AtomicInteger cutsOf(Direction direction) {
    return cuts.computeIfAbsent(direction, unused -> new AtomicInteger());
  }

  private AtomicLong delayOf(String process) {
    return delayNanos.computeIfAbsent(process, unused -> new AtomicLong());
  }

  /** The API's comes first. */
  private static List<InetSocketAddress> addressesOf(ClusterProcess process) {
    return Stream.of(process.address(), process.replicationAddress())
        .filter(Objects::nonNull)
        .map(address -> address.split(":", 2))
        .map(hostAndPort -> new InetSocketAddress(hostAndPort[0], Integer.parseInt(hostAndPort[1])))
        .toList();
  }

  @Override
  public void close() throws IOException {
    relays.close();
    blackHole.close();
  }
}
