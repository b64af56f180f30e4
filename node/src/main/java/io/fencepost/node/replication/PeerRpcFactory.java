package io.fencepost.node.replication;

import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.impl.BoltRaftRpcFactory;
import com.alipay.sofa.jraft.util.SPI;

/** Makes JRaft send through {@link PeerClient}. Public only for JRaft's service loader. */
@SPI(priority = 1)
public class PeerRpcFactory extends BoltRaftRpcFactory {
  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new PeerClient();
  }
}
