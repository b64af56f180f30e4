package io.fencepost.node.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.node.routing.Router;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.FenceStamp;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.Witness;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.Usage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a new database from one that has lost its fence table, by asking every shard's leader. They
 * answer from replicated state, so it does not matter what this node has seen. Thread-safe.
 */
public final class FenceOwners {
  private static final Logger LOG = LoggerFactory.getLogger(FenceOwners.class);

  /** Enough for a new cluster's first elections, and well within a call to a database. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final Duration PAUSE = Duration.ofMillis(100);

  /** Couriers read their witnesses back more often, and so miss the table again. */
  private static final Duration ALARM_LASTS = Duration.ofSeconds(5);

  private final Supplier<Optional<Router>> router;
  private final Supplier<Charter> charter;
  private final Set<Integer> usedIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> missedNanos = new ConcurrentHashMap<>();
  private final Map<String, Long> foreignNanos = new ConcurrentHashMap<>();

  public FenceOwners(Supplier<Optional<Router>> router, Supplier<Charter> charter) {
    this.charter = charter;
    this.router = router;
  }

  /** Blocks for a few seconds at most. */
  private Usage of(Database database) {
    if (usedIds.contains(database.getId())) {
      return Usage.USED;
    }
    Usage usage = askUntilKnown((known, answers) -> judge(database, known, answers));
    if (usage == Usage.USED) {
      usedIds.add(database.getId());
    }
    return usage;
  }

