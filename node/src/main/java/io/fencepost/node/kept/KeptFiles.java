package io.fencepost.node.kept;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.core.base.Settings;
import io.fencepost.core.port.KeptUpdates.Trimmed;
import io.fencepost.node.base.Fatal;
import io.fencepost.node.health.Room;
import io.fencepost.protocol.BlockContents;
import io.fencepost.protocol.BlockPage;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptReport;
import io.fencepost.protocol.ListBlocksRequest;
import io.fencepost.protocol.ReadBlocksRequest;
import io.fencepost.raft.log.EntryPlace;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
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
  private static final long HOLD_MILLIS = 3_000;
  private static final long MOST_WAITING_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 32);

  private record Waiting(
      KeptBlock block, Trimmed trimmed, Function<long[], List<EntryPlace>> log) {}

  private record Awaited(long millis, CompletableFuture<Void> written) {}

  private final Settings settings;
  private final Supplier<Room> room;
  private final KeptBudget budget;
  private final KeptWriter writer;
  private final KeptReader reader;
  private final ScheduledExecutorService thread;
  private final Queue<Waiting> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private final AtomicBoolean isWoken = new AtomicBoolean();
  private final ArrayDeque<Awaited> awaited = new ArrayDeque<>();
  private final Map<Integer, Long> heldUntilMillis = new ConcurrentHashMap<>();
  private final CompletableFuture<KeptSources> sources = new CompletableFuture<>();
  private volatile List<Integer> listed = List.of();
  private volatile List<KeptReport> reports = List.of();

  public KeptFiles(Path root, Path log, Settings settings, Supplier<Room> room) {
    this.settings = settings;
    this.room = room;
    budget = new KeptBudget(settings.retainBudgetBytes());
    writer =
        new KeptWriter(
            root, log, settings.retainMillis(), KeptFiles::now, System::currentTimeMillis);
    reader = new KeptReader(root);
    thread =
        new ScheduledThreadPoolExecutor(
            1,
            new ThreadFactoryBuilder().setNameFormat("kept-writer").setDaemon(true).build(),
            new ThreadPoolExecutor.DiscardPolicy());
    run(writer::load, 0);
    var unused =
        thread.scheduleWithFixedDelay(guarded(this::review), 0, REVIEW_MILLIS, MILLISECONDS);
  }

  public boolean hasRoom() {
    return settings.retainMillis() > 0 && waitingBytes.get() < MOST_WAITING_BYTES;
  }

  /**
   * As in {@link io.fencepost.core.port.KeptUpdates}.
   *
   * @param log says where the shard's entries lie
   */
  void keep(KeptBlock block, Trimmed trimmed, Function<long[], List<EntryPlace>> log) {
    waitingBytes.addAndGet(block.getBytes());
    waiting.add(new Waiting(block, trimmed, log));
    wake();
  }

  /**
   * For a snapshot, after which replay would not bring them again. Completes once all that was
   * handed over before is durable, or has taken too long.
   */
  public CompletableFuture<Void> whenWritten() {
    return whenSurelyWritten().completeOnTimeout(null, PATIENCE_MILLIS, MILLISECONDS);
  }

  /** The same, however long it takes. */
  public CompletableFuture<Void> whenSurelyWritten() {
    CompletableFuture<Void> written = new CompletableFuture<>();
    run(
        () -> {
          takeWaiting();
          awaited.add(new Awaited(now(), written));
          write();
        },
        0);
    return written;
  }

  /** It has all that was handed over before. */
  public CompletableFuture<BlockPage> list(ListBlocksRequest request) {
    CompletableFuture<Void> written = new CompletableFuture<>();
    run(
        () -> {
          takeWaiting();
          writer.writeOf(request.getDatabase());
          written.complete(null);
        },
        0);
    return written
        .completeOnTimeout(null, PATIENCE_MILLIS, MILLISECONDS)
        .thenCompose(ready -> reader.list(request));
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

  /** That database may have to be rewound, so its updates do not age for the next seconds. */
  public void hold(int database) {
    heldUntilMillis.put(database, now() + HOLD_MILLIS);
  }

  /** These get a report even while nothing of theirs is kept. */
  public void expect(List<Database> databases) {
    listed = databases.stream().map(Database::getId).toList();
  }

  public List<KeptReport> report() {
    return reports;
  }

  public long bytes() {
    return reports.stream().mapToLong(KeptReport::getBytes).sum();
  }

  /** Call it before the stores close, since it may still have to read their backlogs. */
  @Override
  public void close() {
    CompletableFuture<Void> closed = new CompletableFuture<>();
    run(
        () -> {
          takeWaiting();
          writer.close();
          thread.shutdownNow();
          closed.complete(null);
        },
        0);
    closed.completeOnTimeout(null, PATIENCE_MILLIS, MILLISECONDS).join();
    reader.close();
  }

  private void wake() {
    if (!isWoken.get() && isWoken.compareAndSet(false, true)) {
      run(
          () -> {
            isWoken.set(false);
            takeWaiting();
            write();
          },
          GATHER_MILLIS);
    }
  }

  /** Only what is there now, or a flood would never let it get to writing. */
  private void takeWaiting() {
    Waiting next;
    for (long left = waitingBytes.get(); left > 0 && (next = waiting.poll()) != null; ) {
      writer.add(next.block(), next.trimmed(), next.log().apply(next.trimmed().logIndexes()));
      waitingBytes.addAndGet(-next.block().getBytes());
      left -= next.block().getBytes();
    }
  }

  private void write() {
    boolean hurries = !awaited.isEmpty() && writer.unwrittenBytes() < HURRIED_BYTES;
    writer.write(hurries ? 0 : UNWRITTEN_MILLIS);
    while (!awaited.isEmpty() && writer.hasWrittenThrough(awaited.getFirst().millis())) {
      awaited.removeFirst().written().complete(null);
    }
    if (!awaited.isEmpty()) {
      wake();
    }
  }

  private void review() {
    write();
    reader.forgetOldListings();
    writer.review(
        database -> heldUntilMillis.getOrDefault(database, now()) <= now(),
        budget.review(room.get(), writer.bytesOnDisk()));
    reports = settings.retainMillis() > 0 ? writer.report(listed) : List.of();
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
