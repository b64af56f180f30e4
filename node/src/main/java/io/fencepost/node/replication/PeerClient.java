package io.fencepost.node.replication;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.NamedThreadFactory;
import com.google.protobuf.Message;
import io.fencepost.protocol.ReplicaCall;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.targets.AllowedHosts;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that one replica sends. It holds back what the replica must not ask for, and it never waits
 * for a connection, because JRaft sends while it holds the replica's lock.
 */
class PeerClient implements RpcClient {
  /** Each peer has two wires, so that no heartbeat, vote or confirmation waits behind entries. */
  private record Route(Endpoint peer, boolean bulk) {
    Route {
      if (peer.getIp().contains(COLON_IN_HOST)) {
        peer = new Endpoint(peer.getIp().replace(COLON_IN_HOST, ":"), peer.getPort());
      }
    }
  }

  private enum Ending {
    LOST,
    TURNED_AWAY,
    UNREACHED
  }

  private static final RequestVoteResponse NO_VOTE =
      RequestVoteResponse.newBuilder().setGranted(false).setTerm(0).build();
  private static final Logger LOG = LoggerFactory.getLogger(PeerClient.class);
  private static final String COLON_IN_HOST = "~";
  private static final int CONNECT_TIMEOUT_MS = 500;
  private static final Duration UNWANTED = Duration.ofSeconds(5);

  private final Map<Route, OpenCalls> connected = new ConcurrentHashMap<>();
  private final Set<Route> served = ConcurrentHashMap.newKeySet();
  private final Map<Route, Long> wantedNanos = new ConcurrentHashMap<>();

  /** Whether the last try to connect succeeded, for the peers that have ever been reached. */
  private final Map<Endpoint, Boolean> reached = new ConcurrentHashMap<>();

  private final Set<Endpoint> failingTls = ConcurrentHashMap.newKeySet();
  private final Set<IncomingCopy> copies = ConcurrentHashMap.newKeySet();

  private final ExecutorService threads =
      Executors.newCachedThreadPool(new NamedThreadFactory("replication-out-", true));
  private volatile Predicate<RequestVoteRequest> mayStand = request -> false;
  private volatile BiPredicate<Endpoint, ReplicaMark> mayCall = (peer, beat) -> true;
  private volatile LongConsumer sendingSnapshot = index -> {};
  private volatile BooleanSupplier mayFetch = () -> true;
  private volatile @Nullable ReplicaFolder fetchingInto;
  private volatile BooleanSupplier silent = () -> false;
  private volatile Consumer<Endpoint> turnedAway = peer -> {};
  private volatile Beats beats = Beats.EMPTY;
  private volatile AllowedHosts hosts = AllowedHosts.ANY;
  private volatile Optional<Tls> tls = Optional.empty();
  private volatile @Nullable ReplicatorGroup replicators;

  @Override
  public boolean init(RpcOptions options) {
    return true;
  }

  /**
   * JRaft splits the address of a snapshot at each colon, and so could fetch none over IPv6. This
   * hides the host's colons from it, and a {@link Route} puts them back.
   */
  static InstallSnapshotRequest fetchable(InstallSnapshotRequest request, Endpoint leader) {
    String host = leader.getIp();
    return request.toBuilder()
        .setUri(request.getUri().replace(host, host.replace(":", COLON_IN_HOST)))
        .build();
  }

  /** Empty if a copy that is under way has adopted the offer, and will answer its call. */
  synchronized Optional<IncomingCopy> beginCopy(
      InstallSnapshotRequest offer, RpcRequestClosure call, BooleanSupplier couldLead) {
    copies.removeIf(IncomingCopy::isAnswered);
    for (IncomingCopy underWay : copies) {
      if (underWay.adopt(offer, call)) {
        return Optional.empty();
      }
    }
    IncomingCopy copy = new IncomingCopy(offer, call, couldLead);
    copies.add(copy);
    return Optional.of(copy);
  }

  /** Until this is called, the replica asks for no votes. */
  void standOnlyIf(Predicate<RequestVoteRequest> condition) {
    mayStand = condition;
  }

  /** The condition gets the peer's latest beat. */
  void callOnlyIf(BiPredicate<Endpoint, ReplicaMark> condition) {
    mayCall = condition;
  }

  void connectOnlyTo(AllowedHosts allowed, Optional<Tls> tls) {
    this.tls = tls;
    hosts = allowed;
  }

  void exchange(Beats beats) {
    this.beats = beats;
  }

  /** The listener gets the index of the snapshot's last entry, and must not block. */
  void whenSendingSnapshot(LongConsumer listener) {
    sendingSnapshot = listener;
  }

