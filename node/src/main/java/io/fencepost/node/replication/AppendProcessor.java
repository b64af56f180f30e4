package io.fencepost.node.replication;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.rpc.RaftServerService;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequestHeader;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.impl.core.NodeRequestProcessor;
import com.alipay.sofa.jraft.util.NamedThreadFactory;
import com.google.protobuf.Message;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Takes entries and heartbeats in the order they arrive, on one thread for each shard. Answers may
 * leave in any order, because the leader sorts them.
 *
 * <p>JRaft's own processor ties its thread to a connection. If that closes while requests are
 * queued, the two deadlock for 15 s, and the node hears no leader meanwhile.
 */
final class AppendProcessor extends NodeRequestProcessor<AppendEntriesRequest> {
  private static final int MAX_QUEUED = 4_096;

  private final Map<String, ExecutorService> threadsByGroup = new ConcurrentHashMap<>();

  /** Requests for a group that is not here are refused on the given executor. */
  AppendProcessor(Executor strangers) {
    super(strangers, AppendEntriesResponse.getDefaultInstance());
  }

  @Override
  public ExecutorSelector executorSelector() {
    return (type, header) -> {
      String group = ((AppendEntriesRequestHeader) header).getGroupId();
      return NodeManager.getInstance().getNodesByGroupId(group) == null
          ? executor()
          : threadsByGroup.computeIfAbsent(group, unused -> newThread());
    };
  }

  private static ExecutorService newThread() {
    return new ThreadPoolExecutor(
        1,
        1,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(MAX_QUEUED),
        new NamedThreadFactory("replication-append-", true));
  }

  @Override
  protected Message processRequest0(
      RaftServerService node, AppendEntriesRequest request, RpcRequestClosure done) {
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

  void close() {
    threadsByGroup.values().forEach(ExecutorService::shutdown);
  }
}
