package io.fencepost.node.replication;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.impl.AbstractClientService;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.health.Participation;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** JRaft's replica, with the {@link RestartGuard} in front of everything that makes a promise. */
final class GuardedNode extends NodeImpl {
  /** The latest message from a leader that this replica follows. */
  record Heard(String address, long term, long committedIndex, long atNanos) {}

  private static final Logger LOG = LoggerFactory.getLogger(GuardedNode.class);
  private static final ErrorResponse NOT_NOW =
      ErrorResponse.newBuilder()
          .setErrorCode(RaftError.EBUSY.getNumber())
          .setErrorMsg("This replica is not ready.")
          .build();
  private static final long SYNC_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(Engine.STEP_DOWN_MS);
  private static final long BRIEF_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int REWIND_MS = 25;
  private static final int TURN_MS = 125;

  private final Group group;
  private final RestartGuard guard;
  private final Absence absence;
  private final ReplicaFolder folder;
  private final ReplicaStorage storage;
  private final Participation participation;
  private volatile @Nullable Heard heard;
  private volatile LongSupplier passedIndex = () -> 0;
  private volatile long snapshotTargetIndex;
  private volatile long rewoundNanos = System.nanoTime();

  GuardedNode(
      Group group,
      RestartGuard guard,
      Absence absence,
      ReplicaFolder folder,
      ReplicaStorage storage,
      Participation participation) {
    super(group.id(), Group.peer(group.self()));
    this.participation = participation;
    this.group = group;
    this.guard = guard;
    this.absence = absence;
    this.folder = folder;
    this.storage = storage;
  }

  /**
   * A sole voter needs no pre-vote, so each try that its guard turns down would use up a term, and
   * keep the voters that it has forgotten from being elected. Call it more often than the timer.
   */
  void holdBackIfSoleVoterBelowFloor() {
    if (storage.configurations().latest().allVoters().equals(List.of(group.self()))
        && !guard.acceptsLogOf(storage.syncedMark())) {
      resetElectionTimeoutMs(Engine.ELECTION_TIMEOUT_MS);
    }
  }

  /** Stands without waiting for the timer, if it still follows nobody in that term. */
  void standNow(long term) {
    TimeoutNowRequest request =
        TimeoutNowRequest.newBuilder()
            .setGroupId(group.id())
            .setServerId(group.self())
            .setPeerId(group.self())
            .setTerm(term)
            .build();
    handleTimeoutNowRequest(
        request,
        new RpcRequestClosure(null, null) {
          @Override
          public void sendResponse(Message unheard) {}
        });
  }

  /**
   * For a floor that has leapt, which a replica would otherwise near by one term for each election
   * that its own guard turns down. It asks itself for a vote that no log can deserve.
   */
  void raiseTermTo(long term) {
    super.handleRequestVoteRequest(
        RequestVoteRequest.newBuilder()
            .setGroupId(group.id())
            .setServerId(group.self())
            .setPeerId(group.self())
            .setPreVote(false)
            .setTerm(term)
            .setLastLogTerm(-1)
            .setLastLogIndex(-1)
            .build());
  }

  /** JRaft's own figure moves only at the end of a run of entries, however long that is. */
  void followReplay(LongSupplier passedIndex) {
    this.passedIndex = passedIndex;
  }

  /** Before the entries are handed in. */
  void awaitRoomFor(AppendEntriesRequest request) {
    try {
      CatchUpPace.awaitRoom(
          request, () -> Math.max(passedIndex.getAsLong(), getLastAppliedLogIndex()));
    } catch (IllegalStateException stopped) {
      // They are turned away next. JRaft would log them, and they hold patient data.
    }
  }

  /**
   * A leader whose port turns connections away has most likely died, so its silence need not be sat
   * out. The pre-vote still needs a majority that thinks so too, and the guard is asked as ever.
   */
  void turnedAwayBy(Endpoint peer) {
    heardLately()
        .filter(last -> Group.peer(last.address()).getEndpoint().equals(peer))
        .filter(last -> System.nanoTime() - last.atNanos() >= BRIEF_SILENCE_NANOS)
        .ifPresent(
            last -> {
              EngineFields.giveUpOnLeader(this);
              if (turnAfter(last.address()) == 0) {
                EngineFields.fireElectionTimer(this);
              }
            });
  }

  /**
   * Its requests are then turned away before they can wait for a lock that a stuck thread holds.
   */
  boolean standsAside() {
    return participation.standsAside();
  }

  private boolean hears(String sender) {
    return !standsAside() && group.mayHear(sender);
  }

  /** Also while it hands leadership over. */
  boolean leadsOrHandsOver() {
    State state = getNodeState();
    return state == State.STATE_LEADER || state == State.STATE_TRANSFERRING;
  }

  PeerClient client() {
    if (((AbstractClientService) getRpcService()).getRpcClient() instanceof PeerClient client) {
      return client;
    }
    throw new IllegalStateException(
        "META-INF/services of fencepost-node is missing from the class path.");
  }

