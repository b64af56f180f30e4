package io.fencepost.node.transport;

import static com.google.common.base.Preconditions.checkArgument;
import static io.fencepost.node.transport.Sockets.BEATS;
import static io.fencepost.node.transport.Sockets.FIRST_LOOP;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.fencepost.node.fitness.Checkup;
import io.fencepost.node.fitness.Condition;
import io.fencepost.node.fitness.Finding;
import io.fencepost.node.fitness.Gauges;
import io.fencepost.node.fitness.SpareTime;
import io.fencepost.node.health.FailureLatch;
import io.fencepost.node.health.Health;
import io.fencepost.node.loop.Loop;
import io.fencepost.node.loop.Loops;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Figures;
import io.fencepost.protocol.Fitness;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.PeerWire;
import io.fencepost.protocol.PeerWire.Beat;
import io.fencepost.protocol.PeerWire.Greeting;
import io.fencepost.protocol.PeerWire.Head;
import io.fencepost.raft.Envelope;
import io.fencepost.raft.Message;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Snapshot;
import io.fencepost.targets.ConnectionPolicy;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link Transport} on real sockets. After a failure of the disk it is silent for good. */
public final class Switchboard implements Transport {
  /** A successor that was named is elected by then, before the others hear that nobody leads. */
  private static final int BEATS_TO_NEWS_OF_LEADS = 3;

  private final NodeId self;
  private final Loops loops;
  private final FailureLatch latch;
  private final Supplier<? extends Collection<Integer>> groupsAside;
  private final Condition condition;
  private final Checkup checkup;
  private final Roster roster;
  private final Greetings greetings;
  private final Sockets sockets;
  private final Map<NodeId, Peer> peers = new ConcurrentHashMap<>();
  private final AtomicInteger beatsToDigest = new AtomicInteger();
  private volatile Set<Integer> aside = Set.of();
  private volatile boolean closed;
  private volatile @Nullable Served served;
  private @Nullable Door door;

  private record Served(Receiver receiver, Lender lender, Copies copies) {}

  /**
   * @param groupsAside those in which this node stands aside
   */
  Switchboard(
      Charter charter,
      NodeId self,
      ConnectionPolicy policy,
      FailureLatch latch,
      Supplier<? extends Collection<Integer>> groupsAside,
      Condition condition,
      Loops loops,
      Echoes.Memory memory) {
    this.self = self;
    this.loops = loops;
    this.latch = latch;
    this.groupsAside = groupsAside;
    this.condition = condition;
    Duration beat = Duration.ofMillis(Pulse.BEAT_MILLIS);
    Gauges gauges = new Gauges(loops.all(), condition.writes(), beat);
    checkup = new Checkup(condition, gauges, Duration.ofMillis(Pulse.toleranceMillis()));
    roster = new Roster(self, charter);
    greetings = new Greetings(charter, self, loops.count(), roster, memory, latch);
    sockets = new Sockets(loops, policy);
  }

  /**
   * Listens on that host, at the port of the member's replication address. Until {@link #start},
   * callers are turned away.
   *
   * @throws UncheckedIOException if the port is in use
   */
  public static Switchboard open(
      Charter charter,
      Member self,
      String listenHost,
      ConnectionPolicy policy,
      Health health,
      Loops loops,
      Echoes.Memory memory) {
    NodeId id = new NodeId(self.getName());
    Supplier<List<Integer>> aside = () -> health.own().getAsideList();
    int port = HostAndPort.fromString(self.getReplicationAddress()).getPort();
    return new Switchboard(
            charter, id, policy, health.latch(), aside, health.condition(), loops, memory)
        .listen(listenHost, port);
  }

