package io.fencepost.node.shard;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.core.Shard;
import io.fencepost.core.marks.Marking;
import io.fencepost.core.request.Call;
import io.fencepost.node.health.Watchdog;
import io.fencepost.node.log.LogListener;
import io.fencepost.node.log.ReplicatedLog;
import io.fencepost.node.storage.StateStore;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReplicaReport.Role;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.ShardLeader;
import io.fencepost.protocol.Split;
import io.fencepost.protocol.wire.Messages;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard on this node: joins the rules, the replicated log and the tables. Any thread may call
 * it; all that touches the {@link Shard} is passed to the shard's own thread.
 */
final class Replica implements LogListener {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  /** The log takes an entry that it has passed on for replayed, so that must be nearly true. */
  private static final int MAX_UNREPLAYED_BYTES = 2 << 20;

  /** Who opens and deletes replicas. */
  interface Owner {
    /**
     * Called on the parent's thread, in the middle of replaying the record at that index. Completes
     * once a snapshot of the parent may pass the record.
     */
    CompletableFuture<Void> found(Replica parent, long index, Split split, ShardImage child);

    void removed(Replica replica);
  }

  private final int id;
  private final Surroundings node;
  private final Owner owner;
  private final StateStore store;
  private final TokenSkip tokenSkip;
  private final MarkCheck markCheck;
  private final ShardThread thread;
  private final Shard shard;
  private final Claims claims;
  private final Inbox inbox;
  private final Housekeeping housekeeping;
  private final CompletableFuture<ReplicatedLog> log = new CompletableFuture<>();
  private final CompletableFuture<Void> led = new CompletableFuture<>();
  private final Semaphore roomForEntries = new Semaphore(MAX_UNREPLAYED_BYTES);
  private final OwnEntries ownEntries = new OwnEntries();
  private final LongAdder replayedBytes = new LongAdder();
  private final Watchdog.Watch watch;
  private volatile HashRange range;
  private volatile List<Database> databases = List.of();
  private volatile boolean hasState;
  private volatile boolean leading;
  private volatile long replayedIndex;
  private volatile long logAheadMillis;
  private long replayingIndex;

  /**
   * @param layout its range, which may be missing, counts only until the replica has replayed one
   */
  Replica(
      ShardLayout layout,
      List<Database> databases,
      ShardFolder folder,
      StateStore store,
      Surroundings node,
      Owner owner) {
    this.node = node;
    this.owner = owner;
    this.store = store;
    id = layout.getId();
    range = layout.getRange();
    tokenSkip = new TokenSkip(folder);
    thread = new ShardThread("shard-" + id, this::tick, this::crash);
    shard =
        new Shard(
            range,
            databases,
            node.settings,
            RealPorts.of(
                log::join,
                ownEntries,
                store,
                node,
                this::divide,
                this::mayDeliverTo,
                thread,
                this::crash));
    markCheck = new MarkCheck(id, folder, node.marks, node.disk);
    shard.keepMarks(
        new Marking(
            new RealMarks(id, () -> replayingIndex, log::join, node, this::mayDeliverTo, thread),
            markCheck::history,
            tokenSkip::tokensAbove));
    claims = new Claims(shard, tokenSkip, node.borders, node.gaps, () -> log().votersForSplit());
    inbox = new Inbox(thread, shard::handle);
    housekeeping = new Housekeeping(store, node, log, this::crash);
    watch = node.health.watchdog().watchThread("the thread of shard " + id, thread.activity());
    thread.whenCrashed(this::releaseWaiters);
  }

  void start(Supplier<ReplicatedLog> opening) {
    thread.start();
    try {
      log.complete(opening.get());
    } catch (RuntimeException failed) {
      log.completeExceptionally(failed);
      throw failed;
    }
  }

  /** For the child of a split, whose store has its tables already. */
  void start(ShardImage image, Supplier<ReplicatedLog> founding) {
    thread.execute(() -> restore(image));
    start(founding);
  }

  int id() {
    return id;
  }

  HashRange range() {
    return range;
  }

  /** Whether the range is the replica's own, and not the charter's. */
  boolean hasState() {
    return hasState;
  }

  /** An estimate, from the last entry that it replayed. Only if it has state. */
  long logTimeMillis() {
    return System.nanoTime() / 1_000_000 + logAheadMillis;
  }

  private void noteLogTime() {
    logAheadMillis = shard.timeMillis() - System.nanoTime() / 1_000_000;
  }

