package io.fencepost.node.replication;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.NamedThreadFactory;
import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.protocol.ReplicaCall;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.protocol.tls.Tls;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's replication port, for all its shards. */
final class PeerServer implements AutoCloseable {
  /** The number, which no call has, of the frames that only show that a wire works. */
  static final long BEAT = 0;

  private static final Logger LOG = LoggerFactory.getLogger(PeerServer.class);
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** Each has a quarter of a megabyte of buffers. */
  private static final int MOST_WIRES = (int) Math.min(1_024, HEAP_BYTES >> 20);

  /** Two from each of the two other voters, and as many again while it moves or they reconnect. */
  private static final int MORE_WIRES_FOR_A_REPLICA = 8;

  /** For the answers that all wires have left unread. */
  private static final long UNREAD_BUDGET_BYTES = Math.max(32 << 20, HEAP_BYTES / 16);

  private static final int MOST_HANDLERS = 128;
  private static final long BEAT_MS = 250;
  private static final Duration ACCEPT_PAUSE = Duration.ofMillis(100);

  private final Endpoint address;
  private final Optional<Tls> tls;
  private final Function<ReplicaCall, Optional<ReplicaMark>> answer;
  private final Consumer<String> leaderHeard;
  private final Beats beats;
  private final ServerSocketChannel port;
  private final Thread acceptor = new Thread(this::acceptAll, "replication-accept");
  private final Set<Wire> wires = ConcurrentHashMap.newKeySet();
  private final ThreadPoolExecutor wireThreads = newPool("replication-in-", MOST_WIRES);

  /** No queue: receiving a snapshot takes a thread for minutes, and a vote must not wait for it. */
  private final ExecutorService handlers = newPool("replication-call-", MOST_HANDLERS);

  /** Not the wires' own threads: one that waits for the disk is no reason to drop its wire. */
  private final ScheduledExecutorService pulse =
      Executors.newSingleThreadScheduledExecutor(new NamedThreadFactory("replication-beat-", true));

  /**
   * @param leaderHeard gets the group of each heartbeat, and must not block
   */
  PeerServer(
      Endpoint address,
      String listenHost,
      Optional<Tls> tls,
      Function<ReplicaCall, Optional<ReplicaMark>> answer,
      Consumer<String> leaderHeard,
      Beats beats) {
    this.beats = beats;
    this.address = address;
    this.tls = tls;
    this.answer = answer;
    this.leaderHeard = leaderHeard;
    port = listen(listenHost, address.getPort());
    NodeManager.getInstance().addAddress(address);
    acceptor.setDaemon(true);
    acceptor.start();
    pulse.scheduleWithFixedDelay(this::tendWires, BEAT_MS, BEAT_MS, TimeUnit.MILLISECONDS);
  }

  private void tendWires() {
    closeBeyond(UNREAD_BUDGET_BYTES, wires);
    wires.forEach(this::beat);
  }

  /** Those that hold the most go, so that they harm no other. */
  static void closeBeyond(long budgetBytes, Set<Wire> wires) {
    while (wires.stream().mapToLong(Wire::queuedBytes).sum() > budgetBytes) {
      wires.stream().max(Comparator.comparingLong(Wire::queuedBytes)).ifPresent(Wire::close);
    }
  }

  void makeRoomFor(int replicas) {
    makeRoomFor(MOST_WIRES, replicas);
  }

  @VisibleForTesting
  void makeRoomFor(int otherWires, int replicas) {
    wireThreads.setMaximumPoolSize(otherWires + MORE_WIRES_FOR_A_REPLICA * replicas);
  }

  /** It also ends, once TCP gives up, the wire of a peer that lost its power and closed nothing. */
  private void beat(Wire wire) {
    wire.send(BEAT, beats.own());
  }

  private static ThreadPoolExecutor newPool(String name, int mostThreads) {
    return new ThreadPoolExecutor(
        1,
        mostThreads,
        30,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        new NamedThreadFactory(name, true));
  }

  private static ServerSocketChannel listen(String host, int portNumber) {
    ServerSocketChannel port = null;
    try {
      port = ServerSocketChannel.open();
      port.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      port.socket().bind(new InetSocketAddress(host, portNumber), MOST_WIRES);
      return port;
    } catch (IOException e) {
      closeQuietly(port);
      throw new UncheckedIOException(
          "Cannot listen for replication on %s:%d (%s). Stop what uses that port, or change replication_address."
              .formatted(host, portNumber, e.getMessage()),
          e);
    }
  }

  private void acceptAll() {
    while (port.isOpen()) {
      try {
        admit(port.accept());
      } catch (IOException e) {
        if (port.isOpen()) {
          LOG.warn("Could not accept a replication connection: {}", e.toString());
          Uninterruptibles.sleepUninterruptibly(ACCEPT_PAUSE);
        }
      }
    }
  }

  private void admit(SocketChannel socket) throws IOException {
    try {
      wireThreads.execute(() -> serve(socket));
    } catch (RejectedExecutionException full) {
      socket.close();
      throw new IOException("there are " + wireThreads.getMaximumPoolSize() + " already", full);
    }
  }

  private void serve(SocketChannel socket) {
    try (socket) {
      serve(
          new Wire(
              socket, tls.isEmpty() ? null : Seal.shakeHands(socket, tls.get().serverEngine())));
    } catch (IOException e) {
      LOG.debug("A replication connection failed", e);
    }
  }

  private void serve(Wire wire) throws IOException {
    wires.add(wire);
    try {
      if (!port.isOpen()) {
        wire.close();
      }
      beat(wire);
      wire.serve(new PeerRequests(wire, handlers, answer, leaderHeard, beats));
    } finally {
      wires.remove(wire);
    }
  }

  @Override
  public void close() {
    NodeManager.getInstance().removeAddress(address);
    closeQuietly(port);
    // The port is free only once that thread has left it.
    Uninterruptibles.joinUninterruptibly(acceptor);
    wires.forEach(Wire::close);
    pulse.shutdown();
    wireThreads.shutdown();
    handlers.shutdown();
  }

  private static void closeQuietly(@Nullable Closeable port) {
    try {
      if (port != null) {
        port.close();
      }
    } catch (IOException e) {
      LOG.debug("Could not close the replication port", e);
    }
  }
}
