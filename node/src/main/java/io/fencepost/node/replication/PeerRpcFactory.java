package io.fencepost.node.replication;

import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;

/** Makes JRaft send through {@link PeerClient}. Public only for JRaft's service loader. */
@SPI(priority = 1)
public class PeerRpcFactory implements RaftRpcFactory {
  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new PeerClient();
  }

  @Override
  public RpcServer createRpcServer(Endpoint address, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("A node listens through PeerServer.");
  }

  /** {@link Frames} has its own list. */
  @Override
  public void registerProtobufSerializer(String className, Object... defaultInstance) {}
}