  boolean isOpen() {
    return log.isDone() && !log.isCompletedExceptionally();
  }

  /** Waits until it is open. */
  ReplicatedLog log() {
    return log.join();
  }

  StateStore store() {
    return store;
  }

  TokenSkip tokenSkip() {
    return tokenSkip;
  }

  /** Completes once this replica serves, or knows who does. */
  CompletableFuture<Void> whenLed() {
    return led.copy();
  }

  boolean keepsUp() {
    return isOpen() && Set.of(Role.LEADER, Role.FOLLOWER).contains(log().report().getRole());
  }

  boolean standsAside() {
    return isOpen() && log().participation().standsAside();
  }

  void submit(Call call) {
    inbox.submit(call);
  }

  /** Returns once it serves no key beyond the node's {@link Borders}. */
  void heedBorders() {
    if (leading) {
      CompletableFuture.runAsync(claims::heedBorders, thread).join();
    }
  }

  /** Returns once it gives no more tokens from before the leap, if it is the only voter. */
  void skipTokensIfAlone() {
    if (leading && log().report().getVotersCount() == 1) {
      CompletableFuture.runAsync(claims::skipTokensNow, thread).join();
    }
  }

  void adoptDatabases(Charter charter) {
    markCheck.adopt(charter);
    thread.execute(() -> claims.adoptDatabases(charter));
  }

  List<Database> databasesInUse() {
    return leading ? databases : List.of();
  }

  /** A follower's thread may be busy for long, and is not asked. */
  CompletableFuture<Boolean> askIfItMayDeliverTo(Database database) {
    return claims.mayReign()
        ? CompletableFuture.supplyAsync(() -> !shard.isAtRest(database), thread)
        : CompletableFuture.completedFuture(false);
  }

  private boolean mayDeliverTo(Database database) {
    return shard.mayDeliverTo(database);
  }

  OperatorCalls operatorCalls() {
    return new OperatorCalls(shard, thread, node);
  }

  CompletableFuture<ReplicaReport> report() {
    ReplicaReport.Builder report = log.join().report().toBuilder().setReplayedIndex(replayedIndex);
    markCheck.objection().ifPresent(report::setMarks);
    if (hasState) {
      report.setRange(range);
      report.setRecordBytes(store.liveRecordBytes()).setRecordFileBytes(store.recordBytes());
    }
    // A replica that is catching up is busy, and that is just when an operator wants to hear of it.
    if (!leading || standsAside() || watch.isStuck()) {
      return CompletableFuture.completedFuture(report.build());
    }
    return CompletableFuture.supplyAsync(
        () -> {
          // With the range that the figures are for, which a split may have changed meanwhile.
          shard.report().ifPresent(figures -> report.setLeading(figures).setRange(shard.range()));
          if (shard.isServing()) {
            shard
                .lineage()
                .lossShownBy()
                .ifPresent(it -> report.getMarksBuilder().setLossShownBy(it));
          }
          return report.build();
        },
        thread);
  }

  /** Empty too while it does not know where the shard begins. */
  Optional<ShardLeader> leader() {
    HashRange known = range;
    return isOpen() && known.getUntil() > 0
        ? log().leader().map(leader -> leader.toBuilder().setFrom(known.getFrom()).build())
        : Optional.empty();
  }

  /** Even without a leader it names the shard, which may be a child that is news to the caller. */
  ShardLeader hint() {
    return leader()
        .orElseGet(() -> ShardLeader.newBuilder().setShard(id).setFrom(range.getFrom()).build());
  }

  /** Once the log has been closed. */
  void close() {
    housekeeping.close();
    inbox.close();
    thread.execute(shard::stoppedLeading);
    thread.stop();
    watch.close();
    store.close();
  }

  @Override
  public void committed(long index, ByteBuffer bytes) {
    int size = bytes.remaining();
    LogEntry entry;
    try {
      entry = ownEntries.decode(bytes);
    } catch (InvalidProtocolBufferException e) {
      // It has passed its checksum, so the other replicas have the same bytes.
      throw new IllegalStateException("Entry " + index + " of the log cannot be read", e);
    }
    boolean overtaken = isOvertakenSplit(index, entry);
    int room = Math.min(size, MAX_UNREPLAYED_BYTES);
    checkState(!node.latch.isTripped(), "The disk has failed.");
    roomForEntries.acquireUninterruptibly(room);
    Runnable replay =
        () -> {
          replay(index, entry, size, overtaken);
          roomForEntries.release(room);
        };
    // Nobody waits for a follower's replay.
    if (leading) {
      thread.execute(replay);
    } else {
      thread.executeSoon(replay);
    }
  }

