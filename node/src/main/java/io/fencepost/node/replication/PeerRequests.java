package io.fencepost.node.replication;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RaftServerService;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.impl.core.GetFileRequestProcessor;
import com.alipay.sofa.jraft.rpc.impl.core.InstallSnapshotRequestProcessor;
import com.alipay.sofa.jraft.rpc.impl.core.NodeRequestProcessor;
import com.alipay.sofa.jraft.rpc.impl.core.RequestVoteRequestProcessor;
import com.alipay.sofa.jraft.rpc.impl.core.TimeoutNowRequestProcessor;
import com.google.protobuf.Message;
import io.fencepost.protocol.ReplicaCall;
import io.fencepost.protocol.ReplicaMark;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Answers what arrives on one wire. Entries, heartbeats and confirmations are taken in order, on
 * the wire's own thread. All else may wait for a disk, and gets another.
 */
final class PeerRequests implements Wire.Receiver {
  private static final ErrorResponse NOT_READY =
      ErrorResponse.newBuilder()
          .setErrorCode(RaftError.EAGAIN.getNumber())
          .setErrorMsg("No such replica is ready here.")
          .build();

  private final Wire wire;
  private final Executor handlers;
  private final Function<ReplicaCall, Optional<ReplicaMark>> answer;
  private final Consumer<String> leaderHeard;
  private final Beats beats;
  private final Appends appends = new Appends();

  PeerRequests(
      Wire wire,
      Executor handlers,
      Function<ReplicaCall, Optional<ReplicaMark>> answer,
      Consumer<String> leaderHeard,
      Beats beats) {
    this.beats = beats;
    this.wire = wire;
    this.handlers = handlers;
    this.answer = answer;
    this.leaderHeard = leaderHeard;
  }

  @Override
  public void received(long call, Message request) {
    if (call == PeerServer.BEAT && request instanceof ReplicaMark beat) {
      if (!beats.accept(beat)) {
        wire.close();
      }
      return;
    }
    Reply reply = new Reply(wire, call);
    if (request instanceof AppendEntriesRequest
        || (request instanceof ReplicaCall own
            && own.getPurpose() == ReplicaCall.Purpose.CONFIRM)) {
      handle(request, reply);
      return;
    }
    try {
      handlers.execute(() -> handle(request, reply));
    } catch (RejectedExecutionException closingOrFull) {
      reply.sendResponse(NOT_READY);
    }
  }

  private void handle(Message request, Reply reply) {
    if (request instanceof AppendEntriesRequest append) {
      if (append.getEntriesCount() == 0) {
        leaderHeard.accept(append.getGroupId());
      }
      appends.handleRequest(reply, append);
    } else if (request instanceof ReplicaCall call) {
      reply.sendResponse(answer.apply(call).map(Message.class::cast).orElse(NOT_READY));
    } else if (request instanceof RequestVoteRequest vote) {
      new RequestVoteRequestProcessor(handlers).handleRequest(reply, vote);
    } else if (request instanceof TimeoutNowRequest transfer) {
      new TimeoutNowRequestProcessor(handlers).handleRequest(reply, transfer);
    } else if (request instanceof InstallSnapshotRequest snapshot) {
      new InstallSnapshotRequestProcessor(handlers).handleRequest(reply, snapshot);
    } else if (request instanceof GetFileRequest chunk) {
      new GetFileRequestProcessor(handlers).handleRequest(reply, chunk);
    } else {
      wire.close();
    }
  }

  private record Reply(Wire wire, long call) implements RpcContext {
    @Override
    public void sendResponse(Object response) {
      wire.send(call, (Message) response);
    }

    @Override
    public Connection getConnection() {
      throw new UnsupportedOperationException("Only JRaft's own processor of entries asks.");
    }

    @Override
    public String getRemoteAddress() {
      return "a replica";
    }
  }

  /** Answers may leave in any order, because the leader sorts them. */
  private static final class Appends extends NodeRequestProcessor<AppendEntriesRequest> {
    Appends() {
      super(Runnable::run, AppendEntriesResponse.getDefaultInstance());
    }

    @Override
    protected Message processRequest0(
        RaftServerService node, AppendEntriesRequest request, RpcRequestClosure done) {
      if (node instanceof GuardedNode own) {
        own.awaitRoomFor(request);
      }
      return node.handleAppendEntriesRequest(request, done);
    }

    @Override
    protected String getPeerId(AppendEntriesRequest request) {
      return request.getPeerId();
    }

    @Override
    protected String getGroupId(AppendEntriesRequest request) {
      return request.getGroupId();
    }

    @Override
    public String interest() {
      return AppendEntriesRequest.class.getName();
    }
  }
}
