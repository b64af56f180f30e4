package io.fencepost.node.replication;

import com.alipay.remoting.rpc.RpcServer;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.ProtobufMsgFactory;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequestProcessor;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcServer;
import com.alipay.sofa.jraft.rpc.impl.core.GetFileRequestProcessor;
import com.alipay.sofa.jraft.rpc.impl.core.InstallSnapshotRequestProcessor;
import com.alipay.sofa.jraft.rpc.impl.core.RequestVoteRequestProcessor;
import com.alipay.sofa.jraft.rpc.impl.core.TimeoutNowRequestProcessor;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.NamedThreadFactory;
import com.google.common.base.Throwables;
import com.google.protobuf.Message;
import io.fencepost.protocol.ReplicaCall;
import io.fencepost.protocol.ReplicaMark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The node's replication port, for all its shards. It is built by hand, because JRaft's own listens
 * on every interface and lets anyone change a group's members.
 */
final class PeerServer implements AutoCloseable {
  private static final int MAX_HANDLER_THREADS = 128;

  private final Endpoint address;
  private final BoltRpcServer server;

  /** No queue: receiving a snapshot takes a thread for minutes, and a vote must not wait for it. */
  private final ExecutorService handlers =
      new ThreadPoolExecutor(
          1,
          MAX_HANDLER_THREADS,
          30,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new NamedThreadFactory("replication-call-", true));

  private final AppendProcessor appends = new AppendProcessor(handlers);

  PeerServer(
      Endpoint address, String listenHost, Function<ReplicaCall, Optional<ReplicaMark>> answer) {
    ProtobufMsgFactory.load();
    CallSerializer.register();
    this.address = address;
    server = new BoltRpcServer(new RpcServer(listenHost, address.getPort(), true));
    server.registerProcessor(appends);
    server.registerProcessor(new RequestVoteRequestProcessor(handlers));
    server.registerProcessor(new TimeoutNowRequestProcessor(handlers));
    server.registerProcessor(new InstallSnapshotRequestProcessor(handlers));
    server.registerProcessor(new GetFileRequestProcessor(handlers));
    server.registerProcessor(new CallProcessor(handlers, answer));
    try {
      server.init(null);
    } catch (RuntimeException e) {
      handlers.shutdown();
      throw new UncheckedIOException(
          "Cannot listen for replication on %s:%d (%s). Stop what uses that port, or change replication_address."
              .formatted(listenHost, address.getPort(), Throwables.getRootCause(e).getMessage()),
          new IOException(e));
    }
    NodeManager.getInstance().addAddress(address);
  }

  @Override
  public void close() {
    NodeManager.getInstance().removeAddress(address);
    server.shutdown();
    appends.close();
    handlers.shutdown();
  }

  private static final class CallProcessor extends RpcRequestProcessor<ReplicaCall> {
    private static final ErrorResponse NO_MARK =
        ErrorResponse.newBuilder()
            .setErrorCode(RaftError.EAGAIN.getNumber())
            .setErrorMsg("No such replica is ready here.")
            .build();

    private final Function<ReplicaCall, Optional<ReplicaMark>> answer;

    CallProcessor(ExecutorService handlers, Function<ReplicaCall, Optional<ReplicaMark>> answer) {
      super(handlers, ErrorResponse.getDefaultInstance());
      this.answer = answer;
    }

    @Override
    public Message processRequest(ReplicaCall call, RpcRequestClosure done) {
      return answer.apply(call).map(Message.class::cast).orElse(NO_MARK);
    }

    @Override
    public String interest() {
      return ReplicaCall.class.getName();
    }
  }
}
