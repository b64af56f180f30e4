package io.fencepost.node.engine;

import com.google.common.collect.Sets;
import io.fencepost.node.health.Participation;
import io.fencepost.raft.Members;
import java.util.List;

/** What the node's {@link Health} sees of one replica. The thread that judges owns it. */
final class Vitals implements Participation.Replica {
  private final ReplicaHost host;

  /** The voters are asked for twenty times a second, and seldom change. */
  private Members known = Members.NOBODY;

  private List<String> voters = List.of();

  Vitals(ReplicaHost host) {
    this.host = host;
  }

  @Override
  public List<String> voters() {
    Members members = host.status().latest().members();
    if (!members.equals(known)) {
      known = members;
      voters = Services.names(Sets.union(members.voters(), members.outgoing()));
    }
    return voters.isEmpty() ? host.node.layoutOf(host.group).getReplicasList() : voters;
  }

  @Override
  public boolean isBehind() {
    return host.status().settled().members().suspended().contains(host.node.self())
        || !host.lag.isKeepingUp()
        || !host.status().sound()
        || host.feed.isLoading();
  }

  @Override
  public boolean lacksRoomForCopy() {
    return host.fetcher.lacksRoom();
  }
}
