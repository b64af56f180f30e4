package io.fencepost.node.shard;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.core.Call;
import io.fencepost.core.Failures;
import io.fencepost.core.Shard;
import io.fencepost.node.Fatal;
import io.fencepost.node.replication.DamagedDataException;
import io.fencepost.node.replication.LogListener;
import io.fencepost.node.replication.ReplicatedLog;
import io.fencepost.node.replication.Replication;
import io.fencepost.node.storage.StateStore;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.ShardLeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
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

  private static final int MAX_UNHANDLED_BYTES = 64 << 20;

  /** What a request costs in memory beyond its own bytes. */
  private static final int REQUEST_OVERHEAD_BYTES = 512;

  private static final long SCRUB_EVERY_HOURS = 6;

  private final ShardLayout layout;
  private final Surroundings node;
  private final Path logFolder;
  private final StateStore store;
  private final TokenSkip tokenSkip;
  private final ShardThread thread;
  private final Shard shard;
  private final CompletableFuture<ReplicatedLog> log = new CompletableFuture<>();
  private final Semaphore roomForEntries = new Semaphore(MAX_UNREPLAYED_BYTES);
  private final Semaphore roomForRequests = new Semaphore(MAX_UNHANDLED_BYTES);
  private volatile boolean leading;
  private volatile long replayedIndex;
  private long bytesSinceSnapshot;

  Replica(ShardLayout layout, Charter charter, Path folder, Surroundings node) throws IOException {
    this.layout = layout;
    this.node = node;
    logFolder = folder.resolve("replica");
    store = new StateStore(folder.resolve("state"));
    tokenSkip = new TokenSkip(folder);
    thread = new ShardThread("shard-" + layout.getId(), this::tick, this::crash);
    shard =
        new Shard(
            layout.getRange(),
            charter.getDatabasesList(),
            node.settings,
            RealPorts.of(log::join, store, node, thread, this::crash));
  }

  void start(Replication replication, boolean founding) {
    thread.start();
    log.complete(replication.open(layout, logFolder, founding, this));
    node.scrubber.scheduleWithFixedDelay(
        this::scrub, SCRUB_EVERY_HOURS, SCRUB_EVERY_HOURS, TimeUnit.HOURS);
  }

  void submit(Call call) {
    int bytes = call.request().getSerializedSize() + REQUEST_OVERHEAD_BYTES;
    if (roomForRequests.tryAcquire(bytes)) {
      thread.execute(
          () -> {
            roomForRequests.release(bytes);
            shard.handle(call);
          });
    } else if (!call.request().hasCancel()) {
      call.fail(Failures.busy("The shard has more requests than it can take."));
    }
  }

  CompletableFuture<Optional<Failure>> control(QueueControl control) {
    CompletableFuture<Optional<Failure>> done = new CompletableFuture<>();
    thread.execute(() -> shard.control(control, done::complete));
    return done;
  }

  CompletableFuture<ReplicaReport> report() {
    ReplicaReport.Builder report = log.join().report().toBuilder().setReplayedIndex(replayedIndex);
    // A replica that is catching up is busy, and that is just when an operator wants to hear of it.
    if (!leading) {
      return CompletableFuture.completedFuture(report.build());
    }
    return CompletableFuture.supplyAsync(
        () -> {
          shard.report().ifPresent(report::setLeading);
          return report.build();
        },
        thread);
  }

  Optional<ShardLeader> leader() {
    return log.isDone() ? log.join().leader() : Optional.empty();
  }

  void skipTokensInNextReign() {
    tokenSkip.owe();
  }

  /** Once the log has been closed. */
  void close() {
    thread.execute(shard::stoppedLeading);
    thread.stop();
    store.close();
  }

  @Override
  public void committed(long index, ByteBuffer bytes) {
    int size = bytes.remaining();
    LogEntry entry;
    try {
      entry = LogEntry.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedDataException("Entry " + index + " of the log cannot be read", e);
    }
    int room = Math.min(size, MAX_UNREPLAYED_BYTES);
    roomForEntries.acquireUninterruptibly(room);
    Runnable replay =
        () -> {
          replay(index, entry, size);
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
  public boolean isReadyToLead() {
    return !node.isRehearsing();
  }

  @Override
  public void beganLeading(long term) {
    leading = true;
    thread.execute(() -> shard.beganLeading(term, tokenSkip.tokens()));
  }

  @Override
  public void stoppedLeading() {
    leading = false;
    thread.execute(shard::stoppedLeading);
  }

  @Override
  public CompletableFuture<Void> saveSnapshot(Path folder) {
    CompletableFuture<Void> saved = new CompletableFuture<>();
    thread.execute(
        () -> {
          Runnable rest = store.beginSnapshot(shard.image(), folder);
          node.disk.execute(() -> finishSnapshot(rest, saved));
        });
    return saved;
  }

  @Override
  public void loadSnapshot(Path folder) {
    try {
      CompletableFuture.runAsync(() -> shard.restore(store.load(folder)), thread).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public void checkSnapshot(Path folder) {
    StateStore.scrubSnapshot(folder);
  }

  private long tick() {
    if (!leading && leader().filter(it -> !it.getNode().equals(node.nodeName)).isPresent()) {
      shard.sawLeader();
    }
    return shard.tick();
  }

  private void replay(long index, LogEntry entry, int bytes) {
    store.beginEntry(index);
    shard.replay(entry);
    replayedIndex = index;
    if (entry.hasBeginReign() && shard.isServing()) {
      beganServing(entry);
    }
    bytesSinceSnapshot += bytes;
    if (bytesSinceSnapshot >= node.settings.snapshotBytes() && log.isDone()) {
      bytesSinceSnapshot = 0;
      log.join().snapshot();
    }
  }

  private void beganServing(LogEntry entry) {
    long term = entry.getBeginReign().getTerm();
    if (entry.getBeginReign().getSkipTokens() > 0) {
      tokenSkip.paid();
    }
    LOG.info("Serving shard {} in term {}", layout.getId(), term);
    node.onServing.accept(
        ShardLeader.newBuilder()
            .setShard(layout.getId())
            .setNode(node.nodeName)
            .setTerm(term)
            .build());
  }

  private void finishSnapshot(Runnable rest, CompletableFuture<Void> saved) {
    try {
      rest.run();
      saved.complete(null);
    } catch (CancellationException overtaken) {
      saved.completeExceptionally(overtaken);
    } catch (RuntimeException | Error thrown) {
      crash(thrown);
    }
  }

  private void scrub() {
    try {
      store.scrub();
    } catch (RuntimeException thrown) {
      crash(thrown);
    }
  }

  private void crash(Throwable thrown) {
    if (thrown instanceof DamagedDataException) {
      Replication.markDamaged(logFolder);
      throw Fatal.stop(
          "Shard "
              + layout.getId()
              + " is damaged. Start the node again, and it rebuilds from its peers.",
          thrown);
    }
    Fatal.stop("Shard " + layout.getId() + " cannot go on", thrown);
  }
}
