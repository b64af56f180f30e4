package io.fencepost.node.engine;

import io.fencepost.node.log.Wanted;
import io.fencepost.node.transport.Receiver;
import io.fencepost.node.transport.Receiver.Led;
import io.fencepost.protocol.PeerWire.Digest;
import io.fencepost.raft.Envelope;
import io.fencepost.raft.Lead;
import io.fencepost.raft.Message;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.ReplicaStatus;
import io.fencepost.raft.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Brings what the transport hears to the replicas that it concerns. */
record Reception(Services node, Hosts hosts, Wanted wanted) implements Receiver {
  @Override
  public void received(int group, Envelope envelope) {
    ReplicaHost host = hosts.get(group);
    if (host != null) {
      host.receive(envelope);
    } else if (envelope.message() instanceof Message.VoteRequest) {
      hosts.keepForNextHost(group, envelope);
    }
    if (envelope.message().callsForReplica()
        && envelope.to().equals(node.self())
        && lacksOwner(host)) {
      wanted.again(group);
    }
  }

  /** A tombstone that is called first finds out whether the caller is out of date. */
  private static boolean lacksOwner(@Nullable ReplicaHost host) {
    return host == null || (host.feed.listener() == null && host.replica.role() == Role.FOLLOWER);
  }

  @Override
  public void peerChanged(int loop, NodeId peer) {
    for (ReplicaHost host : hosts.onLoop(loop)) {
      if (host.status().latest().members().lists(peer)) {
        host.silences.peerChanged(peer);
      }
      host.now(
          raft -> {
            host.leadership.review();
            raft.peerChanged(peer);
          });
    }
  }

  @Override
  public Map<Integer, Led> leads(int loop, NodeId peer) {
    Map<Integer, Led> leads = new HashMap<>();
    for (ReplicaHost host : hosts.onLoop(loop)) {
      Lead lead = host.replica.leadOf(peer);
      if (!lead.equals(Lead.NONE)) {
        leads.put(host.group, new Led(host.history(), lead));
      }
    }
    return leads;
  }

  @Override
  public void peerLeads(int loop, NodeId peer, Digest digest) {
    for (ReplicaHost host : hosts.onLoop(loop)) {
      ReplicaStatus status = host.status();
      if (peer.equals(status.leader())) {
        digest
            .of(host.group, host.history())
            .filter(
                it -> it.term() != status.term() || it.committed().index() > status.commitIndex())
            .ifPresent(
                news -> {
                  host.lag.hear(news.committed().index());
                  host.now(raft -> raft.peerLeads(peer, news));
                });
      }
    }
  }

  @Override
  public Optional<Path> lend(NodeId to, int group, long history, long index) {
    ReplicaHost host = hosts.get(group);
    if (host == null || host.history() != history || host.isStopped() || index == 0) {
      return Optional.empty();
    }
    host.saver.lent(index);
    return host.files.lend(index);
  }

  @Override
  public void couldNotLend(int group, long index, IOException failure) {
    Optional.ofNullable(hosts.get(group)).ifPresent(it -> it.files.couldNotRead(index, failure));
  }

  @Override
  public boolean hasRoomForCopy(int group, long lackingBytes, long copiedBytes) {
    ReplicaHost host = hosts.get(group);
    return host != null && host.fetcher.hasRoomFor(lackingBytes, copiedBytes);
  }
}