  /** Runs the action with the replica's role and term held still, if it leads. */
  void whileLeading(Runnable action) {
    writeLock.lock();
    try {
      if (isLeader(false)) {
        action.run();
      }
    } finally {
      writeLock.unlock();
    }
  }

  boolean hasEverFollowed() {
    return heard != null;
  }

  /** Empty if no leader of the current term has been heard lately. */
  Optional<Heard> heardLately() {
    return Optional.ofNullable(heard)
        .filter(
            last ->
                last.term() >= storage.term()
                    && System.nanoTime() - last.atNanos() < SILENCE_NANOS);
  }

  /** Never for a leader whose connection has closed, as a dead one's does. */
  boolean bearsWithLeader() {
    Heard last = heard;
    return last != null
        && last.term() >= storage.term()
        && System.nanoTime() - last.atNanos()
            < TimeUnit.MILLISECONDS.toNanos(Engine.stallPatienceMs())
        && client().checkConnection(Group.peer(last.address()).getEndpoint());
  }

  boolean isReceivingSnapshot() {
    return snapshotTargetIndex > storage.snapshotIndex();
  }

  /**
   * A mark that covers all that is in memory now, or none if the disk is too slow. A leader sends
   * entries before it has stored them, so the one who asks may have acknowledged those.
   */
  Optional<Mark> awaitSyncedMark() {
    long acceptedIndex = getLastLogIndex();
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < SYNC_WAIT_NANOS) {
      Mark synced = storage.syncedMark();
      if (synced.logIndex() >= Math.min(acceptedIndex, getLastLogIndex())) {
        return Optional.of(synced);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
    return Optional.empty();
  }

  /** A pre-vote binds nobody, and its answers teach the term, so only its log has to pass. */
  boolean guardLetsStand(RequestVoteRequest own) {
    Mark mark = markOf(own);
    return (own.getPreVote() ? guard.acceptsLogOf(mark) : guard.mayVoteFor(mark))
        && absence.letsStand(mark);
  }

  /** To be called every few heartbeats. */
  void watchForAbsence() {
    if (!guard.isWaiting()) {
      absence.tick(leadsOrHandsOver() || heardLately().isPresent(), storage.syncedMark());
    }
  }

  /** Leadership that is handed over before then would be left with nobody. */
  boolean isBack() {
    return absence.letsStand(storage.syncedMark());
  }

  /** If all logs are behind a mark, nobody stands, and only this makes status say why. */
  void heardOfBestLog(Mark best) {
    absence.letsVoteFor(best, storage.syncedMark());
  }

  private boolean mayVoteFor(RequestVoteRequest request) {
    return hears(request.getServerId())
        && guard.mayVoteFor(markOf(request))
        && absence.letsVoteFor(markOf(request), storage.syncedMark());
  }

  @Override
  public Message handlePreVoteRequest(RequestVoteRequest request) {
    if (!mayVoteFor(request)) {
      return noVote();
    }
    return storage.configurations().latest().votes(request.getServerId())
        ? super.handlePreVoteRequest(request)
        : preVoteForStranger(markOf(request));
  }

  /** Rule pre_vote_for_strangers. JRaft refuses them, though it may be the one that lags. */
  private Message preVoteForStranger(Mark candidate) {
    Mark own = storage.syncedMark();
    boolean granted =
        !leadsOrHandsOver()
            && heardLately().isEmpty()
            && candidate.term() >= own.term()
            && !candidate.logIsBehind(own);
    return RequestVoteResponse.newBuilder().setGranted(granted).setTerm(own.term()).build();
  }

  @Override
  public Message handleRequestVoteRequest(RequestVoteRequest request) {
    return mayVoteFor(request) ? super.handleRequestVoteRequest(request) : noVote();
  }

  @Override
  public Message handleTimeoutNowRequest(TimeoutNowRequest request, RpcRequestClosure done) {
    return !standsAside() && guard.mayFollow(request.getTerm())
        ? super.handleTimeoutNowRequest(request, done)
        : NOT_NOW;
  }

  @Override
  public @Nullable Message handleInstallSnapshot(
      InstallSnapshotRequest request, RpcRequestClosure done) {
    if (!hears(request.getServerId()) || !guard.mayFollow(request.getTerm())) {
      return NOT_NOW;
    }
    long endIndex = request.getMeta().getLastIncludedIndex();
    if (divergence().isShownBy(endIndex, request.getMeta().getLastIncludedTerm())
        && request.getTerm() >= storage.term()) {
      throw stopToRebuild(endIndex);
    }
    Endpoint leader = Group.peer(request.getServerId()).getEndpoint();
    client().connect(leader);
    if (!client().checkConnection(leader)) {
      return NOT_NOW; // A new replica has no wire to fetch on yet. The leader tries again.
    }
    // A snapshot holds only what is committed, so no shorter log can win an election.
    client()
        .beginCopy(request, done, () -> storage.syncedMark().logIndex() >= endIndex)
        .ifPresent(copy -> install(PeerClient.fetchable(request, leader), copy));
    return null;
  }

  private void install(InstallSnapshotRequest request, IncomingCopy copy) {
    snapshotTargetIndex = request.getMeta().getLastIncludedIndex();
    try {
      Optional.ofNullable(super.handleInstallSnapshot(request, copy)).ifPresent(copy::sendResponse);
    } catch (RuntimeException | Error e) {
      copy.sendResponse(NOT_NOW);
      throw e;
    } finally {
      snapshotTargetIndex = 0;
    }
  }

  @Override
  public Message handleAppendEntriesRequest(AppendEntriesRequest request, RpcRequestClosure done) {
    if (!hears(request.getServerId())) {
      return NOT_NOW;
    }
    long knownTerm = Math.max(guard.floor().term(), storage.term());
    if (request.getTerm() < knownTerm) {
      // The higher term makes a deposed leader step down.
      return AppendEntriesResponse.newBuilder().setSuccess(false).setTerm(knownTerm).build();
    }
    if (!guard.mayFollow(request.getTerm())) {
      return NOT_NOW;
    }
    heard =
        new Heard(
            request.getServerId(),
            request.getTerm(),
            request.getCommittedIndex(),
            System.nanoTime());
    try {
      rewindElectionTimer(request.getServerId());
      stopIfSnapshotDiffers(request);
      AppendEntriesRequest rest = withoutCoveredEntries(request);
      stopIfReplayedEntriesDiffer(rest, done);
      return super.handleAppendEntriesRequest(rest, done);
    } catch (RuntimeException e) {
      // JRaft would log the entries, which hold patient data.
      if (getNodeState().isActive()) {
        LOG.warn("{} could not take entries", getNodeId(), e);
      }
      return NOT_NOW;
    }
  }

  private AppendEntriesRequest withoutCoveredEntries(AppendEntriesRequest request) {
    Mark snapshot = storage.snapshotEnd();
    long previous = request.getPrevLogIndex();
    return 0 < previous && previous < snapshot.logIndex() && !EngineFields.holds(this, previous)
        ? CoveredEntries.skip(request, snapshot)
        : request;
  }

  /**
   * JRaft's timer runs free, so a silence that begins just after one look is noticed only at the
   * second look after it. Here it counts from the leader's last message. And the followers stand in
   * turn, because a split vote costs another whole timeout.
   */
  private void rewindElectionTimer(String leaderAddress) {
    long nowNanos = System.nanoTime();
    if (nowNanos - rewoundNanos >= TimeUnit.MILLISECONDS.toNanos(REWIND_MS)) {
      rewoundNanos = nowNanos;
      resetElectionTimeoutMs(
          Engine.ELECTION_TIMEOUT_MS + REWIND_MS + turnAfter(leaderAddress) * TURN_MS);
    }
  }

  private int turnAfter(String leaderAddress) {
    return storage.configurations().latest().placesBetween(leaderAddress, group.self());
  }

  /**
   * After an override, a leader may lack entries that this replica has replayed. JRaft would only
   * log "Can't truncate logs before appliedId", and acknowledge. A probe for the last entry that
   * both have finds that out first.
   */
  private void stopIfReplayedEntriesDiffer(AppendEntriesRequest request, RpcRequestClosure done) {
    if (request.getEntriesCount() == 0) {
      return;
    }
    long overlap =
        Math.min(request.getEntriesCount(), getLastAppliedLogIndex() - request.getPrevLogIndex());
    if (overlap <= 0) {
      return;
    }
    long index = request.getPrevLogIndex() + overlap;
    AppendEntriesRequest probe =
        request.toBuilder()
            .clearEntries()
            .clearData()
            .setCommittedIndex(0)
            .setPrevLogIndex(index)
            .setPrevLogTerm(request.getEntries((int) overlap - 1).getTerm())
            .build();
    if (super.handleAppendEntriesRequest(probe, done) instanceof AppendEntriesResponse answer
        && !answer.getSuccess()
        && answer.hasLastLogIndex()
        && index >= storage.snapshotIndex()) {
      throw stopToRebuild(index);
    }
  }

  private void stopIfSnapshotDiffers(AppendEntriesRequest request) {
    // The term is checked last, since a later leader's snapshot may have arrived meanwhile.
    if (request.getPrevLogIndex() <= storage.snapshotIndex()
        && divergence().isShownBy(request)
        && request.getTerm() >= storage.term()) {
      throw stopToRebuild(storage.snapshotIndex());
    }
  }

  private Divergence divergence() {
    return new Divergence(
        getLastAppliedLogIndex(), storage.snapshotEnd(), index -> EngineFields.termAt(this, index));
  }

  private RuntimeException stopToRebuild(long index) {
    return folder.stop(
        "Could not follow the leader",
        new DamagedDataException(
            "it has replayed entry " + index + ", which differs from the leader's"));
  }

  private Message noVote() {
    return RequestVoteResponse.newBuilder().setGranted(false).setTerm(guard.floor().term()).build();
  }

  private static Mark markOf(RequestVoteRequest request) {
    return new Mark(request.getTerm(), request.getLastLogTerm(), request.getLastLogIndex());
  }
}
