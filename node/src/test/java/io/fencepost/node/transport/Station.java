package io.fencepost.node.transport;

import io.fencepost.node.fitness.Condition;
import io.fencepost.node.health.FailureLatch;
import io.fencepost.node.health.Watchdog;
import io.fencepost.node.loop.Loops;
import io.fencepost.protocol.Charter;
import io.fencepost.raft.Envelope;
import io.fencepost.raft.Lead;
import io.fencepost.raft.Message;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Restarts;
import io.fencepost.targets.ConnectionPolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A real transport on real loops, with an engine that only takes notes. */
final class Station implements Receiver, AutoCloseable {
  static final long HISTORY = 7;
  static final int GROUPS = 8;

  record Letter(int group, Envelope envelope, boolean onItsLoop) {}

  final NodeId id;
  final Loops loops;
  final Switchboard transport;
  final FailureLatch latch = new FailureLatch();
  final Set<Integer> aside = ConcurrentHashMap.newKeySet();
  final Queue<Letter> letters = new ConcurrentLinkedQueue<>();
  final Queue<Throwable> crashes = new ConcurrentLinkedQueue<>();
  final Map<Integer, Led> led = new ConcurrentHashMap<>();
  final Map<Integer, Lead> heardLeads = new ConcurrentHashMap<>();
  final AtomicInteger changes = new AtomicInteger();
  volatile Supplier<Optional<Path>> lent = Optional::empty;
  volatile LongPredicate hasRoom = bytes -> true;

  Station(
      Charter charter,
      String name,
      int port,
      int loopCount,
      ConnectionPolicy policy,
      Echoes.Memory memory) {
    id = new NodeId(name);
    loops = new Loops(loopCount, new Watchdog(), crashes::add);
    transport =
        new Switchboard(charter, id, policy, latch, () -> aside, new Condition(), loops, memory)
            .listen(Stations.HOST, port);
    transport.start(this);
  }

  boolean send(Station to, int group, Message message) {
    Envelope envelope = new Envelope(id, to.id, HISTORY, Restarts.NONE, message);
    return CompletableFuture.supplyAsync(() -> transport.send(group, envelope), loops.of(group))
        .join();
  }

  boolean hears(Station other) {
    return transport.isHeard(other.id, 0);
  }

  List<Message> messages() {
    return letters.stream().map(letter -> letter.envelope.message()).toList();
  }

  @Override
  public void received(int group, Envelope envelope) {
    letters.add(new Letter(group, envelope, loops.of(group).inLoop()));
  }

  @Override
  public void peerChanged(int loop, NodeId peer) {
    changes.incrementAndGet();
  }

  @Override
  public Map<Integer, Led> leads(int loop, NodeId peer) {
    return led.entrySet().stream()
        .filter(line -> loops.of(line.getKey()).index() == loop)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  @Override
  public void peerLeads(int loop, NodeId peer, Digest digest) {
    for (int group = 0; group < GROUPS; group++) {
      Optional<Lead> lead = digest.of(group, HISTORY);
      if (loops.of(group).index() == loop && lead.isPresent()) {
        heardLeads.put(group, lead.get());
      }
    }
  }

  @Override
  public Optional<Path> lend(NodeId to, int group, long history, long index) {
    return lent.get();
  }

  @Override
  public void couldNotLend(int group, long index, IOException failure) {
    throw new UncheckedIOException(failure);
  }

  @Override
  public boolean hasRoomForCopy(int group, long lackingBytes, long copiedBytes) {
    return hasRoom.test(lackingBytes);
  }

  @Override
  public void close() {
    transport.close();
    loops.close();
  }
}
