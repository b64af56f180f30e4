package io.fencepost.node.replication;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import io.fencepost.node.fitness.Condition;
import io.fencepost.node.replication.GuardedNode.Heard;
import io.fencepost.protocol.ReplicaCall.Purpose;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReplicaReport.Role;
import java.time.Duration;
import java.util.Optional;

/** What a replica does of its own accord: asks around, watches itself keep up, seeks to lead. */
final class Upkeep {
  /** After a start, the replica that should lead gets the first try, which saves a hand-back. */
  private static final Duration HEAD_START = Duration.ofMillis(1_500);

  private final Group group;
  private final GuardedNode node;
  private final RestartGuard guard;
  private final ReplicaFolder folder;
  private final ReplicaStorage storage;
  private final ListenerMachine machine;
  private final Condition condition;
  private final Calls calls;
  private final Inquiry inquiry;
  private final Candidacy candidacy = new Candidacy();
  private final Progress progress = new Progress(System.nanoTime());
  private volatile long lastWaitingNanos = System.nanoTime();
  private volatile boolean leaving;
  private volatile long committedIndex;
  private volatile long copiedBytes;

  Upkeep(
      Group group,
      GuardedNode node,
      RestartGuard guard,
      ReplicaFolder folder,
      ReplicaStorage storage,
      ListenerMachine machine,
      Inquiry inquiry,
      Condition condition) {
    this.condition = condition;
    this.group = group;
    this.node = node;
    this.guard = guard;
    this.folder = folder;
    this.storage = storage;
    this.machine = machine;
    this.inquiry = inquiry;
    this.calls = new Calls(group, node);
  }

  /** From now on the replica does not seek to lead. */
  void leave() {
    leaving = true;
  }

  boolean mayStand(RequestVoteRequest own) {
    boolean yields =
        !group.shouldLead()
            && !node.hasEverFollowed()
            && System.nanoTime() - lastWaitingNanos < HEAD_START.toNanos();
    boolean stands =
        !node.standsAside()
            && node.guardLetsStand(own)
            && !(own.getPreVote() && (yields || leaving || node.bearsWithLeader()));
    if (stands && !own.getPreVote()) {
      EngineFields.waitForVotes(node, candidacy.patienceMs(own.getTerm(), own.getLastLogTerm()));
    }
    return stands;
  }

  /** Called by one thread. */
  void tick(long nowNanos) {
    committedIndex = node.getLastCommittedIndex();
    node.holdBackIfSoleVoterBelowFloor();
    node.watchForAbsence();
    Optional<Heard> heard = node.heardLately();
    if (guard.isWaiting()) {
      lastWaitingNanos = nowNanos;
      progress.leaderless(nowNanos);
      inquiry.seekFloor(nowNanos);
    } else if (node.standsAside()) {
      progress.absent(nowNanos);
      inquiry.review(nowNanos);
    } else if (node.isLeader(false)) {
      inquiry.rest();
      progress.leading(nowNanos);
    } else if (heard.isPresent()) {
      inquiry.rest();
      follow(nowNanos, heard.get());
    } else {
      progress.leaderless(nowNanos);
      inquiry.review(nowNanos);
    }
  }

  /** Whether it leads, or replays without delay what a leader commits. */
  boolean isKeepingUp() {
    return progress.isKeepingUp() && (node.isLeader(false) || node.heardLately().isPresent());
  }

  /** Unlike {@link #isKeepingUp}, it does not change just because the leader has fallen silent. */
  boolean isBehind() {
    return !progress.isKeepingUp() || folder.disk() == Disk.LOST;
  }

  private void follow(long nowNanos, Heard leader) {
    // Its log may not name the leader yet, and it fetches snapshots from there.
    node.client().connect(Group.peer(leader.address()).getEndpoint());
    if (node.isReceivingSnapshot()) {
      copiedBytes = storage.copiedBytes();
    } else if (progress.isKeepingUp()) {
      copiedBytes = 0;
    }
    progress.following(nowNanos, leader.committedIndex(), node.getLastAppliedLogIndex());
    boolean expectsMore = committedIndex < leader.committedIndex() && !machine.isLoading();
    long received =
        committedIndex + node.getLastLogIndex() + node.getLastAppliedLogIndex() + copiedBytes;
    if (progress.hasStalled(nowNanos, expectsMore, received)) {
      call(leader, Purpose.RESUME_SENDING);
    } else if (wantsToLead() && progress.shouldTakeOver(nowNanos)) {
      // Asking, rather than being chosen, proves that messages pass both ways.
      call(leader, Purpose.TAKE_OVER);
    }
  }

  /** A leader that cannot reach a peer leaves it behind, and the shard one fault from stopping. */
  private boolean wantsToLead() {
    Lineup lineup = storage.configurations().latest();
    return group.shouldLead()
        && !leaving
        && !condition.isCutFromADatabase()
        && lineup.voters().contains(group.self())
        && lineup.learners().isEmpty()
        && lineup.voters().stream()
            .filter(voter -> !voter.equals(group.self()))
            .allMatch(voter -> node.client().checkConnection(Group.peer(voter).getEndpoint()))
        && progress.isKeepingUp()
        && node.isBack()
        && machine.isReadyToLead();
  }

  private void call(Heard leader, Purpose purpose) {
    calls.send(leader.address(), purpose, false, mark -> {});
  }

  /** The role and its details. It takes none of JRaft's locks. */
  ReplicaReport.Builder report() {
    Lineup lineup = storage.configurations().latest();
    ReplicaReport.Builder report =
        ReplicaReport.newBuilder()
            .addAllVoters(group.namesAt(lineup.allVoters()))
            .addAllLearners(group.namesAt(lineup.learners()))
            .setCommittedIndex(Math.max(committedIndex, machine.passedIndex()));
    if (guard.isWaiting()) {
      return report
          .setRole(Role.WAITING)
          .addAllWaitingFor(inquiry.waitingFor())
          .addAllLostDisks(group.namesAt(guard.lostDisks()));
    }
    if (node.isLeader(false) && !node.standsAside()) {
      return report.setRole(Role.LEADER).setSnapshotBytes(storage.snapshotBytes());
    }
    if (!isBehind() && !node.standsAside()) {
      return report.setRole(Role.FOLLOWER);
    }
    long targetIndex =
        node.heardLately().map(Heard::committedIndex).orElse(guard.floor().logIndex());
    return report
        .setRole(Role.CATCHING_UP)
        .addAllWaitingFor(inquiry.silentInReview())
        .addAllLostDisks(inquiry.lostInReview())
        .setTargetIndex(targetIndex)
        .setCopiedBytes(copiedBytes);
  }
}