  private Usage askUntilKnown(BiFunction<Charter, List<NodeReport>, Usage> judge) {
    long giveUpAtNanos = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      Usage usage = router.get().map(it -> ask(it, judge)).orElse(Usage.UNKNOWN);
      if (usage != Usage.UNKNOWN || System.nanoTime() - giveUpAtNanos > 0) {
        return usage;
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE);
    }
  }

  /** For deliveries, which raise an alarm if the fence is lost or another's, and for checks. */
  public FenceOwner ownerOf(Database database) {
    return new Owner(database);
  }

  public List<String> missingFences() {
    return recent(missedNanos);
  }

  public List<String> foreignFences() {
    return recent(foreignNanos);
  }

  /** Those of both kinds. */
  public List<String> alarmedFences() {
    return Stream.concat(missingFences().stream(), foreignFences().stream()).toList();
  }

  private static List<String> recent(Map<String, Long> alarms) {
    alarms.values().removeIf(nanos -> System.nanoTime() - nanos > ALARM_LASTS.toNanos());
    return List.copyOf(alarms.keySet());
  }

  /** Only a listed database has an id. */
  private final class Owner implements FenceOwner {
    private final Database database;
    private final GatheredWitnesses witnesses;

    Owner(Database database) {
      this.database = database;
      witnesses = new GatheredWitnesses(() -> answeringQueuesOf(database), System::nanoTime);
    }

    @Override
    public Optional<List<Witness>> witnesses(long afterRewind) {
      return witnesses.get(afterRewind);
    }

    @Override
    public Usage usage() {
      return database.getId() == 0 ? Usage.NEW : of(database);
    }

    @Override
    public Usage usageByUpdates() {
      return askUntilKnown((known, answers) -> judgeByUpdates(database, known, answers));
    }

    @Override
    public boolean isResumed() {
      return askUntilKnown((known, answers) -> judgePause(database, known, answers)) == Usage.USED;
    }

    @Override
    public Optional<FenceStamp> stamp() {
      Charter now = charter.get();
      long founding =
          now.getFoundingId() != 0
              ? now.getFoundingId()
              : Hashing.sha256().hashString(now.getClusterId(), UTF_8).asLong();
      return Optional.of(
          FenceStamp.newBuilder().setFounding(founding).setDatabase(database.getId()).build());
    }

    @Override
    public boolean predatesStamps() {
      return database.getId() != 0 && charter.get().getFoundingId() == 0;
    }

    @Override
    public boolean hasRemoved(int id) {
      Charter now = charter.get();
      return id <= now.getLastRemovedDatabase() && listed(now, id).isEmpty();
    }

    @Override
    public boolean isHeirOf(int id) {
      return charter.get().getFormerFencesList().stream()
          .anyMatch(it -> it.getDatabase() == id && it.getHeir() == database.getId());
    }

    /** An update that is queued already has its token, and follows none of the fence's. */
    @Override
    public boolean adoptsTokens() {
      if (database.getId() == 0) {
        return database.getImporting();
      }
      // A restored part has a token already, and would take an unrelated row for a later one.
      if (!asListed().getImporting()
          || asListed().getRestoreStage() != Database.RestoreStage.RESTORE_STAGE_UNSPECIFIED) {
        return false;
      }
      return allQueuesOf(database)
          .filter(queues -> queues.stream().allMatch(queue -> queue.getPending() == 0))
          .isPresent();
    }

    @Override
    public boolean succeeds(FenceStamp other) {
      return other.getDatabase() == database.getId() && DatabaseSpec.awaitsResuming(asListed());
    }

    private Database asListed() {
      return listed(charter.get(), database.getId()).orElse(database);
    }

    @Override
    public void fenceIsMissing() {
      raise(missedNanos, "is missing");
    }

    @Override
    public void fenceIsForeign() {
      raise(foreignNanos, "is another's");
    }

    private void raise(Map<String, Long> alarms, String what) {
      if (hasRemoved(database.getId())) {
        return;
      }
      if (!recent(alarms).contains(database.getName())) {
        LOG.warn("The fence of {} {}. See `fencepost status`.", database.getName(), what);
      }
      alarms.put(database.getName(), System.nanoTime());
    }
  }

  private static Optional<Database> listed(Charter charter, int id) {
    return charter.getDatabasesList().stream().filter(it -> it.getId() == id).findAny();
  }

  /** Every shard's queue for it, unless some shard stays silent for a few seconds. */
  private Optional<List<QueueReport>> allQueuesOf(Database database) {
    long giveUpAtNanos = System.nanoTime() + PATIENCE.toNanos();
    while (System.nanoTime() - giveUpAtNanos < 0) {
      Router now = router.get().orElse(null);
      if (now != null) {
        Charter known = now.charter();
        ShardReports shards = new ShardReports(known, StatusGatherer.reports(now, known).join());
        List<QueueReport> queues = queuesOf(database, shards);
        if (shards.isComplete() && queues.size() == shards.counted().size()) {
          return Optional.of(queues);
        }
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE);
    }
    return Optional.empty();
  }

  private CompletableFuture<List<QueueReport>> answeringQueuesOf(Database database) {
    Router now = router.get().orElse(null);
    if (now == null) {
      return CompletableFuture.completedFuture(List.of());
    }
    Charter known = now.charter();
    return StatusGatherer.reports(now, known)
        .thenApply(answers -> queuesOf(database, new ShardReports(known, answers)));
  }

  private static List<QueueReport> queuesOf(Database database, ShardReports shards) {
    return queuesOf(database, shards.counted());
  }

  static Usage judge(Database database, Charter charter, List<NodeReport> answers) {
    ShardReports shards = new ShardReports(charter, answers);
    return judge(shards, queuesOf(database, shards), QueueReport::getUsed);
  }

  static Usage judgeByUpdates(Database database, Charter charter, List<NodeReport> answers) {
    ShardReports shards = new ShardReports(charter, answers);
    List<QueueReport> queues = queuesOf(database, shards);
    return judge(shards, queues, QueueReport::getOffered);
  }

  /** One leader's word is enough, since a fence is marked only when every shard has paused. */
  static Usage judgePause(Database database, Charter charter, List<NodeReport> answers) {
    ShardReports shards = new ShardReports(charter, answers);
    List<QueueReport> queues =
        queuesOf(database, shards.counted().stream().filter(shards::isConfirmed).toList());
    if (!queues.stream().allMatch(FenceOwners::isPaused)) {
      return Usage.USED;
    }
    return queues.size() == shards.shards().size() ? Usage.PAUSED : Usage.UNKNOWN;
  }

  private static Usage judge(
      ShardReports shards, List<QueueReport> queues, Predicate<QueueReport> isUsed) {
    if (queues.stream().anyMatch(isUsed)) {
      return Usage.USED;
    }
    boolean allSaidSo = shards.isComplete() && queues.size() == shards.counted().size();
    if (!allSaidSo) {
      return Usage.UNKNOWN;
    }
    return queues.stream().anyMatch(FenceOwners::isPaused) ? Usage.PAUSED : Usage.NEW;
  }

  private static List<QueueReport> queuesOf(Database database, List<ShardReports.Leader> leaders) {
    return leaders.stream()
        .flatMap(leader -> leader.report().getQueuesList().stream())
        .filter(queue -> queue.getDatabaseId() == database.getId())
        .toList();
  }

  private static boolean isPaused(QueueReport queue) {
    return queue.getState() == QueueReport.State.PAUSED;
  }

  private static Usage ask(Router router, BiFunction<Charter, List<NodeReport>, Usage> judge) {
    Charter charter = router.charter();
    return judge.apply(charter, StatusGatherer.reports(router, charter).join());
  }
}