  synchronized Switchboard listen(String host, int port) {
    try {
      door = new Door(host, port, sockets, greetings, this::admit);
      return this;
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  public void start(Receiver receiver) {
    SpareTime spare = condition.spareTime();
    served =
        new Served(receiver, new Lender(receiver, latch, spare), new Copies(self, receiver, spare));
    sockets
        .threadOf(BEATS)
        .scheduleWithFixedDelay(
            () -> Sockets.runOrStop(this::tick), 0, Pulse.BEAT_MILLIS, MILLISECONDS);
  }

  @Override
  public boolean send(int group, Envelope envelope) {
    Peer peer = needed(envelope.to());
    Message message = envelope.message();
    return peer != null
        && passes(group, message)
        && peer.routes.send(group, loops.of(group).index(), message, Letters.seal(group, envelope));
  }

  @Override
  public boolean isAlive(NodeId node, int group) {
    Peer peer = needed(node);
    return peer != null && peer.isHeard(group) && !peer.standsAside(group) && !standsAside(group);
  }

  @Override
  public boolean isHeard(NodeId node, int group) {
    Peer peer = needed(node);
    return peer != null && peer.isHeard(group);
  }

  @Override
  public Fitness fitnessOf(NodeId node) {
    if (node.equals(self)) {
      return condition.finding().fitness();
    }
    Peer peer = peers.get(node);
    return peer == null ? Fitness.FIT : peer.fitness();
  }

  @Override
  public boolean hasRoomToCatchUp(NodeId node) {
    Peer peer = peers.get(node);
    return peer != null && peer.routes.hasRoomToCatchUp();
  }

  @Override
  public void leadsChanged() {
    beatsToDigest.accumulateAndGet(BEATS_TO_NEWS_OF_LEADS, Math::min);
  }

  @Override
  public void adopt(Charter charter) {
    roster.adopt(charter);
  }

  @Override
  public CompletableFuture<Void> fetch(
      NodeId from, int group, long history, Snapshot snapshot, Path draft, List<Path> earlier) {
    Peer peer = needed(from);
    Served now = served;
    return peer == null || now == null
        ? CompletableFuture.failedFuture(new CopyException(from + " is not connected"))
        : now.copies.begin(new Copy.Order(peer, group, history, snapshot, draft, earlier));
  }

  @Override
  public synchronized void close() {
    Loop.checkMayBlock();
    if (closed) {
      return;
    }
    closed = true;
    if (door != null) {
      door.close();
    }
    sockets.threadOf(BEATS).submit(this::tick).awaitUninterruptibly();
    Served now = served;
    if (now != null) {
      now.lender.close();
      now.copies.close();
    }
    sockets.close();
  }

  private @Nullable Peer needed(NodeId node) {
    Peer peer = peers.get(node);
    if (peer == null && roster.others().contains(node)) {
      peer = peer(node);
    }
    if (peer != null) {
      peer.need();
    }
    return peer;
  }

  private Peer peer(NodeId member) {
    Runnable changed = () -> onEachLoop(loop -> receiver().peerChanged(loop, member));
    return peers.computeIfAbsent(member, id -> new Peer(id, roster, sockets, greetings, changed));
  }

  private boolean isSilent() {
    return closed || latch.isTripped();
  }

  private boolean standsAside(int group) {
    Set<Integer> groups = aside;
    return !groups.isEmpty() && groups.contains(group);
  }

  /** A replica that stands aside still answers the guard, or no other could restart meanwhile. */
  private boolean passes(int group, Message message) {
    return !isSilent() && (!standsAside(group) || Routes.isOfGuard(message));
  }

  private void tick() {
    if (isSilent()) {
      peers.values().forEach(Peer::hangUp);
      return;
    }
    Set<Integer> groups = Set.copyOf(groupsAside.get());
    Fitness before = condition.finding().fitness();
    Optional<Figures> figures = checkUp();
    Finding finding = condition.finding();
    if (!groups.equals(aside) || finding.fitness() != before) {
      aside = groups;
      onEachLoop(loop -> peers.keySet().forEach(peer -> receiver().peerChanged(loop, peer)));
    }
    Beat.Builder own =
        Beat.newBuilder()
            .setStalledLoops(stalledLoops(finding.fitness() == Fitness.SLOW))
            .addAllAside(groups)
            .addAllOverrides(roster.overrides())
            .setFitness(finding.fitness());
    figures.ifPresent(own::setFigures);
    roster.partners().forEach(this::peer);
    long liveBytes =
        peers.values().stream()
            .mapToLong(it -> it.routes.takeLiveBytes(sockets.slots()))
            .reduce(0, Math::max);
    checkup.replicated(liveBytes);
    for (Peer peer : peers.values()) {
      peer.tick(own.build(), checkup.hiccupMillis(), finding.handicap() == Finding.Handicap.LINKS);
    }
    if (beatsToDigest.decrementAndGet() <= 0) {
      beatsToDigest.set(Pulse.BEATS_FOR_A_DIGEST);
      onEachLoop(this::sendDigests);
    }
  }

  private Optional<Figures> checkUp() {
    long nowNanos = System.nanoTime();
    long[] trips =
        peers.values().stream()
            .flatMapToLong(peer -> peer.transit.roundTripNanos(nowNanos).stream())
            .toArray();
    return checkup.beat(
        trips, name -> peer(new NodeId(name)).isHeard(), roster.isDemoted(), nowNanos);
  }

  private long stalledLoops(boolean slow) {
    long limitNanos = MILLISECONDS.toNanos(Pulse.stallMillis(checkup.hiccupMillis(), slow));
    long stalled = 0;
    for (int loop = 0; loop < loops.count(); loop++) {
      stalled |= loops.at(loop).lateNanos() > limitNanos ? 1L << loop : 0;
    }
    return stalled;
  }

  /** An idle reign asks about nobody, so its digests keep its members connected. */
  private void sendDigests(int loop) {
    for (Peer peer : peers.values()) {
      if (peer.isHeard()) {
        Map<Integer, Receiver.Led> leads = receiver().leads(loop, peer.id);
        peer.send(FIRST_LOOP + loop, Digests.seal(leads));
        if (!leads.isEmpty()) {
          peer.need();
        }
      }
    }
  }

  private void admit(NodeId member, Caller caller) {
    if (served == null || isSilent()) {
      caller.turnAway();
    } else {
      Peer peer = peer(member);
      peer.admit(caller, (head, load) -> read(peer, caller.greeting(), head, load));
    }
  }

  /** Runs on the connection's thread. What it throws closes that connection, and nothing else. */
  private void read(Peer peer, Greeting from, Head head, ByteBuffer load) {
    if (isSilent()) {
      return;
    }
    Served now = requireNonNull(served);
    switch (head.getKindCase()) {
      case LETTER ->
          deliver(head.getLetter().getGroup(), Letters.open(peer.id, self, head.getLetter(), load));
      case BEAT -> {
        checkArgument(from.getSlot() == BEATS, "a beat is on the wrong connection");
        if (greetings.hear(peer.id, head.getBeat().getEcho())) {
          peer.hear(from, head.getBeat());
          if (head.getBeat().hasFigures()) {
            checkup.hear(peer.id.name(), head.getBeat().getFigures(), System.nanoTime());
          }
        }
      }
      case DIGEST -> deliver(peer.id, from, head.getDigest());
      case COPY_REQUEST -> now.lender.serve(peer, head.getCopyRequest());
      case COPY_REPLY -> now.copies.answered(head.getCopyReply(), ByteString.copyFrom(load));
      case BALLAST -> {}
      case GREETING, KIND_NOT_SET -> throw new IllegalArgumentException("a frame is of no kind");
    }
  }

  /** It goes by the loop's mail, so that a replica's failure is not taken for the sender's. */
  private void deliver(int group, Envelope envelope) {
    Loop loop = loops.of(group);
    if (loop.isStuck()) {
      // Its mail would grow without end.
      return;
    }
    loop.execute(
        () -> {
          if (passes(group, envelope.message())) {
            receiver().received(group, envelope);
          }
        });
  }

  private void deliver(NodeId peer, Greeting from, PeerWire.Digest sent) {
    int theirLoop = from.getSlot() - FIRST_LOOP;
    checkArgument(theirLoop >= 0, "a digest is on the wrong connection");
    Receiver.Digest digest = Digests.open(sent, theirLoop, from.getLoops());
    IntConsumer take = loop -> receiver().peerLeads(loop, peer, digest);
    if (from.getLoops() == loops.count()) {
      onLoop(theirLoop, take);
    } else {
      onEachLoop(take);
    }
  }

  private void onEachLoop(IntConsumer task) {
    for (int loop = 0; loop < loops.count(); loop++) {
      onLoop(loop, task);
    }
  }

  private void onLoop(int loop, IntConsumer task) {
    loops
        .at(loop)
        .execute(
            () -> {
              if (!closed) {
                task.accept(loop);
              }
            });
  }

  private Receiver receiver() {
    return requireNonNull(served).receiver;
  }
}
