package io.fencepost.node.replication;

import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.node.replication.Leadership.Spell;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReplicaCall;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReshapeResponse;
import io.fencepost.protocol.ShardLeader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard's log on this node, on JRaft. */
final class Replica implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final Duration SHUTDOWN_WAIT = Duration.ofSeconds(10);
  private static final int CONFIRM_ROUNDS = 3;
  private static final long CONFIRM_PAUSE_MS = 20;

  private final Group group;
  private final ReplicaFolder folder;
  private final ReplicaStorage storage;
  private final RestartGuard guard;
  private final Leadership leadership;
  private final ListenerMachine machine;
  private final GuardedNode node;
  private final PeerClient client;
  private final Followers followers;
  private final Snapshotter snapshotter;
  private final Upkeep upkeep;

  /**
   * Starts the replica. The listener may hear from it before this returns.
   *
   * @param markBeforeLoss how far it had come in a damaged folder that this one replaces, if known
   * @throws DamagedDataException if its files cannot be trusted; none of them is left open
   */
  Replica(
      Group group,
      ReplicaFolder folder,
      LogListener listener,
      SnapshotThrottle throttle,
      @Nullable Mark markBeforeLoss)
      throws IOException {
    this.group = group;
    this.folder = folder;
    NodeOptions options = Engine.options(group, folder, throttle);
    storage = new ReplicaStorage(folder, options.getRaftOptions());
    guard = new RestartGuard(group.others());
    leadership = new Leadership(listener);
    machine = new ListenerMachine(listener, leadership, folder, storage);
    node = new GuardedNode(group, guard, folder, storage);
    options.setServiceFactory(storage);
    options.setFsm(machine);
    EnginePool.serve(group);
    start(options);
    client = node.client();
    followers = new Followers(group, node);
    snapshotter = new Snapshotter(node, followers, storage, machine);
    upkeep = new Upkeep(group, node, guard, folder, storage, machine);
    client.standOnlyIf(upkeep::mayStand);
    SentSnapshots sent =
        new SentSnapshots(snapshot -> machine.runOrFail(() -> listener.checkSnapshot(snapshot)));
    client.whenSendingSnapshot(index -> sent.sending(folder.snapshot(index)));
    folder.judgeDisk(storage.syncedMark().logIndex() == 0);
    if (markBeforeLoss != null) {
      guard.recall(markBeforeLoss);
    }
    guard.hear(group.self(), storage.syncedMark(), folder.disk());
  }

  private void start(NodeOptions options) throws IOException {
    boolean started = node.init(options);
    DamagedDataException damage = machine.damageAtStart();
    if (damage == null && !storage.isWhole()) {
      damage = new DamagedDataException("the snapshot, the log and the vote do not fit together");
    }
    if (damage != null) {
      close();
      throw damage;
    }
    if (!started) {
      close();
      throw new IOException("The replica will not start; the lines logged before this say why.");
    }
    machine.started();
  }

  @Override
  public void propose(long term, byte[] entry) {
    Spell spell = leadership.spellIn(term);
    if (spell == null) {
      return;
    }
    // JRaft runs the closure only on failure, because ListenerMachine leaves it alone.
    Task task =
        new Task(ByteBuffer.wrap(entry), status -> failed(spell, "A proposal", status.toString()));
    task.setExpectedTerm(term);
    try {
      node.apply(task);
    } catch (IllegalStateException shuttingDown) {
      // The listener then hears that it has stopped.
      LOG.debug("Shard {} is closing", group.shard(), shuttingDown);
    }
  }

  @Override
  public void confirm(long term, Runnable confirmed) {
    Spell spell = leadership.spellIn(term);
    if (spell != null) {
      confirm(spell, term, confirmed, CONFIRM_ROUNDS);
    }
  }

  /** A short pause fails a round, and is no reason to void every grant. */
  private void confirm(Spell spell, long term, Runnable confirmed, int roundsLeft) {
    Confirmation.begin(
        group,
        client,
        term,
        agreed -> {
          // Terms only rise. It was this before the round, so if it still is, it was all along.
          boolean leads = storage.term() == term && node.isLeader(false);
          if (agreed && leads) {
            machine.runOrFail(confirmed);
          } else if (leads && roundsLeft > 1) {
            Runnable again = () -> confirm(spell, term, confirmed, roundsLeft - 1);
            node.getTimerManager().schedule(again, CONFIRM_PAUSE_MS, TimeUnit.MILLISECONDS);
          } else {
            failed(spell, "A confirmation", leads ? "no majority answered" : "another may lead");
          }
        });
  }

  private void failed(Spell spell, String what, String why) {
    if (leadership.isCurrent(spell)) {
      LOG.info("Shard {}: {} failed, so the reign ends: {}", group.shard(), what, why);
      machine.runOrFail(() -> leadership.callFailed(spell));
    }
  }

  @Override
  public void snapshot() {
    snapshotter.request();
  }

  @Override
  public CompletableFuture<ReshapeResponse> moveTowards(List<String> voters) {
    return CompletableFuture.completedFuture(ReshapeResponse.getDefaultInstance());
  }

  @Override
  public Optional<List<Member>> votersForSplit() {
    return Optional.empty();
  }

  @Override
  public Optional<ShardLeader> leader() {
    if (node.isLeader(false)) {
      return Optional.of(leader(group.self(), storage.term()));
    }
    return node.heardLately()
        .flatMap(heard -> group.nodeAt(heard.address()).map(name -> leader(name, heard.term())));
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
        .setLeader(leader().map(ShardLeader::getNode).orElse(""))
        .build();
  }

  /** Called by one thread, every few heartbeats. */
  void tick() {
    machine.runOrFail(
        () -> {
          long nowNanos = System.nanoTime();
          followers.connect();
          upkeep.tick(nowNanos);
          snapshotter.tick(nowNanos);
          if (node.isLeader(false)) {
            leadership.resume(storage.term());
          }
          keepDiskOnceFilled();
        });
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
    if (!group.others().contains(call.getSender()) || !node.getNodeState().isActive()) {
      return Optional.empty();
    }
    if (call.getPurpose() == ReplicaCall.Purpose.CONFIRM) {
      return guard.mayFollow(call.getTerm())
          ? Optional.of(ReplicaMark.newBuilder().setTerm(storage.term()).build())
          : Optional.empty();
    }
    switch (call.getPurpose()) {
      case TAKE_OVER -> followers.handTo(call.getSender());
      case RESUME_SENDING -> followers.restartSending(call.getSender());
      default -> {}
    }
    Disk disk = folder.disk(); // Read first: it counts as kept only after the log has grown.
    return node.awaitSyncedMark().map(mark -> mark.toMessage(disk));
  }

  int shard() {
    return group.shard();
  }

  boolean overrideGuard(List<String> unprepared) {
    return guard.override(unprepared);
  }

  /** Stops seeking to lead. Says whether it began to hand leadership over. */
  boolean leave() {
    upkeep.leave();
    return followers.handToBest();
  }

  boolean follows() {
    return node.heardLately().isPresent();
  }

  void close() {
    machine.closing();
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
    if (!Uninterruptibles.awaitUninterruptibly(closed, SHUTDOWN_WAIT)) {
      LOG.warn("Shard {} did not close within {} s", group.shard(), SHUTDOWN_WAIT.toSeconds());
    }
  }
}