  /** The condition is tested before each part of a snapshot is asked for, and may wait. */
  void fetchOnlyIf(BooleanSupplier condition, ReplicaFolder into) {
    fetchingInto = into;
    mayFetch = condition;
  }

  /** Meanwhile the replica only asks for marks, by which it learns its floor or its removal. */
  void keepSilentWhile(BooleanSupplier condition) {
    silent = condition;
  }

  /** The listener hears of each try to connect that the peer's machine refused or cut off. */
  void whenTurnedAway(Consumer<Endpoint> listener) {
    turnedAway = listener;
  }

  /** JRaft shows them nowhere else. */
  ReplicatorGroup replicators() {
    return requireNonNull(replicators);
  }

  @Override
  public void registerConnectEventListener(ReplicatorGroup group) {
    replicators = group;
  }

  @Override
  public boolean checkConnection(Endpoint peer) {
    return works(new Route(peer, true)) && works(new Route(peer, false));
  }

  private boolean works(Route route) {
    return usable(route) != null;
  }

  private @Nullable OpenCalls usable(Route route) {
    OpenCalls calls = connected.get(route);
    ReplicaMark beat = calls == null ? null : calls.beat();
    return beat != null && mayCall.test(route.peer(), beat) ? calls : null;
  }

  @Override
  public boolean checkConnection(Endpoint peer, boolean createIfAbsent) {
    return checkConnection(peer);
  }

  /** Starts to connect in the background, unless that is done or under way. */
  void connect(Endpoint peer) {
    connect(new Route(peer, true));
    connectForCalls(peer);
  }

  /** Only the wire for small messages. */
  void connectForCalls(Endpoint peer) {
    connect(new Route(peer, false));
  }

  private void connect(Route route) {
    wantedNanos.put(route, System.nanoTime());
    if (served.add(route)) {
      try {
        threads.execute(() -> connectAndServe(route));
      } catch (RejectedExecutionException closed) {
        served.remove(route);
      }
    }
  }

  /** Closes the wires that nobody has asked to connect for some seconds. */
  void closeUnwanted(long nowNanos) {
    wantedNanos.values().removeIf(nanos -> nowNanos - nanos > UNWANTED.toNanos());
    connected.forEach(
        (route, calls) -> {
          if (!wantedNanos.containsKey(route)) {
            calls.wire.close();
          }
        });
  }

  /** A wire that worked is tried again at once, which tells soonest whether the peer has died. */
  private void connectAndServe(Route route) {
    try {
      Ending ending = serveOnce(route);
      if (ending == Ending.LOST && !route.bulk() && isWanted(route)) {
        ending = serveOnce(route);
      }
      if (ending == Ending.TURNED_AWAY && !route.bulk() && isWanted(route)) {
        turnedAway.accept(route.peer());
      }
    } finally {
      served.remove(route);
    }
  }

  private boolean isWanted(Route route) {
    return !threads.isShutdown() && wantedNanos.containsKey(route);
  }

  private Ending serveOnce(Route route) {
    Endpoint peer = route.peer();
    if (!hosts.admitsPeer(peer.toString())) {
      return Ending.UNREACHED;
    }
    try (SocketChannel socket = SocketChannel.open()) {
      // Or the kernel would go on sending what was given up, and deliver it long after a repair.
      socket.setOption(StandardSocketOptions.SO_LINGER, 0);
      socket
          .socket()
          .connect(new InetSocketAddress(peer.getIp(), peer.getPort()), CONNECT_TIMEOUT_MS);
      Seal seal = tls.isEmpty() ? null : shakeHands(socket, peer, tls.get());
      if (Boolean.FALSE.equals(reached.put(peer, true))) {
        LOG.info("The replication connection to {} is back", peer);
      }
      OpenCalls calls =
          new OpenCalls(
              new Wire(socket, seal),
              peer.toString(),
              beats,
              () -> !route.bulk() && areEntriesStuck(peer));
      serve(route, calls);
      return calls.hasHeard() ? Ending.LOST : Ending.TURNED_AWAY;
    } catch (IOException e) {
      if (!threads.isShutdown() && reached.replace(peer, true, false)) {
        LOG.warn("Lost the replication connection to {}, and will keep trying", peer);
      }
      return e instanceof ConnectException ? Ending.TURNED_AWAY : Ending.UNREACHED;
    }
  }

  /**
   * A link may lose only its large packets. Heartbeats would then keep a leader in office that can
   * save nothing, so their wire is made to carry large packets too, and shares the entries' fate.
   */
  private boolean areEntriesStuck(Endpoint peer) {
    OpenCalls entries = connected.get(new Route(peer, true));
    return entries != null && entries.hasOverdueCall();
  }

