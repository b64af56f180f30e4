package io.fencepost.node.engine;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.base.FailedReadException;
import io.fencepost.node.base.Fatal;
import io.fencepost.node.health.FailureLatch;
import io.fencepost.node.health.Participation;
import io.fencepost.node.loop.Duty;
import io.fencepost.node.loop.Stage;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Envelope;
import io.fencepost.raft.Glance;
import io.fencepost.raft.LogRecord;
import io.fencepost.raft.Message;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Note;
import io.fencepost.raft.Position;
import io.fencepost.raft.RaftHost;
import io.fencepost.raft.RaftReplica;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.ReplicaStatus;
import io.fencepost.raft.Role;
import io.fencepost.raft.Snapshot;
import io.fencepost.raft.Start;
import io.fencepost.raft.StoredReplica;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Drives one {@link RaftReplica} on its group's loop. After any input the replica takes a turn, and
 * then publishes its {@link #status} for other threads. An idle one is never visited.
 */
final class ReplicaHost implements RaftHost {
  private static final SecureRandom NOISE = new SecureRandom();

  final Services node;
  final Crew crew;
  final int group;
  final Participation participation;
  final Feed feed;
  final ReplicaFiles files;
  final SnapshotSaver saver;
  final SnapshotFetcher fetcher;
  final Lag lag = new Lag();
  final Silences silences;
  final Leadership leadership;

  /** After changing it, {@link #wake} the host. */
  final RaftReplica replica;

  private final FailureLatch latch;
  private final ReplicatedLog log;
  private final MarkWait marks;
  private final ClockNote clock;
  private final Duty ticking;
  private final Map<NodeId, CatchUp> catchUps = new HashMap<>();
  private final AtomicReference<@Nullable Damage> damage = new AtomicReference<>();
  private long storedTicket;

  /** Until it stores more than that, a replica that began guarded has promised nothing. */
  private long waitsUpToTicket;

  private boolean listedAsHeld;
  private long cachedBytes;
  private long loggedBytes;
  private volatile ReplicaState state;
  private volatile ReplicaStatus status;
  private volatile boolean stopped;

  ReplicaHost(Services node, Crew crew, int group, StoredReplica stored, Start start) {
    this.node = node;
    this.crew = crew;
    this.group = group;
    state = stored.state();
    latch = node.health().latch();
    participation = new Participation(group, latch);
    ticking = duty(Stage.TICKS, this::tick);
    log = new ReplicatedLog(this);
    feed = new Feed(this);
    files = new ReplicaFiles(this);
    saver = new SnapshotSaver(this);
    fetcher = new SnapshotFetcher(this);
    marks = new MarkWait(this);
    clock = new ClockNote(node.disk().notes(), group, history());
    silences = new Silences(this::isAlive);
    waitsUpToTicket = start == Start.TRUSTED ? -1 : Long.MAX_VALUE;
    replica = new RaftReplica(node.self(), stored, start, node.settings(), this);
    waitsUpToTicket = Math.min(waitsUpToTicket, storedTicket);
    status = replica.status();
    leadership = new Leadership(this);
  }

  // For any thread.

  ReplicatedLog log() {
    return log;
  }

  /** As of its last turn. */
  ReplicaStatus status() {
    return status;
  }

  /** As it was last stored, synced or not. */
  ReplicaState state() {
    return state;
  }

  long history() {
    return state.history();
  }

  long snapshotIndex() {
    Snapshot snapshot = state.snapshot();
    return snapshot == null ? 0 : snapshot.index();
  }

  boolean isTombstone() {
    ReplicaState now = state;
    return now.lastIndex() == 0 && StoredReplica.of(now).isTombstoneOf(node.self());
  }

  /** It was closed or replaced, or the node's disk has failed. That is for good. */
  boolean isStopped() {
    return stopped || latch.isTripped();
  }

  /** Runs the task on the loop, never at once, and then takes a turn. A stopped host drops it. */
  void run(Consumer<RaftReplica> task) {
    crew.loop.execute(() -> now(task));
  }

  /** The same for a question. A stopped host cancels it. */
  <T> CompletableFuture<T> ask(Function<RaftReplica, T> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    crew.loop.execute(
        () -> {
          now(raft -> answer.complete(question.apply(raft)));
          answer.cancel(false);
        });
    return answer;
  }

  /** Waits for the answer, which even a stopped host gives. No loop may call it. */
  <T> T inspect(Function<RaftReplica, T> question) {
    return Services.outcomeOf(
        CompletableFuture.supplyAsync(() -> question.apply(replica), crew.loop));
  }

  /** Returns once all that it has stored so far is durable. No loop may call it. */
  void awaitSync() {
    long ticket = inspect(raft -> storedTicket);
    while (node.disk().syncedTicket() < ticket) {
      checkState(!latch.isTripped(), "The disk has failed.");
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
    }
  }

  /** Stops it, and returns what the disk then holds. No loop may call it. */
  StoredReplica halt() {
    crew.loop.execute(this::stop);
    awaitSync();
    return inspect(RaftReplica::stored);
  }

  boolean isAdmitted() {
    return node.admits(group, history());
  }

  /** For a host that has no listener. The listener's state must be empty. */
  void attach(LogListener listener) {
    listener.opened(log);
    clock.recallTo(listener);
    // Even a stopped one takes it, and tells it when it is replaced.
    Runnable attaching =
        () -> {
          feed.attach(listener, 0);
          if (stopped) {
            feed.stop();
          }
        };
    Services.outcomeOf(CompletableFuture.runAsync(attaching, crew.loop));
    heedCharter();
  }

  /** A replica that knows no members, or old ones, looks for them where the charter wants them. */
  void heedCharter() {
    ShardLayout layout = node.layoutOf(group);
    List<NodeId> named = new ArrayList<>(Services.ids(layout.getReplicasList()));
    named.addAll(Services.ids(layout.getLearnersList()));
    run(
        raft -> {
          leadership.heed(Services.ids(layout.getReplicasList()));
          if (feed.listener() != null) {
            named.forEach(raft::hint);
          }
        });
  }

  /**
   * After damage or a failed read, this replica opens anew. After any other failure of the disk,
   * all the node's replicas do. Anything else halts the process.
   */
  void fail(String what, Throwable cause) {
    if (isStopped()) {
      return;
    }
    Path folder = node.disk().folderOf(group);
    Optional<DamagedDataException> found = Damage.in(cause);
    if (found.isPresent()) {
      closeFor(new Damage(found.get(), true));
    } else if (FailedReadException.isIn(cause)) {
      closeFor(new Damage(cause, false));
    } else if (!latch.absorbs(what + " in " + folder, cause)) {
      throw Fatal.stop(what + " in " + folder, cause);
    }
  }

  /** It is silent from now on, since what it holds in memory may have come from those files. */
  void closeFor(Damage found) {
    if (!isStopped() && damage.compareAndSet(null, found)) {
      stopped = true;
      crew.loop.execute(this::stop);
      node.reviewSoon().run();
    }
  }

  Optional<Damage> damage() {
    return Optional.ofNullable(damage.get());
  }

  // For the loop.

  void begin(@Nullable LogListener listener) {
    crew.add(this);
    if (listener != null) {
      listener.opened(log);
      clock.recallTo(listener);
      feed.attach(listener, snapshotIndex());
    }
    files.measure(snapshotIndex());
    heedCharter();
  }

  void stop() {
    stopped = true;
    crew.remove(this);
    crew.countCached(-cachedBytes);
    cachedBytes = 0;
    ticking.wakeIn(Long.MAX_VALUE);
    feed.stop();
    fetcher.callOff();
    if (status.role() == Role.LEADER) {
      node.transport().leadsChanged();
    }
  }

  /** As {@link #run}, but at once. The replica must not be in the middle of a call. */
  void now(Consumer<RaftReplica> task) {
    attempt(() -> task.accept(replica));
    wake();
  }

  void wake() {
    feed.wake();
    ticking.wake();
  }

  /** For an input that can have committed nothing. */
  void wakeToTick() {
    ticking.wake();
  }

  /** A duty that ends with this host. */
  Duty duty(Stage stage, Runnable work) {
    return crew.loop.duty(stage, () -> attempt(work));
  }

  void receive(Envelope envelope) {
    if (envelope.history() == history()) {
      lag.hear(envelope.message(), state.term());
      leadership.hear(envelope.from(), envelope.message());
    }
    now(raft -> raft.step(envelope));
  }

  /** Says whether all that it has stored is now synced. */
  boolean synced(long ticket) {
    // Every promise waits for a sync.
    if (!listedAsHeld && storedTicket > waitsUpToTicket) {
      listedAsHeld = true;
      node.disk().held().add(group);
    }
    now(raft -> raft.synced(ticket));
    return storedTicket <= ticket;
  }

  void publish() {
    ReplicaStatus before = status;
    ReplicaStatus now = replica.status();
    lag.look(now);
    feed.look(now);
    status = now;
    if (before.term() != now.term() || !Objects.equals(before.leader(), now.leader())) {
      if (before.role() == Role.LEADER) {
        node.transport().leadsChanged();
      }
      feed.leaderChanged();
    }
    if (before.role() != now.role() || !before.latest().equals(now.latest())) {
      Reports.logChange(group, before, now);
    }
  }

  private void tick() {
    long nowNanos = System.nanoTime();
    long nanos = leadership.tick(nowNanos);
    replica.limitCache(crew.cacheLimitBytes());
    ticking.wakeIn(Math.min(nanos, replica.tick(nowNanos)));
    crew.countCached(replica.cachedBytes() - cachedBytes);
    cachedBytes = replica.cachedBytes();
    publish();
  }

  private void attempt(Runnable work) {
    try {
      if (!isStopped()) {
        work.run();
      }
    } catch (RuntimeException | Error thrown) {
      fail("Replication failed", thrown);
    }
  }

  // For the replica.

  @Override
  public void send(Envelope envelope) {
    if (envelope.message() instanceof Message.Append append
        && append.previous().index() < append.commitIndex()) {
      long bytes = append.entries().stream().mapToLong(Entry::bytes).sum();
      catchUpOf(envelope.to()).took(bytes);
    }
    if (!isStopped()) {
      node.transport().send(group, envelope);
    }
  }

  @Override
  public boolean isAlive(NodeId peer) {
    return node.transport().isAlive(peer, group);
  }

  @Override
  public boolean isHeard(NodeId peer) {
    return node.transport().isHeard(peer, group);
  }

  @Override
  public boolean hasRoomToCatchUp(NodeId peer) {
    return node.transport().hasRoomToCatchUp(peer)
        && catchUpOf(peer).mayGoOn(status.commitIndex(), System.nanoTime());
  }

  private CatchUp catchUpOf(NodeId peer) {
    return catchUps.computeIfAbsent(peer, it -> newCatchUp());
  }

  CatchUp newCatchUp() {
    return new CatchUp(node.health().condition().spareTime(), () -> loggedBytes);
  }

  @Override
  public long roundNanos() {
    return node.health().condition().roundNanos();
  }

  @Override
  public long random() {
    return NOISE.nextLong();
  }

  @Override
  public long store(LogRecord record) {
    if (record instanceof ReplicaState next) {
      state = next;
    } else if (record instanceof Entry entry && !entry.command().isEmpty()) {
      clock.logGrew(entry.term());
      loggedBytes += entry.bytes();
    }
    storedTicket = crew.store(this, record);
    return storedTicket;
  }

  @Override
  public void read(long fromIndex, int maxBytes) {
    node.disk()
        .read(group, fromIndex, maxBytes)
        .whenComplete(
            (entries, failure) -> {
              if (failure == null) {
                run(raft -> raft.entriesRead(fromIndex, entries));
              } else {
                fail("Could not read the log", failure);
              }
            });
  }

  @Override
  public void note(Note note) {
    if (storedTicket <= waitsUpToTicket) {
      node.disk().noteWaiting(group, history(), note);
    } else {
      node.disk().note(group, history(), note);
    }
  }

  @Override
  public void readMarks() {
    marks.begin();
  }

  @Override
  public ByteString witnesses() {
    return marks.witnesses();
  }

  @Override
  public long interruptions() {
    return crew.interruptions();
  }

  @Override
  public void glanceAtMarks() {
    marks.beginGlance();
  }

  @Override
  public Glance glanceAt(Position last, boolean isBest) {
    return marks.glanceAt(last, isBest);
  }

  @Override
  public void fetch(NodeId from, Snapshot snapshot) {
    fetcher.fetch(from, snapshot);
  }

  @Override
  public void discardSnapshotsBefore(long index) {
    fetcher.dropUnfinishedCopy();
    files.discardBefore(index);
    files.measure(index);
  }

  @Override
  public void removed() {
    LogListener listener = feed.detach();
    fetcher.callOff();
    fetcher.dropUnfinishedCopy();
    files.discardBefore(Long.MAX_VALUE);
    if (listener != null) {
      files.inTurn("Could not delete a removed replica", listener::removed);
    }
  }

  @Override
  public void load(Snapshot snapshot) {
    feed.load(snapshot);
  }

  @Override
  public void committed(Entry entry) {
    feed.committed(entry);
  }

  @Override
  public void beganLeading(long term) {
    feed.beganLeading(term);
  }

  @Override
  public void stoppedLeading() {
    feed.stoppedLeading();
  }
}
