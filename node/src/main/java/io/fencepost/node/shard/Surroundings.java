package io.fencepost.node.shard;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.core.base.Settings;
import io.fencepost.core.port.Commons;
import io.fencepost.core.request.PartCheck;
import io.fencepost.node.base.Fatal;
import io.fencepost.node.disk.NodeDisk;
import io.fencepost.node.health.DiskRoom;
import io.fencepost.node.health.FailureLatch;
import io.fencepost.node.health.Health;
import io.fencepost.node.health.Watchdog;
import io.fencepost.node.health.WatchedPool;
import io.fencepost.node.kept.KeptFiles;
import io.fencepost.node.shard.databases.Connections;
import io.fencepost.node.shard.databases.DatabaseProbes;
import io.fencepost.node.shard.marks.MarkSurvey;
import io.fencepost.node.shard.warmup.WarmUp;
import io.fencepost.node.storage.Stores;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ShardLeader;
import io.fencepost.targets.ConnectionPolicy;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.LoginTurn;
import io.fencepost.targets.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** What the replicas on one node share. */
final class Surroundings implements AutoCloseable {
  /** Beside one for each database, since a backlog in the order of commits is read by several. */
  private static final int SPARE_FETCHERS = 8;

  private static final int WORKERS = 4;
  private static final int PATCHERS = 2;
  private static final int DISK_THREADS = 4;
  private static final int COMPACTORS = 3;
  private static final int DRILL_CALLS = 1_000;
  private static final long DRILL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** On a disk that is nearly full it is the reserve that refuses writes, and names the disk. */
  private static final long LEAST_BYTES_FOR_BACKLOGS = 64L << 20;

  final String nodeName;
  final Settings settings;
  final Stores stores;
  final KeptFiles kept;
  final Holdings holdings = new Holdings();
  final AtomicLong unreplayedBytes = new AtomicLong();
  final Commons commons = new Commons();
  final Borders borders;
  final Gaps gaps = new Gaps();
  final DatabaseProbes probes = new DatabaseProbes(System::nanoTime);
  final Consumer<ShardLeader> onServing;

  final Health health;

  volatile ShardLeaders leaders = ShardLeaders.UNKNOWN;
  volatile PartCheck partCheck = PartCheck.NONE;

  /** Of this opening of the replicas. The node's health goes on to a new one with the next. */
  final FailureLatch latch;

  final WatchedPool workers = new WatchedPool(WORKERS, daemons("worker"));

  final ExecutorService patchers = Executors.newFixedThreadPool(PATCHERS, daemons("patcher"));

  /**
   * A courier has one read in flight at most. So with a thread for each database, the couriers of
   * one shard never wait for each other, and those of many shards add no threads.
   */
  final ThreadPoolExecutor fetchers;

  /** For the replicas' snapshots and notes. None of its tasks waits for another. */
  final ExecutorService disk = Executors.newFixedThreadPool(DISK_THREADS, daemons("disk"));

  /** Apart, since a compaction may take minutes. */
  final ExecutorService compactors = Executors.newFixedThreadPool(COMPACTORS, daemons("compactor"));

  /** One thread, so that no two replicas count on the same free room. */
  final ExecutorService reclaimer = Executors.newSingleThreadExecutor(daemons("reclaimer"));

  /** It grows with the databases that hang, and not with the shards. */
  private final ExecutorService errands = Executors.newCachedThreadPool(daemons("errand"));

  final WarmUp warmUp = new WarmUp(errands);

  final ScheduledExecutorService scrubber =
      Executors.newSingleThreadScheduledExecutor(daemons("scrubber"));

  final MarkSurvey marks = new MarkSurvey(database -> target(database).marks(), errands);

  private final Gathering gathering;
  private final Connections connections;
  private final Multiset<Integer> openCalls = ConcurrentHashMultiset.create();
  private final Watchdog.Watch workersWatch;
  private volatile long bytesForBacklogs;
  private volatile List<String> refusedBy = List.of();

