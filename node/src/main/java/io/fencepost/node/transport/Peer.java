package io.fencepost.node.transport;

import static io.fencepost.node.transport.Sockets.BEATS;
import static io.fencepost.node.transport.Sockets.BULK;
import static io.fencepost.node.transport.Sockets.FIRST_LOOP;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.fencepost.node.charter.Histories;
import io.fencepost.node.loop.Loops;
import io.fencepost.protocol.Fitness;
import io.fencepost.protocol.PeerWire.Beat;
import io.fencepost.protocol.PeerWire.Greeting;
import io.fencepost.protocol.PeerWire.Head;
import io.fencepost.raft.NodeId;
import io.netty.channel.ConnectTimeoutException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The connections to and from one other node, and whether it is heard. All of it belongs to the
 * thread of the beats, but for the methods that say otherwise.
 *
 * <p>Each beat has a receipt for each connection. A peer is heard for as long as its receipts show
 * that this node's beats arrive, which proves both directions at once. A connection whose receipts
 * stand still is replaced, whatever TCP thinks of it.
 */
final class Peer {
  /** What its last beat said. */
  private record Standing(int loops, long stalledLoops, Set<Integer> aside) {}

  private static final long LONG_AGO = Integer.MIN_VALUE;

  /** More than the largest packet of a real network. */
  private static final Frame BALLAST =
      new Frame(
          Head.newBuilder().setBallast(true).build(),
          List.of(ByteString.copyFrom(new byte[10_000])));

  final NodeId id;
  final Routes routes = new Routes(this);
  final Transit transit = new Transit();

  private final Roster roster;
  private final Sockets sockets;
  private final Greetings greetings;
  private final Runnable changed;
  private final Outages outages;
  private final Map<Integer, Line> lines = new ConcurrentHashMap<>();
  private final Map<Integer, Caller> callers = new ConcurrentHashMap<>();

  /** Null while it is not heard. */
  private volatile @Nullable Standing standing;

  private volatile Fitness fitness = Fitness.FIT;
  private volatile boolean askedFor;

  /** Where the line of the beats went, so that all the others go to the same machine. */
  private volatile @Nullable InetSocketAddress place;

  /** Of the process that answers there. */
  private long life;

  private long beats;
  private long neededAt = LONG_AGO;
  private long neededByPeerAt = LONG_AGO;
  private long dialledAt = LONG_AGO;
  private long calledAt = LONG_AGO;
  private long answeredAt = LONG_AGO;
  private Beat news = Beat.getDefaultInstance();

  /**
   * @param changed hears of each change of the peer's standing, and of each new connection
   */
  Peer(NodeId id, Roster roster, Sockets sockets, Greetings greetings, Runnable changed) {
    this.id = id;
    this.roster = roster;
    this.sockets = sockets;
    this.greetings = greetings;
    this.changed = changed;
    outages = new Outages(id);
  }

  /** Any thread may call it. It keeps the peer connected for some seconds. */
  void need() {
    if (!askedFor) {
      askedFor = true;
    }
  }

  /** Any thread may ask. */
  boolean isHeard() {
    return standing != null;
  }

  /** Any thread may ask. */
  boolean isHeard(int group) {
    Standing now = standing;
    return now != null && (now.stalledLoops >>> Loops.indexOf(group, now.loops) & 1) == 0;
  }

  /** Any thread may ask. */
  boolean standsAside(int group) {
    Standing now = standing;
    return now != null && !now.aside.isEmpty() && now.aside.contains(group);
  }

  /** What it last said of itself. Any thread may ask. */
  Fitness fitness() {
    return fitness;
  }

  /** Any thread may ask. */
  @Nullable Line line(int slot) {
    return lines.get(slot);
  }

  /** Any thread may call it. */
  boolean send(int slot, Frame frame) {
    Line line = lines.get(slot);
    return line != null && line.send(frame);
  }

  /** Any thread may ask. It changes for as long as bulk arrives from the peer. */
  long bulkRead() {
    Caller caller = callers.get(BULK);
    return caller == null ? 0 : caller.receipt().getBytes();
  }

  /**
   * @param own what this node tells all its peers
   * @param provesLinks whether to test the way with large packets, as only a leader's entries would
   */
  void tick(Beat own, long hiccupMillis, boolean provesLinks) {
    news = own;
    beats++;
    if (askedFor || roster.partners().contains(id)) {
      askedFor = false;
      neededAt = beats;
    }
    if (standing != null
        && (beats - answeredAt) * Pulse.BEAT_MILLIS > Pulse.silenceMillis(hiccupMillis)) {
      publish(null);
    }
    if (beats - calledAt > Pulse.BEATS_TO_HANG_UP) {
      closeCallers();
    }
    if (!isWanted()) {
      closeLines("it is not needed");
      publish(null);
      return;
    }
    lines.forEach(
        (slot, line) -> {
          if (line.isOpen() && line.countBeat() > Pulse.beatsToReplace(hiccupMillis)) {
            line.close(new CancellationException("nothing arrives"));
          }
        });
    if (beats - dialledAt >= Pulse.BEATS_TO_REDIAL) {
      dialMissing();
    }
    if (provesLinks && beats % Pulse.BEATS_FOR_BALLAST == 0) {
      send(BULK, BALLAST);
    }
    watchLinesFrom(provesLinks ? BULK : FIRST_LOOP);
    beat();
  }

  private void watchLinesFrom(int firstSlot) {
    List<Line> open =
        IntStream.range(firstSlot, sockets.slots())
            .mapToObj(lines::get)
            .filter(line -> line != null && line.isOpen())
            .toList();
    boolean whole = standing == null || open.size() == sockets.slots() - firstSlot;
    transit.watch(open, whole, System.nanoTime());
  }

