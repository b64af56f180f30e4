package io.fencepost.node.replication;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcClient;
import com.alipay.sofa.jraft.util.Endpoint;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All that one replica sends. It holds back what the replica must not ask for, and it never waits
 * for a connection, because JRaft sends while it holds the replica's lock.
 */
class PeerClient extends BoltRpcClient {
  private static final RequestVoteResponse NO_VOTE =
      RequestVoteResponse.newBuilder().setGranted(false).setTerm(0).build();

  private volatile Predicate<RequestVoteRequest> mayStand = request -> false;
  private volatile @Nullable ReplicatorGroup replicators;

  PeerClient() {
    super(new com.alipay.remoting.rpc.RpcClient());
  }

  /** Until this is called, the replica asks for no votes. */
  void standOnlyIf(Predicate<RequestVoteRequest> condition) {
    mayStand = condition;
  }

  /** JRaft shows them nowhere else. */
  ReplicatorGroup replicators() {
    return requireNonNull(replicators);
  }

  @Override
  public void registerConnectEventListener(ReplicatorGroup group) {
    replicators = group;
    super.registerConnectEventListener(group);
  }

  /** JRaft's only blocking call is a ping, which it sends to open a connection. */
  @Override
  public Object invokeSync(
      Endpoint peer, Object ping, @Nullable InvokeContext context, long timeoutMs) {
    return ErrorResponse.newBuilder().setErrorCode(checkConnection(peer, true) ? 0 : -1).build();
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
    if (!checkConnection(peer, true)) {
      throw new RemotingException("Not connected to " + peer);
    }
    super.invokeAsync(peer, request, context, callback, timeoutMs);
  }
}
