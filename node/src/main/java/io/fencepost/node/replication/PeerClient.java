package io.fencepost.node.replication;

import static java.util.Objects.requireNonNull;

import com.alipay.remoting.Connection;
import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcClient;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.NamedThreadFactory;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that one replica sends. It holds back what the replica must not ask for, and it never waits
 * for a connection, because JRaft sends while it holds the replica's lock.
 */
class PeerClient extends BoltRpcClient {
  private static final RequestVoteResponse NO_VOTE =
      RequestVoteResponse.newBuilder().setGranted(false).setTerm(0).build();
  private static final Logger LOG = LoggerFactory.getLogger(PeerClient.class);
  private static final int CONNECT_TIMEOUT_MS = 1_000;
  private static final Duration SILENCE = Duration.ofSeconds(6);

  private final Map<Endpoint, Connection> connections = new ConcurrentHashMap<>();
  private final Map<Endpoint, Long> answeredNanos = new ConcurrentHashMap<>();
  private final Set<Endpoint> connecting = ConcurrentHashMap.newKeySet();
  private final ExecutorService connector =
      Executors.newCachedThreadPool(new NamedThreadFactory("replication-connect-", true));
  private volatile Predicate<RequestVoteRequest> mayStand = request -> false;
  private volatile LongConsumer sendingSnapshot = index -> {};
  private volatile @Nullable ReplicatorGroup replicators;

  PeerClient() {
    super(new com.alipay.remoting.rpc.RpcClient());
  }

  /** Until this is called, the replica asks for no votes. */
  void standOnlyIf(Predicate<RequestVoteRequest> condition) {
    mayStand = condition;
  }

  /** The listener gets the index of the snapshot's last entry, and must not block. */
  void whenSendingSnapshot(LongConsumer listener) {
    sendingSnapshot = listener;
  }

  /** JRaft shows them nowhere else. */
  ReplicatorGroup replicators() {
    return requireNonNull(replicators);
  }

  @Override
  public void registerConnectEventListener(ReplicatorGroup group) {
    replicators = group;
  }

  /** Bolt's own check logs a stack trace each time, which is each heartbeat to a dead peer. */
  @Override
  public boolean checkConnection(Endpoint peer) {
    Connection connection = connections.get(peer);
    return connection != null && connection.isFine() && connection.getChannel().isWritable();
  }

  @Override
  public boolean checkConnection(Endpoint peer, boolean createIfAbsent) {
    return checkConnection(peer);
  }

  /** Starts to connect in the background, unless that is done or under way. */
  void connect(Endpoint peer) {
    Connection known = connections.get(peer);
    if ((known == null || !known.isFine()) && connecting.add(peer)) {
      connector.execute(() -> connectNow(peer));
    }
  }

  private void connectNow(Endpoint peer) {
    try {
      // Bolt keeps for ever a connection that closed just as it opened, and then opens no other.
      closeConnection(peer);
      Connection connection = getRpcClient().getConnection(peer.toString(), CONNECT_TIMEOUT_MS);
      if (connection != null) {
        answeredNanos.put(peer, System.nanoTime());
        connections.put(peer, connection);
      }
    } catch (com.alipay.remoting.exception.RemotingException e) {
      if (connections.remove(peer) != null) {
        LOG.warn("Lost the replication connection to {}, and will keep trying", peer);
      }
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    } finally {
      connecting.remove(peer);
    }
  }

  @Override
  public void shutdown() {
    connector.shutdownNow();
    super.shutdown();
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
      throws InterruptedException, RemotingException {
    if (request instanceof ReadIndexRequest) {
      throw new RemotingException("Only a leader confirms, and only for itself.");
    }
    if (request instanceof RequestVoteRequest vote && !mayStand.test(vote)) {
      callback.executor().execute(() -> callback.complete(NO_VOTE, null));
      return;
    }
    if (!checkConnection(peer)) {
      throw new RemotingException("Not connected to " + peer);
    }
    if (request instanceof InstallSnapshotRequest install) {
      sendingSnapshot.accept(install.getMeta().getLastIncludedIndex());
    }
    super.invokeAsync(peer, request, context, watched(peer, callback), timeoutMs);
  }

  /**
   * Drops a connection on which nothing is answered. After a partition TCP may wait minutes before
   * it tries again, and all that is sent to a frozen peer piles up in memory.
   */
  private InvokeCallback watched(Endpoint peer, InvokeCallback callback) {
    return new InvokeCallback() {
      @Override
      public void complete(@Nullable Object result, @Nullable Throwable error) {
        long nowNanos = System.nanoTime();
        if (error == null) {
          answeredNanos.put(peer, nowNanos);
        } else if (nowNanos - answeredNanos.getOrDefault(peer, nowNanos) > SILENCE.toNanos()) {
          answeredNanos.put(peer, nowNanos);
          closeConnection(peer);
        }
        callback.complete(result, error);
      }

      @Override
      public Executor executor() {
        return callback.executor();
      }
    };
  }
}