  private Seal shakeHands(SocketChannel socket, Endpoint peer, Tls own) throws IOException {
    try {
      Seal seal = Seal.shakeHands(socket, own.clientEngine(peer.getIp(), peer.getPort()));
      failingTls.remove(peer);
      return seal;
    } catch (SSLException refused) {
      if (failingTls.add(peer)) {
        LOG.warn("TLS with the replica at {} failed: {}", peer, refused.getMessage());
      }
      throw refused;
    } catch (EOFException | SocketException cutOff) {
      // Like a wire that ends before a word is heard on it.
      throw (IOException) new ConnectException("The peer hung up").initCause(cutOff);
    }
  }

  private void serve(Route route, OpenCalls calls) {
    connected.put(route, calls);
    try {
      if (threads.isShutdown()) {
        calls.wire.close();
      }
      calls.wire.serve(calls);
    } catch (IOException e) {
      LOG.debug("The replication connection to {} failed", route.peer(), e);
    } finally {
      connected.remove(route);
      calls.failAll();
    }
  }

  @Override
  public void closeConnection(Endpoint peer) {
    connected.forEach(
        (route, calls) -> {
          if (route.peer().equals(peer)) {
            calls.wire.close();
          }
        });
  }

  @Override
  public void shutdown() {
    threads.shutdown();
    connected.values().forEach(calls -> calls.wire.close());
  }

  /** JRaft's only blocking call is a ping, which it sends to open a connection. */
  @Override
  public Object invokeSync(
      Endpoint peer, Object ping, @Nullable InvokeContext context, long timeoutMs) {
    return ErrorResponse.newBuilder().setErrorCode(checkConnection(peer) ? 0 : -1).build();
  }

  @Override
  public void invokeAsync(
      Endpoint peer,
      Object request,
      @Nullable InvokeContext context,
      InvokeCallback callback,
      long timeoutMs)
      throws RemotingException {
    if (request instanceof RequestVoteRequest vote && !mayStand.test(vote)) {
      callback.executor().execute(() -> callback.complete(NO_VOTE, null));
      return;
    }
    if (request instanceof GetFileRequest part) {
      fetch(peer, part, callback, timeoutMs);
      return;
    }
    // A heartbeat has neither. A probe has empty data, and keeps its place among the entries.
    boolean stream =
        request instanceof AppendEntriesRequest append
            && (append.hasData() || append.getEntriesCount() > 0);
    OpenCalls calls = callsFor(request, new Route(peer, stream));
    if (request instanceof InstallSnapshotRequest install) {
      sendingSnapshot.accept(install.getMeta().getLastIncludedIndex());
    }
    // The answer to a heartbeat takes the stream's lock, which is held while old entries are read.
    calls.make(
        (Message) request,
        callback,
        stream || request instanceof ReplicaCall,
        Math.max(timeoutMs, leastTimeoutMs(request)));
  }

  /** JRaft would drop answers that a slow disk or link has delayed, though they are as good. */
  private static long leastTimeoutMs(Object request) {
    if (request instanceof RequestVoteRequest vote) {
      return vote.getPreVote() ? Engine.STEP_DOWN_MS : Candidacy.VOTE_TIMEOUT_MS;
    }
    return request instanceof AppendEntriesRequest ? Engine.STEP_DOWN_MS : 0;
  }

  private void fetch(Endpoint peer, GetFileRequest part, InvokeCallback engine, long timeoutMs)
      throws RemotingException {
    IncomingCopy copy =
        copies.stream()
            .filter(each -> each.owns(part))
            .findAny()
            .orElseThrow(() -> new RemotingException("The copy is over"));
    InvokeCallback retrying = copy.retrying(engine);
    try {
      if (copy.isGivenUp() || !mayFetch.getAsBoolean()) {
        copy.giveUp();
        throw new RemotingException("The copy is given up");
      }
      OpenCalls calls = callsFor(part, new Route(peer, true));
      SnapshotPart.fetch(
          part,
          requireNonNull(fetchingInto),
          retrying,
          whenDone -> calls.make(copy.fromLatestReader(part), whenDone, false, timeoutMs));
    } catch (RemotingException unsent) {
      engine.executor().execute(() -> retrying.complete(null, unsent));
    }
  }

  private OpenCalls callsFor(Object request, Route route) throws RemotingException {
    if (silent.getAsBoolean()
        && !(request instanceof ReplicaCall call
            && call.getPurpose() == ReplicaCall.Purpose.LEARN_MARK)) {
      throw new RemotingException("This replica stands aside");
    }
    OpenCalls calls = usable(route);
    if (calls == null) {
      throw new RemotingException("Not connected to " + route.peer());
    }
    return calls;
  }
}
