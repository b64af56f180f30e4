package io.fencepost.node.engine;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReshapeResponse;
import io.fencepost.raft.Goal;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.RaftReplica;
import io.fencepost.raft.ReplicaStatus;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a leader the {@link Goal} of a move, and says what the move still waits for. The leader
 * plans the steps. Any thread may call it.
 */
record Mover(ReplicaHost host) {
  CompletableFuture<ReshapeResponse> moveTowards(List<String> names) {
    if (names.isEmpty() || membersNamed(names).size() < names.size()) {
      return CompletableFuture.completedFuture(
          waiting("a charter in which " + names + " are distinct members"));
    }
    Goal goal = Goal.of(Services.ids(names));
    return host.ask(raft -> host.feed.ledTerm() == 0 ? waiting("a leader") : seek(raft, goal))
        .exceptionally(stopped -> waiting("a leader"));
  }

  Optional<List<Member>> votersForSplit() {
    ReplicaStatus status = host.status();
    Members members = status.latest().members();
    List<Member> voters = membersNamed(Services.names(members.seats()));
    boolean isCalm = members.isCalm() && status.latest().index() <= status.commitIndex();
    return host.feed.ledTerm() != 0 && isCalm && voters.size() == members.seats().size()
        ? Optional.of(voters)
        : Optional.empty();
  }

  private ReshapeResponse seek(RaftReplica raft, Goal goal) {
    raft.seek(goal);
    ReplicaStatus status = raft.status();
    Members members = status.latest().members();
    long index = status.latest().index();
    if (!areInPlace(members, goal) || index > status.commitIndex()) {
      String what = obstacle(members, goal);
      return waiting(host.saver.hasCutForRoom() ? what + ". " + SnapshotSaver.NO_ROOM : what);
    }
    // Until a voter has settled the new members, its restart may wait for those who have left.
    Set<NodeId> unsettled =
        Sets.filter(
            Maps.filterValues(raft.followers(), it -> it.commitIndex() < index).keySet(),
            node -> members.isVoter(node) && !isGivenUp(node));
    return unsettled.isEmpty()
        ? ReshapeResponse.newBuilder().setDone(true).build()
        : waiting(Services.names(unsettled) + " to learn of the new members").toBuilder()
            .setVotersInPlace(true)
            .build();
  }

  /** A suspended voter holds no move up, whether it is away or on its way back. */
  private static boolean areInPlace(Members members, Goal goal) {
    return !members.isJoint()
        && goal.voters().equals(members.seats())
        && members.suspended().containsAll(members.learners());
  }

  /** Of five voters, a second may be silent for good beside the one that is suspended. */
  private boolean isGivenUp(NodeId voter) {
    return host.silences.nanosOf(voter) >= host.node.settings().tolerance().suspendNanos();
  }

  private String obstacle(Members members, Goal goal) {
    Set<NodeId> concerned = Sets.union(goal.voters(), members.named());
    List<NodeId> silent = Reports.silent(host, Sets.difference(concerned, members.suspended()));
    Set<NodeId> learning = Sets.intersection(members.learners(), goal.voters());
    if (!silent.isEmpty()) {
      return Services.names(silent) + " to answer";
    } else if (!learning.isEmpty()) {
      return String.join(", ", Services.names(learning)) + " to catch up";
    } else if (!goal.voters().contains(host.node.self())) {
      return "one of " + Services.names(goal.voters()) + " to take over as leader";
    }
    return "a change of members to be committed";
  }

  private List<Member> membersNamed(List<String> names) {
    return host.node.charter().get().getMembersList().stream()
        .filter(member -> names.contains(member.getName()))
        .toList();
  }

  private static ReshapeResponse waiting(String what) {
    return ReshapeResponse.newBuilder().setWaiting(what).build();
  }
}
