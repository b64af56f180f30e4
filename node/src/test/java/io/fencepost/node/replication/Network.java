package io.fencepost.node.replication;

import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The real transport, but a test can drop the requests of one replica to another. */
@SPI(priority = 2)
public final class Network extends PeerRpcFactory {
  /** Drops the requests of that type which a replica below that folder sends to that address. */
  record Cut(String fromFolder, String toAddress, Class<?> type) {}

  static final Set<Cut> CUTS = ConcurrentHashMap.newKeySet();

  /** The requests for each key's address arrive at its value's. */
  static final Map<String, String> DETOURS = new ConcurrentHashMap<>();

  /** How long a replica waits before it fetches each part of a snapshot. */
  static volatile Duration copyPause = Duration.ZERO;

  /** Sees each request for a part of a snapshot. It may keep the means to send it, and say yes. */
  static volatile BiPredicate<GetFileRequest, Callable<?>> holdsPart = (part, send) -> false;

  private static final Set<String> SWALLOWING = ConcurrentHashMap.newKeySet();

  /** The sender hears neither an answer nor a timeout, and so waits for good. */
  static void swallowNextEntriesTo(String address) {
    SWALLOWING.add(address);
  }

  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new PeerClient() {
      private volatile String folder = "";

      @Override
      public boolean init(RpcOptions options) {
        folder = ((NodeOptions) options).getLogUri();
        return super.init(options);
      }

      @Override
      public void invokeAsync(
          Endpoint peer,
          Object request,
          @Nullable InvokeContext context,
          InvokeCallback callback,
          long timeoutMs)
          throws RemotingException {
        for (Cut cut : CUTS) {
          if (folder.startsWith(cut.fromFolder())
              && peer.toString().equals(cut.toAddress())
              && cut.type().isInstance(request)) {
            throw new RemotingException("Cut by the test");
          }
        }
        if (request instanceof AppendEntriesRequest append
            && append.getEntriesCount() > 0
            && SWALLOWING.remove(peer.toString())) {
          return;
        }
        if (request instanceof GetFileRequest) {
          Uninterruptibles.sleepUninterruptibly(copyPause);
        }
        Callable<Boolean> send =
            () -> {
              super.invokeAsync(peer, request, context, callback, timeoutMs);
              return true;
            };
        if (request instanceof GetFileRequest part && holdsPart.test(part, send)) {
          return;
        }
        String detour = DETOURS.get(peer.toString());
        Endpoint reached = detour == null ? peer : Group.peer(detour).getEndpoint();
        if (detour != null) {
          connectForCalls(reached);
        }
        super.invokeAsync(reached, request, context, callback, timeoutMs);
      }
    };
  }
}