  @Override
  public boolean stoppedEarlierVersions(byte[] entry) {
    return Messages.nestsTooDeeply(LogEntry.parser(), entry);
  }

  @Override
  public boolean isReadyToLead() {
    return node.health.hasBeenReached() && node.warmUp.isReadyFor(replayedBytes.sum());
  }

  @Override
  public boolean databasesAllow(long logTerm, long logIndex) {
    return markCheck.allows(logTerm, logIndex);
  }

  @Override
  public boolean hasRoomForLog() {
    return node.hasRoomForLog();
  }

  @Override
  public void beganLeading(long term) {
    leading = true;
    thread.rename("leader-" + id); // Which gets it a reserved core.
    thread.execute(() -> claims.beganLeading(term));
  }

  @Override
  public void stoppedLeading() {
    leading = false;
    ownEntries.forget();
    thread.rename("shard-" + id);
    thread.execute(claims::stoppedLeading);
  }

  @Override
  public CompletableFuture<Void> saveSnapshot(Path folder) {
    return housekeeping.saveSnapshot(thread, shard, folder);
  }

  @Override
  public void loadSnapshot(Path folder) {
    try {
      thread.runAtLength(() -> restore(store.load(folder)));
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public void checkSnapshot(Path folder) {
    StateStore.scrubSnapshot(folder);
  }

  @Override
  public void removed() {
    owner.removed(this);
  }

  /** Those whom it lists may have left the shard, and would then never found the child. */
  private boolean isOvertakenSplit(long index, LogEntry entry) {
    return entry.getBeginReign().getSplit().getVotersCount() > 0
        && !log().hasOnlyVotersAt(index, entry.getBeginReign().getSplit().getVotersList());
  }

  private long tick() {
    if (!leading && leader().filter(it -> !it.getNode().equals(node.nodeName)).isPresent()) {
      shard.sawLeader();
      led.complete(null);
    }
    return shard.tick(thread.roomForNewRequests());
  }

  private void restore(ShardImage image) {
    shard.restore(image);
    markCheck.replayed(shard.lineage().outline());
    noteLogTime();
    range = shard.range();
    hasState = image.getReign() > 0;
  }

  private void divide(Split split, ShardImage child) {
    housekeeping.holdSnapshotsFor(owner.found(this, replayingIndex, split, child));
    range = shard.range().toBuilder().setUntil(split.getAt()).build();
  }

  private void replay(long index, LogEntry entry, int bytes, boolean overtaken) {
    store.beginEntry(index);
    replayingIndex = index;
    if (overtaken) {
      shard.replayWithoutSplit(entry);
    } else {
      shard.replay(entry);
    }
    noteLogTime();
    replayedIndex = index;
    replayedBytes.add(bytes);
    if (entry.hasBeginReign()) {
      range = shard.range();
      hasState = true;
      databases = shard.databases();
      housekeeping.freeDiskOfDroppedRows();
      if (shard.isServing() && !claims.claimAtNextBorder()) {
        beganServing(entry);
      }
    }
    if (entry.getLineageNotesCount() > 0) {
      markCheck.replayed(shard.lineage().outline());
    }
    if (entry.hasHorizon()) {
      housekeeping.freeDiskOfDroppedRows();
    }
    housekeeping.snapshotIfDueAfter(bytes);
  }

  private void beganServing(LogEntry entry) {
    long term = entry.getBeginReign().getTerm();
    if (entry.getBeginReign().getSkipTokens() > 0) {
      tokenSkip.paid();
    }
    LOG.info("Serving shard {} in term {}", id, term);
    node.warmUp.beganServing();
    claims.beganServing();
    led.complete(null);
    node.onServing.accept(
        ShardLeader.newBuilder()
            .setShard(id)
            .setFrom(range.getFrom())
            .setNode(node.nodeName)
            .setTerm(term)
            .build());
  }

  private void releaseWaiters() {
    roomForEntries.release(MAX_UNREPLAYED_BYTES);
    inbox.abandon();
    housekeeping.abandon();
  }

  private void crash(Throwable thrown) {
    node.failShard(id, thrown);
  }
}
