package io.fencepost.node.replication;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import io.fencepost.protocol.ReplicaCall;
import io.fencepost.protocol.ReplicaCall.Purpose;
import io.fencepost.protocol.ReplicaMark;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** One replica's calls to the others, at most one open to each. A failed call is simply dropped. */
final class Calls {
  private static final int TIMEOUT_MS = 3_000;

  private final Group group;
  private final GuardedNode node;
  private final Set<String> open = ConcurrentHashMap.newKeySet();

  Calls(Group group, GuardedNode node) {
    this.group = group;
    this.node = node;
  }

  void send(String recipient, Purpose purpose, Consumer<ReplicaMark> answered) {
    if (!open.add(recipient)) {
      return;
    }
    ReplicaCall call =
        ReplicaCall.newBuilder()
            .setGroup(group.id())
            .setSender(group.self())
            .setPurpose(purpose)
            .build();
    var done =
        new RpcResponseClosureAdapter<ReplicaMark>() {
          @Override
          public void run(Status status) {
            open.remove(recipient);
            if (status.isOk()) {
              answered.accept(getResponse());
            }
          }
        };
    node.getRpcService()
        .invokeWithDone(group.peer(recipient).getEndpoint(), call, done, TIMEOUT_MS);
  }
}
