package io.fencepost.node.replication;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.health.Health;
import io.fencepost.node.health.Participation;
import io.fencepost.node.log.LogListener;
import io.fencepost.node.log.ReplicatedLog;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReplicaCall;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReshapeResponse;
import io.fencepost.protocol.ShardLeader;
import io.fencepost.protocol.Split;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.targets.AllowedHosts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard's log on this node, on JRaft. */
final class Replica implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final Duration SHUTDOWN_WAIT = Duration.ofSeconds(10);

  private final Group group;
  private final ReplicaFolder folder;
  private final ReplicaNote note;
  private final ReplicaStorage storage;
  private final RestartGuard guard;
  private final Leadership leadership;
  private final ListenerMachine machine;
  private final GuardedNode node;
  private final PeerClient client;
  private final Followers followers;
  private final Snapshotter snapshotter;
  private final LeaderCalls leaderCalls;
  private final Answers answers;
  private final Inquiry inquiry;
  private final Upkeep upkeep;
  private final Abdication abdication;
  private final Mover mover;
  private final boolean startedRebuilding;
  private final Participation participation;
  private final Vitals vitals;

  /**
   * How a replica comes to start.
   *
   * @param markBeforeLoss how far it had come in a damaged folder that this one replaces, if known
   * @param holdsSnapshot the listener has the state of the folder's snapshot already
   * @param guarded false only if it cannot have promised anything before
   * @param founding this start founds the cluster
   */
  record Start(
      @Nullable Mark markBeforeLoss, boolean holdsSnapshot, boolean guarded, boolean founding) {
    static final Start USUAL = new Start(null, false, true, false);
    static final Start FOUNDING = new Start(null, false, true, true);
  }

  /**
   * Starts the replica. The listener may hear from it before this returns.
   *
   * @param steps runs the steps of moves, which take JRaft's locks
   * @throws DamagedDataException if its files cannot be trusted; none of them is left open
   */
  Replica(
      Group group,
      ReplicaFolder folder,
      ReplicaNote note,
      LogListener listener,
      RateLimiter copyLimit,
      Executor steps,
      Health health,
      Start start)
      throws IOException {
    this.group = group;
    this.folder = folder;
    this.note = note;
    Participation part = new Participation(group.shard(), health.latch());
    participation = part;
    CopyPace pace = new CopyPace(copyLimit, group, folder, () -> part.bytesForCopy(health.room()));
    NodeOptions options = Engine.options(folder, pace);
    options.setInitialConf(folder.founders().toConfiguration());
    storage = new ReplicaStorage(folder, options.getRaftOptions(), note);
    guard =
        new RestartGuard(
            group.self(),
            floor -> {
              Tombstone.clear(folder);
              folder.noteFloorIfRebuilding(floor);
            });
    guard.consult(best -> listener.databasesAllow(best.logTerm(), best.logIndex()));
    leadership = new Leadership(listener);
    Absence absence =
        new Absence(
            listener,
            System::nanoTime,
            System::currentTimeMillis,
            start.founding() || start.holdsSnapshot());
    node = new GuardedNode(group, guard, absence, folder, storage, participation);
    Quorums quorums = new Quorums(group.self(), () -> Lineup.of(node.getCurrentConf()).voters());
    machine = new ListenerMachine(listener, leadership, quorums, folder, storage);
    node.followReplay(machine::passedIndex);
    leaderCalls = new LeaderCalls(group, node, leadership, quorums, storage, machine);
    answers = new Answers(group, node, guard, folder, storage);
    try {
      new Arming(group, folder, storage, note, guard).arm(start, answers);
    } catch (IOException | RuntimeException e) {
      storage.close();
      throw e;
    }
    note.clock().recallTo(listener, storage.syncedMark());
    options.setServiceFactory(storage);
    options.setFsm(machine);
    EnginePool.serve(group);
    if (start.holdsSnapshot()) {
      machine.skipFirstSnapshot();
    }
    start(options);
    startedRebuilding = folder.disk() == Disk.LOST;
    client = node.client();
    followers = new Followers(group, node, storage.configurations());
    snapshotter = new Snapshotter(group.shard(), node, followers, storage, machine, pace);
    inquiry = new Inquiry(group, node, guard, answers);
    upkeep = new Upkeep(group, node, guard, folder, storage, machine, inquiry, health.condition());
    abdication = new Abdication(group, followers, storage, health);
    mover = new Mover(group, node, leadership, quorums, followers, storage, steps);
    client.callOnlyIf(group::mayCall);
    client.standOnlyIf(upkeep::mayStand);
    client.whenTurnedAway(node::turnedAwayBy);
    client.fetchOnlyIf(pace::beforeFetching, folder);
    client.keepSilentWhile(node::standsAside);
    SentSnapshots sent =
        new SentSnapshots(snapshot -> machine.runOrFail(() -> listener.checkSnapshot(snapshot)));
    client.whenSendingSnapshot(index -> sent.sending(folder.snapshot(index)));
    vitals = new Vitals(group, storage, machine, upkeep, pace);
    vitals.showTo(health, participation);
  }

  /** Call it before the first tick, which makes the first connection. */
  void connectOnlyTo(AllowedHosts hosts, Optional<Tls> tls, Beats beats) {
    client.exchange(beats);
    client.connectOnlyTo(hosts, tls);
  }

  private void start(NodeOptions options) throws IOException {
    boolean started = node.init(options);
    DamagedDataException damage = machine.damageAtStart();
    if (folder.hasFailed()) {
      stopEngine();
      throw new IOException("The disk has failed.");
    }
    if (damage == null && !storage.isWhole()) {
      damage = new DamagedDataException("the snapshot, the log and the vote do not fit together");
    }
    if (damage != null) {
      stopEngine();
      throw damage;
    }
    if (!started) {
      stopEngine();
      throw new IOException("The replica will not start; the lines logged before this say why.");
    }
    EngineFields.sendEntriesThrough(storage.reads(), node);
    EngineFields.keepCopiesWithinTerm(node);
    EngineFields.startElectionTimerIfLearner(node);
    machine.started();
  }

  @Override
  public void propose(long term, byte[] entry) {
    leaderCalls.propose(term, entry);
  }

  @Override
  public void confirm(long term, Runnable confirmed) {
    leaderCalls.confirm(term, confirmed);
  }

  @Override
  public boolean isInTouch() {
    return followers.areInTouch();
  }

  @Override
  public void snapshot() {
    snapshotter.request();
  }

  @Override
  public CompletableFuture<ReshapeResponse> moveTowards(List<String> voters) {
    return mover.moveTowards(voters).thenApply(snapshotter::explain);
  }

  @Override
  public Optional<List<Member>> votersForSplit() {
    return mover.votersForSplit();
  }

  @Override
  public boolean hasMembersAt(long index, Split split) {
    ConfigurationEntry inForce = EngineFields.configurationAt(node, index);
    Lineup listed = Lineup.of(split.getVotersList().stream().map(Roster::addressOf).toList());
    return inForce.isStable() && Lineup.of(inForce.getConf()).equals(listed);
  }

  /** What the child of the split record at that index takes over from this replica. */
  Child.Parent asParentAt(long recordIndex) {
    return new Child.Parent(
        guard.mayHaveReplayedBefore(recordIndex, EngineFields.termAt(node, recordIndex)),
        startedRebuilding && guard.hasHeardOf(recordIndex),
        node.isLeader(false));
  }

  void standOnceOthersAreFounded() {
    followers.connect();
    Child.standEarly(
        group, node, storage.configurations().latest().voters(), storage.snapshotEnd().logTerm());
  }

  @Override
  public Participation participation() {
    return participation;
  }

  @Override
  public Optional<ShardLeader> leader() {
    if (node.standsAside()) {
      return Optional.empty();
    }
    if (node.isLeader(false)) {
      return Optional.of(leader(group.nameAt(group.self()), storage.term()));
    }
    return node.heardLately()
        .flatMap(
            heard ->
                group.roster().nameAt(heard.address()).map(name -> leader(name, heard.term())));
  }

  private ShardLeader leader(String name, long term) {
    return ShardLeader.newBuilder().setShard(group.shard()).setNode(name).setTerm(term).build();
  }

  @Override
  public ReplicaReport report() {
    return upkeep
        .report()
        .setShard(group.shard())
        .setTerm(storage.term())
        .addAllSilentVoters(group.namesAt(followers.silentVoters()))
        .setLeader(leader().map(ShardLeader::getNode).orElse(""))
        .build();
  }

  /** Called by one thread, every few heartbeats. */
  void tick() {
    if (folder.hasFailed()) {
      return;
    }
    vitals.ticking.begin();
    machine.runOrFail(
        () -> {
          long nowNanos = System.nanoTime();
          followers.connect();
          upkeep.tick(nowNanos);
          snapshotter.tick(nowNanos);
          note.clock().tick(storage.syncedMark());
          mover.tick(nowNanos);
          client.closeUnwanted(nowNanos);
          if (node.isLeader(false)) {
            leadership.resume(storage.term());
            abdication.tick(nowNanos);
          }
          keepDiskOnceFilled();
        });
    vitals.ticking.end();
  }

  private void keepDiskOnceFilled() {
    boolean filled =
        switch (folder.disk()) {
          case NEW -> storage.syncedMark().logIndex() > 0;
          case LOST -> guard.isReachedBy(storage.syncedMark());
          case KEPT -> false;
        };
    if (filled) {
      try {
        folder.markKept();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  Optional<ReplicaMark> answer(ReplicaCall call) {
    // One that stands aside still tells its mark, or no other could restart meanwhile.
    boolean withheld = node.standsAside() && call.getPurpose() != ReplicaCall.Purpose.LEARN_MARK;
    if (withheld || folder.hasFailed() || !node.getNodeState().isActive()) {
      return Optional.empty();
    }
    if (call.getPurpose() == ReplicaCall.Purpose.CONFIRM) {
      return answers.toConfirm(call.getTerm());
    }
    switch (call.getPurpose()) {
      case TAKE_OVER -> followers.handTo(call.getSender(), storage.snapshotIndex());
      case RESUME_SENDING -> followers.restartSending(call.getSender());
      default -> {}
    }
    return answers
        .coveringMemory()
        .map(mark -> mark.toBuilder().setKeepingUp(upkeep.isKeepingUp()).build());
  }

  /** Called by the thread that ticks. Present once this replica has learned that it may go. */
  Optional<Removal> removal() {
    return inquiry.removal(System.nanoTime());
  }

  /** Stops it, and deletes it unless it has been added again meanwhile. Says whether it did. */
  boolean delete(Removal removal) {
    try {
      if (!close()) {
        throw new IOException("It does not stop");
      }
      note.delete();
      return removal.carryOut(group.self(), answers.fromDisk(), !guard.isWaiting(), folder);
    } catch (IOException e) {
      throw folder.stop("Could not delete a removed replica", e);
    }
  }

  int shard() {
    return group.shard();
  }

  Overriding beginOverride(List<String> silent) {
    return new Overriding(group, node, guard, answers.fromDisk(), silent);
  }

  /** Stops seeking to lead. Says whether it began to hand leadership over. */
  boolean leave() {
    upkeep.leave();
    return !node.standsAside() && followers.handToBest();
  }

  boolean follows() {
    return node.heardLately().isPresent();
  }

  /** Says whether it has stopped. */
  boolean close() {
    vitals.close();
    return stopEngine();
  }

  private boolean stopEngine() {
    machine.closing();
    guard.close();
    CountDownLatch closed = new CountDownLatch(1);
    node.shutdown(
        status -> {
          try {
            node.join();
            storage.close();
            closed.countDown();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
    if (folder.hasFailed()) {
      // This process will open the same files again, so no thread may be left at them.
      Uninterruptibles.awaitUninterruptibly(closed);
    } else if (!Uninterruptibles.awaitUninterruptibly(closed, SHUTDOWN_WAIT)) {
      LOG.warn("Shard {} did not close within {} s", group.shard(), SHUTDOWN_WAIT.toSeconds());
    }
    return closed.getCount() == 0;
  }
}