  private boolean isNeeded() {
    return beats - neededAt <= Pulse.BEATS_TO_HANG_UP;
  }

  private boolean isWanted() {
    return isNeeded() || beats - neededByPeerAt <= Pulse.BEATS_TO_OBLIGE;
  }

  private void beat() {
    Beat.Builder beat = news.toBuilder().setEcho(greetings.echoFor(id)).setNeeded(isNeeded());
    callers.values().forEach(caller -> beat.addReceipts(caller.receipt()));
    transit.stamp(beat, System.nanoTime());
    send(BEATS, Frame.of(Head.newBuilder().setBeat(beat)));
  }

  /**
   * @param from the greeting of the connection on which it came
   */
  void hear(Greeting from, Beat beat) {
    calledAt = beats;
    if (beat.getNeeded()) {
      neededByPeerAt = beats;
    }
    boolean answered = false;
    for (Beat.Receipt receipt : beat.getReceiptsList()) {
      for (Line line : lines.values()) {
        if (line.id == receipt.getLine() && line.arrived(receipt.getBytes())) {
          answered |= line == lines.get(BEATS);
        }
      }
    }
    transit.hear(beat, System.nanoTime());
    if (beat.getFitness() != fitness) {
      fitness = beat.getFitness();
      changed.run();
    }
    if (Histories.conflict(roster.overrides(), beat.getOverridesList())) {
      // Each has missed an override of the other's, and only an operator can say which counts.
      publish(null);
    } else if (answered) {
      answeredAt = beats;
      if (standing == null) {
        // So that it hears this node by the time that this node's replicas speak to it.
        beat();
      }
      publish(
          new Standing(from.getLoops(), beat.getStalledLoops(), Set.copyOf(beat.getAsideList())));
    }
  }

  /**
   * While the node at the peer's address is heard, no other process can speak in its name, as a
   * copy of its machine would.
   */
  void admit(Caller caller, BiConsumer<Head, ByteBuffer> reader) {
    Greeting greeting = caller.greeting();
    Caller earlier = callers.get(greeting.getSlot());
    boolean isAnother = isOpen(BEATS) && greeting.getLife() != life;
    if ((isAnother && standing != null) || (earlier != null && earlier.isMoving())) {
      caller.turnAway();
      return;
    }
    if (isAnother) {
      closeLines("it has started anew");
    }
    if (earlier != null) {
      earlier.close();
    }
    if (greeting.getSlot() == BEATS) {
      transit.forgetClock();
    }
    calledAt = beats;
    callers.put(greeting.getSlot(), caller);
    caller.welcome(reader);
    if (greeting.getSlot() == BEATS && dialledAt < beats) {
      dialMissing();
    }
  }

  private boolean isOpen(int slot) {
    Line line = lines.get(slot);
    return line != null && line.isOpen();
  }

  private void dialMissing() {
    if (!isWanted()) {
      return;
    }
    dialledAt = beats;
    InetSocketAddress found = place;
    if (!lines.containsKey(BEATS)) {
      findAndDial(newLine(BEATS));
    } else if (isOpen(BEATS) && found != null) {
      for (int slot = BULK; slot < sockets.slots(); slot++) {
        if (!lines.containsKey(slot)) {
          newLine(slot).dial(found);
        }
      }
    }
  }

  private void findAndDial(Line line) {
    sockets
        .find(address())
        .whenComplete(
            (found, failure) -> {
              if (failure == null) {
                place = found;
                line.dial(found);
              } else {
                line.close(Throwables.getRootCause(failure));
              }
            });
  }

  private String address() {
    return roster.addressOf(id).orElseThrow();
  }

  private Line newLine(int slot) {
    Line line = new Line(id, slot, sockets, greetings);
    lines.put(slot, line);
    if (slot == BEATS) {
      line.opened.thenAccept(greeting -> Sockets.runOrStop(() -> reached(greeting)));
    } else if (slot >= FIRST_LOOP) {
      line.opened.thenRun(changed);
    }
    line.ended.thenAccept(why -> sockets.run(BEATS, () -> ended(slot, line, why)));
    return line;
  }

  private void reached(Greeting greeting) {
    life = greeting.getLife();
    for (Caller caller : callers.values()) {
      if (caller.greeting().getLife() != life) {
        caller.close();
      }
    }
    outages.reached(address());
    beat();
    dialMissing();
  }

  /**
   * The other lines go with that of the beats, since whatever killed it may have left them dead. A
   * line that worked is tried again at once, which tells soonest whether the peer has died.
   */
  private void ended(int slot, Line line, Throwable why) {
    lines.remove(slot, line);
    if (slot != BEATS || !isWanted()) {
      return;
    }
    closeLines("its beats have ended");
    if (line.arrivedBytes() > 0) {
      dialMissing();
    } else if (!line.opened.isDone()) {
      outages.failed(address(), why);
      if (why instanceof IOException && !(why instanceof ConnectTimeoutException)) {
        publish(null);
      }
    }
  }

  private void closeLines(String why) {
    for (Line line : lines.values()) {
      if (line.isOpen()) {
        line.close(new CancellationException(why));
      }
    }
  }

  private void closeCallers() {
    callers.values().forEach(Caller::close);
    callers.clear();
  }

  private void publish(@Nullable Standing next) {
    if (!Objects.equals(next, standing)) {
      standing = next;
      changed.run();
    }
  }

  /** It must not be ticked again. */
  void hangUp() {
    neededAt = LONG_AGO;
    neededByPeerAt = LONG_AGO;
    lines.values().forEach(line -> line.close(new CancellationException("this node is silent")));
    closeCallers();
    publish(null);
  }
}
