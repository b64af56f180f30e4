package io.fencepost.node.engine;

import com.google.common.collect.Sets;
import io.fencepost.node.health.Participation;
import io.fencepost.raft.Members;
import java.util.List;

/** What the node's {@link Health} sees of one replica. Any thread may call it. */
record Vitals(ReplicaHost host) implements Participation.Replica {
  @Override
  public List<String> voters() {
    Members members = host.status().latest().members();
    return members.voters().isEmpty()
        ? host.node.layoutOf(host.group).getReplicasList()
        : Services.names(Sets.union(members.voters(), members.outgoing()));
  }

  @Override
  public boolean isBehind() {
    return !host.lag.isKeepingUp() || !host.status().sound() || host.feed.isLoading();
  }

  @Override
  public boolean lacksRoomForCopy() {
    return host.fetcher.lacksRoom();
  }
}
