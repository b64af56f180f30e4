package io.fencepost.node.replication;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import io.fencepost.node.replication.GuardedNode.Heard;
import io.fencepost.protocol.ReplicaCall.Purpose;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReplicaReport.Role;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a replica does of its own accord: learns its floor, watches itself keep up, seeks to lead.
 */
final class Upkeep {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);

  /** After a start, the replica that should lead gets the first try, which saves a hand-back. */
  private static final Duration HEAD_START = Duration.ofMillis(1_500);

  private static final Duration REMINDER = Duration.ofSeconds(10);

  /** How often a replica without a leader asks whether its floor still exists. */
  private static final Duration FLOOR_REVIEW = Duration.ofSeconds(3);

  private final Group group;
  private final GuardedNode node;
  private final RestartGuard guard;
  private final ReplicaFolder folder;
  private final ReplicaStorage storage;
  private final ListenerMachine machine;
  private final Calls calls;
  private final Progress progress = new Progress(System.nanoTime());
  private long remindedNanos = System.nanoTime();
  private long reviewedNanos = System.nanoTime();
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
      ListenerMachine machine) {
    this.group = group;
    this.node = node;
    this.guard = guard;
    this.folder = folder;
    this.storage = storage;
    this.machine = machine;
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
    return node.guardLetsStand(own) && !(own.getPreVote() && (yields || leaving));
  }

  /** Called by one thread. */
  void tick(long nowNanos) {
    committedIndex = node.getLastCommittedIndex();
    Optional<Heard> heard = node.heardLately();
    if (guard.isWaiting()) {
      progress.leaderless(nowNanos);
      askForMarks(nowNanos);
    } else if (node.isLeader(false)) {
      progress.leading(nowNanos);
    } else if (heard.isPresent()) {
      follow(nowNanos, heard.get());
    } else {
      progress.leaderless(nowNanos);
      reviewFloor(nowNanos);
    }
  }

  /**
   * The floor may be an entry that was never committed, on a disk that has been lost since. Nobody
   * could then ever be elected. So a replica below its floor asks all the others again.
   */
  private void reviewFloor(long nowNanos) {
    if (nowNanos - reviewedNanos < FLOOR_REVIEW.toNanos()) {
      return;
    }
    reviewedNanos = nowNanos;
    Mark own = storage.syncedMark();
    if (guard.acceptsLogOf(own)) {
      return;
    }
    RestartGuard review = guard.forReview();
    review.hear(group.self(), own, folder.disk());
    for (String other : group.others()) {
      calls.send(
          other,
          Purpose.LEARN_MARK,
          mark -> {
            review.hear(other, Mark.of(mark), Disk.of(mark));
            if (guard.lowerTo(review.floor())) {
              LOG.warn(
                  "Shard {}: a replica has lost the end of its log, which no other has. The shard"
                      + " goes on from entry {}. Nothing acknowledged is lost, unless two disks were.",
                  group.shard(),
                  review.floor().logIndex());
            }
          });
    }
  }

  private void askForMarks(long nowNanos) {
    lastWaitingNanos = nowNanos;
    for (String other : guard.waitingFor()) {
      calls.send(
          other, Purpose.LEARN_MARK, mark -> guard.hear(other, Mark.of(mark), Disk.of(mark)));
    }
    if (nowNanos - remindedNanos > REMINDER.toNanos()) {
      remindedNanos = nowNanos;
      sayWhyItWaits();
    }
  }

  private void sayWhyItWaits() {
    List<String> lostDisks = guard.lostDisks();
    if (lostDisks.isEmpty()) {
      LOG.warn(
          "Shard {} waits for {}. It takes no part until all its replicas have answered, and one of them has its data.",
          group.shard(),
          guard.waitingFor());
    } else {
      LOG.warn(
          "Shard {} waits, because {} have lost their disks. `fencepost status` says what to do.",
          group.shard(),
          lostDisks);
    }
  }

  private void follow(long nowNanos, Heard leader) {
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
    return group.shouldLead()
        && !leaving
        && machine.isReadyToLead()
        && group.otherPeers().stream()
            .allMatch(peer -> node.client().checkConnection(peer.getEndpoint()));
  }

  private void call(Heard leader, Purpose purpose) {
    group.nodeAt(leader.address()).ifPresent(name -> calls.send(name, purpose, mark -> {}));
  }

  /** The role and its details. It takes none of JRaft's locks. */
  ReplicaReport.Builder report() {
    ReplicaReport.Builder report =
        ReplicaReport.newBuilder()
            .setCommittedIndex(Math.max(committedIndex, machine.passedIndex()));
    if (guard.isWaiting()) {
      return report
          .setRole(Role.WAITING)
          .addAllWaitingFor(guard.waitingFor())
          .addAllLostDisks(guard.lostDisks());
    }
    if (node.isLeader(false)) {
      return report.setRole(Role.LEADER).setSnapshotBytes(storage.snapshotBytes());
    }
    if (progress.isKeepingUp() && folder.disk() != Disk.LOST) {
      return report.setRole(Role.FOLLOWER);
    }
    long targetIndex =
        node.heardLately().map(Heard::committedIndex).orElse(guard.floor().logIndex());
    return report.setRole(Role.CATCHING_UP).setTargetIndex(targetIndex).setCopiedBytes(copiedBytes);
  }
}
