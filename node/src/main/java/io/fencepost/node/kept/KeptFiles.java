package io.fencepost.node.kept;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.core.base.Settings;
import io.fencepost.core.port.KeptUpdates.Trimmed;
import io.fencepost.core.state.ReplicaView;
import io.fencepost.node.base.Fatal;
import io.fencepost.node.base.HeapShare;
import io.fencepost.node.health.Room;
import io.fencepost.protocol.BlockContents;
import io.fencepost.protocol.BlockPage;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.KeptReport;
import io.fencepost.protocol.ListBlocksRequest;
import io.fencepost.protocol.ReadBlocksRequest;
import io.fencepost.protocol.Standing;
import io.fencepost.protocol.StandingsReport;
import io.fencepost.raft.log.EntryPlace;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps the updates that all of this node's replicas trim. Any thread may call it, and no call but
 * {@link #close} waits for the disk.
 */
public final class KeptFiles implements AutoCloseable {
  /** What replay hands over in this time costs one waking of the thread. */
  private static final long GATHER_MILLIS = 10;

  private static final long REVIEW_MILLIS = 500;
  private static final long UNWRITTEN_MILLIS = 1_000;

  /** A snapshot has this much written at once. More would be a burst, and it waits for that. */
  private static final long HURRIED_BYTES = 256 << 10;

  private static final long PATIENCE_MILLIS = 5_000;
  private static final long ASK_PEERS_MILLIS = 1_000;

  /** Peers hear of no review that is older. */
  private static final long TOLD_MILLIS = 2_000;

  /** The writer's buffers and the reader's listings have a quarter of that share each. */
  private static final long MOST_WAITING_BYTES =
      Math.min(128 << 20, HeapShare.KEPT_UPDATES.bytes() / 2);

  /** So that a flood still lets it expire files, and answer. */
  private static final long LONGEST_TAKING_MILLIS = 100;

  /** Work for the writer, which it does in the order in which it was handed over. */
  private record Waiting(long bytes, long heapBytes, Runnable work) {}

  private record Awaited(long millis, CompletableFuture<Void> written) {}

  private final Settings settings;
  private final Supplier<Room> room;
  private final KeptBudget budget;
  private final KeptWriter writer;
  private final KeptReader reader;
  private final ScheduledExecutorService thread;
  private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();
  private final Inflow inflow = new Inflow(MOST_WAITING_BYTES);
  private final Standings standings = new Standings(KeptFiles::now);
  private final Carrier carrier;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final AtomicBoolean isWoken = new AtomicBoolean();
  private final ArrayDeque<Awaited> awaited = new ArrayDeque<>();
  private final CompletableFuture<KeptSources> sources = new CompletableFuture<>();
  private volatile Optional<List<Database>> listed = Optional.empty();
  private volatile Supplier<List<String>> fenceAlarms = List::of;
  private volatile StandingsReport told = StandingsReport.getDefaultInstance();
  private volatile long toldMillis;
  private volatile long yieldingBytes;
  private volatile List<KeptReport> reports = List.of();

  public KeptFiles(Path root, Path log, Settings settings, Supplier<Room> room) {
    this.settings = settings;
    this.room = room;
    budget = new KeptBudget(settings.retainBudgetBytes());
    writer =
        new KeptWriter(
            root, log, settings.retainMillis(), KeptFiles::now, System::currentTimeMillis);
    reader = new KeptReader(root);
    carrier = new Carrier(this, room);
    thread =
        new ScheduledThreadPoolExecutor(
            1,
            new ThreadFactoryBuilder().setNameFormat("kept-writer").setDaemon(true).build(),
            new ThreadPoolExecutor.DiscardPolicy());
    run(writer::load, 0);
    var unused =
        thread.scheduleWithFixedDelay(guarded(this::review), 0, REVIEW_MILLIS, MILLISECONDS);
    unused =
        thread.scheduleWithFixedDelay(guarded(this::askPeers), 0, ASK_PEERS_MILLIS, MILLISECONDS);
  }

  boolean keepsAny() {
    return settings.retainMillis() > 0;
  }

  boolean isBehind() {
    return inflow.isBehind();
  }

  /** Completes once the next log entry may be replayed. */
  public CompletableFuture<Void> whenRoom() {
    return inflow.room();
  }

  public Carrier carrier() {
    return carrier;
  }

  /**
   * As in {@link io.fencepost.core.port.KeptUpdates}.
   *
   * @param log says where the shard's entries lie
   */
  void keep(KeptBlock block, Trimmed trimmed, Function<long[], List<EntryPlace>> log) {
    handOver(
        block.getBytes(),
        trimmed.heapBytes(),
        () -> writer.add(block, trimmed, log.apply(trimmed.logIndexes())));
  }

  void keepCarried(KeptBlock block, KeptEntries entries) {
    int bytes = entries.getSerializedSize();
    handOver(bytes, bytes, () -> writer.addCarried(block, entries));
  }

  /** Each replica's thread calls it every second or so. */
  public void note(int shard, ReplicaView view, boolean keepsUp) {
    handOver(
        0,
        0,
        () -> {
          standings.note(shard, view, keepsUp, withoutFence());
          writer.note(view);
        });
  }

  /**
   * For a snapshot, after which replay would not bring them again. Completes once all that was
   * handed over before is durable.
   */
  public CompletableFuture<Void> whenWritten() {
    CompletableFuture<Void> written = new CompletableFuture<>();
    handOver(0, 0, () -> awaited.add(new Awaited(now(), written)));
    return written;
  }

  /** The same, with all that it is still to fetch from other nodes. */
  public CompletableFuture<Void> whenAtRest() {
    return carrier.whenIdle().thenCompose(idle -> whenWritten());
  }

  /** It has all that was handed over before. */
  public CompletableFuture<BlockPage> list(ListBlocksRequest request) {
    CompletableFuture<Optional<Long>> fromFile = new CompletableFuture<>();
    handOver(
        0,
        0,
        () -> {
          writer.writeOf(request.getDatabase());
          fromFile.complete(
              request.getOnlyPinned() && request.getFromFile() == 0
                  ? writer.firstPinnedFileOf(request.getDatabase())
                  : Optional.of(request.getFromFile()));
        });
    return fromFile.thenCompose(
        from ->
            from.map(file -> reader.list(request.toBuilder().setFromFile(file).build()))
                .orElse(CompletableFuture.completedFuture(BlockPage.getDefaultInstance())));
  }

  public CompletableFuture<BlockContents> read(ReadBlocksRequest request) {
    return reader.read(request);
  }

  /** Until then, a search for kept updates waits. */
  public void findOthersWith(KeptSources.Nodes nodes) {
    sources.complete(new KeptSources(nodes));
  }

  public CompletableFuture<KeptSources> sources() {
    return sources.copy();
  }

  /**
   * @param names of the databases whose fence is missing or another's, as far as this node knows
   */
  public void heedFenceAlarms(Supplier<List<String>> names) {
    fenceAlarms = names;
  }

  /** For a peer. */
  public StandingsReport standings() {
    return now() - toldMillis < TOLD_MILLIS ? told : StandingsReport.getDefaultInstance();
  }

  /** These get a report even while nothing of theirs is kept. All others have been removed. */
  public void expect(List<Database> databases) {
    listed = Optional.of(databases);
  }

  public List<KeptReport> report() {
    return reports;
  }

  /** What gives way to anything else that needs the disk. */
  public long yieldingBytes() {
    return yieldingBytes;
  }

  /** Call it before the stores close, since it may still have to read their backlogs. */
  @Override
  public void close() {
    carrier.close();
    handOver(
        0,
        0,
        () -> {
          writer.close();
          closed.complete(null);
        });
    closed.completeOnTimeout(null, PATIENCE_MILLIS, MILLISECONDS).join();
    inflow.close();
    reader.close();
  }

  private void handOver(long bytes, long heapBytes, Runnable work) {
    inflow.add(bytes, heapBytes);
    waiting.add(new Waiting(bytes, heapBytes, work));
    wake(GATHER_MILLIS);
  }

  private void wake(long delayMillis) {
    if (!isWoken.get() && isWoken.compareAndSet(false, true)) {
      run(
          () -> {
            isWoken.set(false);
            takeWaiting();
            write();
          },
          delayMillis);
    }
  }

  private void takeWaiting() {
    long untilMillis = now() + LONGEST_TAKING_MILLIS;
    for (Waiting next; !closed.isDone() && (next = waiting.poll()) != null; ) {
      next.work().run();
      inflow.add(-next.bytes(), -next.heapBytes());
      if (now() >= untilMillis) {
        wake(0);
        break;
      }
    }
    if (closed.isDone()) {
      thread.shutdownNow();
    }
  }

  private void write() {
    boolean hurries = !awaited.isEmpty() && writer.unwrittenBytes() < HURRIED_BYTES;
    writer.write(hurries ? 0 : UNWRITTEN_MILLIS);
    while (!awaited.isEmpty() && writer.hasWrittenThrough(awaited.getFirst().millis())) {
      awaited.removeFirst().written().complete(null);
    }
    if (!awaited.isEmpty()) {
      wake(GATHER_MILLIS);
    }
  }

  private void review() {
    write();
    reader.forgetOldListings();
    standings.forgetOld();
    Map<Integer, Standing> shown = standings.all();
    writer.review(
        database -> standingOf(database, shown), budget.review(room.get(), writer.bytesOnDisk()));
    yieldingBytes = writer.yieldingBytes();
    reports =
        keepsAny()
            ? writer.report(Lists.transform(listed.orElse(List.of()), Database::getId))
            : List.of();
    told =
        StandingsReport.newBuilder()
            .addAllShards(standings.firstHand())
            .putAllLastMinuteMs(writer.lastMinutesMillis())
            .build();
    toldMillis = now();
  }

  /** Nothing can be rewound that has been removed, so its time runs out. */
  private Standing standingOf(int database, Map<Integer, Standing> all) {
    Standing shown = all.getOrDefault(database, Standing.STANDING_UNSPECIFIED);
    boolean isRemoved =
        shown == Standing.STANDING_UNSPECIFIED
            && listed.isPresent()
            && listed.get().stream().noneMatch(it -> it.getId() == database);
    return isRemoved || !keepsAny() ? Standing.STANDING_TAKES_WRITES : shown;
  }

  private List<Integer> withoutFence() {
    List<String> names = fenceAlarms.get();
    return listed.orElse(List.of()).stream()
        .filter(it -> names.contains(it.getName()))
        .map(Database::getId)
        .toList();
  }

  private void askPeers() {
    if (sources.isDone() && writer.bytes() > 0) {
      KeptSources.Nodes nodes = sources.join().nodes();
      long askedMillis = now();
      for (String peer : Iterables.skip(nodes.names(), 1)) {
        var unused =
            nodes
                .standings(peer)
                .thenAccept(report -> run(() -> hear(peer, report, askedMillis), 0));
      }
    }
  }

  private void hear(String peer, StandingsReport report, long askedMillis) {
    standings.hear(peer, report.getShardsList(), askedMillis);
    writer.hearOfLastMinutes(report.getLastMinuteMsMap(), askedMillis - TOLD_MILLIS);
  }

  private void run(Runnable task, long delayMillis) {
    var unused = thread.schedule(guarded(task), delayMillis, MILLISECONDS);
  }

  private static Runnable guarded(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error thrown) {
        throw Fatal.stop("Confirmed updates cannot be kept", thrown);
      }
    };
  }

  private static long now() {
    return System.nanoTime() / 1_000_000;
  }
}