  Surroundings(
      String nodeName,
      Settings settings,
      ConnectionPolicy policy,
      Function<Database, FenceOwner> owners,
      Path data,
      Health health,
      Consumer<ShardLeader> onServing)
      throws IOException {
    this.nodeName = nodeName;
    this.settings = settings;
    this.health = health;
    latch = health.latch();
    this.onServing = onServing;
    bytesForBacklogs = DiskRoom.bytesForBacklogs(health.room(), 0);
    gathering = new Gathering(TimeUnit.MILLISECONDS.toNanos(settings.deliveryMillis()));
    connections = new Connections(policy, owners, errands, gathering);
    borders = new Borders(data);
    stores = new Stores(settings.storeMemoryBytes());
    kept = new KeptFiles(data.resolve("kept"), NodeDisk.logIn(data), settings, health::room);
    health.countAsYielding(kept::yieldingBytes);
    fetchers =
        new ThreadPoolExecutor(
            1, 1, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), daemons("fetcher"));
    fetchers.allowCoreThreadTimeOut(true);
    health
        .condition()
        .hearOfDatabasesFrom(
            figures -> {
              probes.addTo(figures);
              figures.addAllRefusedBy(refusedBy);
            });
    workersWatch = health.watchdog().watchThread("the reading of records", workers::step);
  }

  /** What this node's own disk allows the backlogs of one replica. */
  long diskBudgetBytes() {
    return Math.max(LEAST_BYTES_FOR_BACKLOGS, bytesForBacklogs)
        / Math.max(1, holdings.all().size());
  }

  /** One thread calls it, every second or so. */
  void reviewHealth() {
    holdings.all().forEach(Replica::reviewRoom);
    long heldBytes = holdings.all().stream().mapToLong(Replica::backlogBytes).sum();
    bytesForBacklogs = DiskRoom.bytesForBacklogs(health.room(), heldBytes);
    health.offerForBacklogs(diskBudgetBytes());
  }

  boolean hasRoomForLog() {
    return DiskRoom.hasRoomForLog(health.room());
  }

  /** Returns only if the disk is to blame. The replicas are then silent until they open anew. */
  void failOrStop(String what, Throwable cause) {
    if (!latch.absorbs(what, cause)) {
      throw Fatal.stop(what, cause);
    }
  }

  Target target(Database database) {
    return connections.to(database);
  }

  /** For a reign's call, which may outlast the reign. */
  <T> CompletableFuture<T> call(Database database, Function<Target, CompletableFuture<T>> call) {
    CompletableFuture<T> made = call.apply(target(database));
    openCalls.add(database.getId());
    return made.whenComplete(
        (answer, failure) -> {
          openCalls.remove(database.getId());
          if (failure == null) {
            probes.answered(database);
          }
        });
  }

  /** Passes the outcome of a {@link #call} to the shard that made it. */
  <T> void bringBack(
      CompletableFuture<T> call,
      Executor shardThread,
      Consumer<T> answered,
      Consumer<String> failed) {
    call.whenComplete(
        (answer, failure) -> {
          long cameNanos = System.nanoTime();
          shardThread.execute(
              () -> {
                gathering.noteDelay(System.nanoTime() - cameNanos);
                if (failure == null) {
                  answered.accept(answer);
                } else {
                  failed.accept(RealPorts.describe(failure));
                }
              });
        });
  }

  /**
   * One thread calls it, every second or so. A node that misses a database goes on asking after it
   * has handed its shards over, to learn when it may have them back. It also asks those that a peer
   * misses, to show whether that one alone is cut off.
   */
  void probeQuietDatabases(List<Database> listed) {
    List<Database> missed =
        listed.stream().filter(it -> probes.misses(it) || isMissedByAPeer(it)).toList();
    probes.probeQuiet(Stream.concat(databasesOfLeaders(), missed.stream()).toList(), this::probe);
    shareRefusals(listed.stream().filter(connections::has).toList());
    databasesOfLeaders()
        .filter(it -> it.getJdbc().hasColumns())
        .distinct()
        .forEach(this::learnColumns);
  }

  /** One that is paused or away is left in peace, and its parts are then taken unchecked. */
  private void learnColumns(Database database) {
    if (!probes.misses(database)) {
      var unused =
          isAnyReplicaDeliveringTo(database)
              .thenAccept(
                  delivering -> {
                    if (delivering) {
                      target(database).learnColumns();
                    }
                  });
    }
  }

  private void shareRefusals(List<Database> databases) {
    List<String> refusing = new ArrayList<>();
    for (Database database : databases) {
      LoginTurn turn = connections.to(database).loginTurn();
      turn.leaveToPeer(health.hasPeerThatRetriesLoginsAt(database.getName()));
      if (turn.isRefused()) {
        refusing.add(database.getName());
      }
    }
    refusedBy = refusing;
  }

  private boolean isMissedByAPeer(Database database) {
    return health.condition().isMissedByAPeer(database.getName());
  }

  ReplicaReport withDatabaseNotes(ReplicaReport report) {
    return connections.withOrders(probes.withOutages(report));
  }

  /** A paused database may be in the middle of a restore, and is left in peace. */
  private CompletableFuture<?> probe(Database database) {
    boolean inDoubt = health.condition().isCutFromADatabase() || isMissedByAPeer(database);
    return (inDoubt ? any(it -> it.askIfUnpaused(database)) : isAnyReplicaDeliveringTo(database))
        .thenCompose(
            delivering ->
                delivering
                    ? call(database, target -> target.apply(List.of()))
                        .thenApply(Object.class::cast)
                    : CompletableFuture.completedFuture(DatabaseProbes.NOT_ASKED));
  }

  CompletableFuture<Boolean> isAnyReplicaDeliveringTo(Database database) {
    return any(replica -> replica.askIfItMayDeliverTo(database));
  }

  private CompletableFuture<Boolean> any(Function<Replica, CompletableFuture<Boolean>> question) {
    List<CompletableFuture<Boolean>> answers = holdings.all().stream().map(question).toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .thenApply(all -> answers.stream().anyMatch(CompletableFuture::join));
  }

  boolean isCalling(Database database) {
    return openCalls.contains(database.getId());
  }

  /** For each list that the node hears of. */
  void prepareFor(List<Database> databases) {
    kept.expect(databases);
    int threads = Math.max(databases.size() + SPARE_FETCHERS, fetchers.getMaximumPoolSize());
    fetchers.setMaximumPoolSize(threads);
    fetchers.setCorePoolSize(threads);
    for (Database database : databases) {
      if (!connections.has(database)) {
        Target target = target(database);
        var unused = connect(database).thenCompose(connected -> target.learnColumns());
      }
    }
    partCheck = new PartCheck(databases, (database, part) -> target(database).objectionTo(part));
  }

  /** A shard that this node leads goes by its log, which may be ahead of the charter or behind. */
  void disconnectAllBut(List<Database> listed) {
    connections.keepOnly(Stream.concat(listed.stream(), databasesOfLeaders()));
  }

  private Stream<Database> databasesOfLeaders() {
    return holdings.all().stream().flatMap(it -> it.databasesInUse().stream());
  }

  /**
   * Opens the connection ahead of need, with an empty batch. A process's first takes over a second
   * to load its code, part of it on the shard's thread, just as the node has begun to lead.
   */
  private CompletableFuture<?> connect(Database database) {
    return target(database).apply(List.of());
  }

  /** Empty batches, so that the way to the databases is compiled before it is needed. */
  void drill(List<Database> databases) {
    if (databases.isEmpty()) {
      return;
    }
    long startNanos = System.nanoTime();
    for (int i = 0; i < DRILL_CALLS && System.nanoTime() - startNanos < DRILL_NANOS; i++) {
      connect(databases.get(i % databases.size()));
      LockSupport.parkNanos(DRILL_NANOS / DRILL_CALLS / 2);
    }
  }

  @Override
  public void close() {
    workersWatch.close();
    workers.shutdown();
    patchers.shutdown();
    fetchers.shutdown();
    disk.shutdown();
    compactors.shutdown();
    reclaimer.shutdown();
    errands.shutdown();
    scrubber.shutdownNow();
    connections.close();
    stores.close();
  }

  static ThreadFactory daemons(String name) {
    return new ThreadFactoryBuilder().setNameFormat(name + "-%d").setDaemon(true).build();
  }
}
