package io.fencepost.node.engine;

import com.google.common.collect.Sets;
import io.fencepost.node.charter.Histories;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ShardLeader;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.ReplicaStatus;
import io.fencepost.raft.Role;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells operators of one replica. Any thread may call it. */
final class Reports {
  private static final Logger LOG = LoggerFactory.getLogger(Reports.class);
  private static final long LONG_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private Reports() {}

  static ReplicaReport of(ReplicaHost host) {
    ReplicaStatus status = host.status();
    Members members = status.latest().members();
    Members settled = status.settled().members();
    // One that is being suspended passes for a voter for as long as a restart would wait for it.
    Set<NodeId> suspended = Sets.filter(members.suspended(), node -> !settled.isVoter(node));
    Set<NodeId> voters =
        Sets.difference(Sets.union(members.seats(), members.outgoing()), suspended);
    ReplicaReport.Builder report =
        ReplicaReport.newBuilder()
            .setShard(host.group)
            .setHistory(host.history())
            .setSealed(host.node.seals().hold(host.node.charter().get(), host.group))
            .setTerm(status.term())
            .setLeader(host.log().leader().map(ShardLeader::getNode).orElse(""))
            .setCommittedIndex(status.commitIndex())
            .addAllVoters(Services.names(voters))
            .addAllSuspended(Services.names(suspended))
            .addAllLearners(Services.names(members.learners()));
    if (status.leader() == null) {
      report
          .addAllWaitingFor(Services.names(awaited(host, status)))
          .addAllLostDisks(Services.names(status.lostDisks()));
    }
    boolean takesPart = !host.participation.standsAside();
    if (host.isStopped() || status.role() == Role.RECOVERING || status.role() == Role.REMOVED) {
      report.setRole(ReplicaReport.Role.WAITING);
    } else if (takesPart && status.role() == Role.LEADER) {
      report
          .setRole(ReplicaReport.Role.LEADER)
          .setSnapshotBytes(host.files.snapshotBytes())
          .addAllSilentVoters(Services.names(longSilent(host, members.seats())));
    } else if (takesPart && !new Vitals(host).isBehind()) {
      report.setRole(ReplicaReport.Role.FOLLOWER);
    } else {
      report
          .setRole(ReplicaReport.Role.CATCHING_UP)
          .setTargetIndex(host.lag.leaderIndex())
          .setCopiedBytes(host.fetcher.copiedBytes());
    }
    return report.build();
  }

  static void logChange(int group, ReplicaStatus before, ReplicaStatus now) {
    if (now.role() == Role.REMOVED) {
      LOG.info("Shard {} has no replica on this node any more", group);
    } else if (now.role() == Role.LEADER && !before.latest().equals(now.latest())) {
      LOG.info("Shard {} changes to voters {}", group, now.latest().members());
    } else {
      LOG.debug("Shard {} is now {}", group, now);
    }
  }

  /** An empty replica knows no members yet, and waits for any of those whom the charter names. */
  private static Collection<NodeId> awaited(ReplicaHost host, ReplicaStatus status) {
    if (status.role() != Role.RECOVERING) {
      // Any one voter may be the only holder of a new history's origin.
      boolean isUnbegun =
          status.term() == Starts.ORIGIN.term()
              && Histories.originOf(host.node.charter().get(), host.group).isPresent();
      // Each round of a review begins with nobody heard.
      return silent(host, isUnbegun ? status.settled().members().voters() : status.waitingFor());
    }
    return status.waitingFor().isEmpty()
            && status.lostDisks().isEmpty()
            && status.settled().index() == 0
        ? silent(host, Services.ids(host.node.layoutOf(host.group).getReplicasList()))
        : status.waitingFor();
  }

  static List<NodeId> silent(ReplicaHost host, Collection<NodeId> nodes) {
    return nodes.stream().filter(it -> !it.equals(host.node.self()) && !host.isAlive(it)).toList();
  }

  private static List<NodeId> longSilent(ReplicaHost host, Collection<NodeId> nodes) {
    return silent(host, nodes).stream()
        .filter(it -> host.silences.nanosOf(it) >= LONG_SILENCE_NANOS)
        .toList();
  }
}
