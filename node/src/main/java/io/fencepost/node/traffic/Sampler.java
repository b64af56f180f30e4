package io.fencepost.node.traffic;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.fencepost.core.patch.Operations;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.FrequentEntity;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Request.OperationCase;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.TrafficReport;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Follows some hundreds of a node's requests a second, however many there are, and tells from them
 * how all fare. A request that is passed over costs one random number (journal/console.md).
 * Thread-safe.
 */
public final class Sampler {
  /** Those that can wait. */
  public static final List<OperationCase> OPERATIONS =
      List.of(OperationCase.LOCK, OperationCase.COMMIT, OperationCase.PATCH, OperationCase.READ);

  public static final int WINDOW_SECONDS = 5;

  static final int SAMPLES_A_SECOND = 400;

  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int FREQUENT_SHOWN = 10;

  /** Among millions of entities, many are picked once or twice by chance. */
  private static final int PICKS_OF_A_FREQUENT_ENTITY = 4;

  /** A request that was picked, and stands for {@code weight} of them. */
  public final class Sample {
    private final OperationCase operation;
    private final String entity;
    private final int updates;
    private final int weight;
    private final boolean isRepeat;

    /** One that only tries the lock expects to be refused. */
    private final boolean willingToWait;

    private final long startNanos = nanoClock.getAsLong();

    private Sample(Request request, int weight) {
      operation = request.getOperationCase();
      entity = request.getEntity();
      updates = updatesIn(request);
      this.weight = weight;
      isRepeat = request.getRepeat();
      willingToWait = Limits.waitMillisOf(request) > 0;
    }

    /** A request that is sent on to the leader is counted there. */
    public void answered(Response answer) {
      if (answer.getFailure().getCode() != Code.NOT_LEADER) {
        long nowNanos = nanoClock.getAsLong();
        keep(new Answered(this, nowNanos, (nowNanos - startNanos) / 1_000, outcomeOf(answer)));
      }
    }

    private Outcome outcomeOf(Response answer) {
      if (answer.hasFailure()) {
        return switch (answer.getFailure().getCode()) {
          case BUSY, BACKLOG_FULL -> Outcome.TURNED_AWAY;
          case LOCK_TIMEOUT -> willingToWait ? Outcome.TIMED_OUT : Outcome.NOT_FREE;
          default -> Outcome.OTHER;
        };
      }
      return switch (operation) {
        case LOCK -> Outcome.GRANTED;
        case READ -> Outcome.READ;
        default -> isNews(entity, answer.getSaved().getVersion()) ? Outcome.SAVED : Outcome.OTHER;
      };
    }
  }

  private enum Outcome {
    GRANTED,
    SAVED,
    READ,
    TURNED_AWAY,
    TIMED_OUT,
    NOT_FREE,
    OTHER
  }

  private record Answered(Sample of, long atNanos, long micros, Outcome outcome) {}

  private record Tally(String entity, int picks, long updates, long refusals) {
    Tally plus(Tally more) {
      return new Tally(
          entity, picks + more.picks, updates + more.updates, refusals + more.refusals);
    }
  }

  private final LongSupplier nanoClock;
  private final Map<OperationCase, Buckets> waitsEver = bucketsForEach();
  private volatile int stride = 1;

  // The rest is guarded by this.
  private final ArrayDeque<Answered> recent = new ArrayDeque<>();
  private final Set<Map.Entry<String, Long>> latelySaved = new LinkedHashSet<>();
  private long turnedAwayEver;
  private long repeatsEver;
  private long strideSinceNanos;
  private int picksAtStride;

  public Sampler(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    strideSinceNanos = nanoClock.getAsLong();
  }

  /** Null for a request that is passed over. */
  public @Nullable Sample pick(Request request) {
    int weight = stride;
    if (ThreadLocalRandom.current().nextInt(weight) != 0
        || !waitsEver.containsKey(request.getOperationCase())) {
      return null;
    }
    adjustStride(1);
    return new Sample(request, weight);
  }

  /** Since the node started, for one of the {@link #OPERATIONS}. */
  public Buckets waitsOf(OperationCase operation) {
    return requireNonNull(waitsEver.get(operation));
  }

  /** Since the node started. */
  public synchronized long turnedAway() {
    return turnedAwayEver;
  }

  /** Since the node started. */
  public synchronized long repeats() {
    return repeatsEver;
  }

  /** Of the last {@link #WINDOW_SECONDS}. */
  public TrafficReport report() {
    adjustStride(0);
    Waits lockWaits = new Waits();
    Waits saveWaits = new Waits();
    Map<String, Tally> tallies = new HashMap<>();
    TrafficReport.Builder report = TrafficReport.newBuilder();
    for (Answered it : recentAnswers()) {
      Sample sample = it.of;
      report.setRepeats(report.getRepeats() + (sample.isRepeat ? sample.weight : 0));
      switch (it.outcome) {
        case TURNED_AWAY -> report.setTurnedAway(report.getTurnedAway() + sample.weight);
        case TIMED_OUT -> report.setLockTimeouts(report.getLockTimeouts() + sample.weight);
        case READ -> report.setReads(report.getReads() + sample.weight);
        case GRANTED -> lockWaits.add(it.micros, sample.weight);
        case SAVED -> {
          long updates = (long) sample.updates * sample.weight;
          saveWaits.add(it.micros, sample.weight);
          report.setSavedUpdates(report.getSavedUpdates() + updates);
          tallies.merge(sample.entity, new Tally(sample.entity, 1, updates, 0), Tally::plus);
        }
        case NOT_FREE, OTHER -> {}
      }
      if (it.outcome == Outcome.TIMED_OUT || it.outcome == Outcome.NOT_FREE) {
        tallies.merge(sample.entity, new Tally(sample.entity, 1, 0, sample.weight), Tally::plus);
      }
    }
    return report
        .setLockWaits(lockWaits.encode())
        .setSaveWaits(saveWaits.encode())
        .addAllFrequent(mostFrequent(tallies))
        .build();
  }

  /** The saved updates of the last {@link #WINDOW_SECONDS}. */
  public Map<Integer, Long> savedByShard(ToIntFunction<String> shardOfEntity) {
    Map<Integer, Long> saved = new HashMap<>();
    for (Answered it : recentAnswers()) {
      if (it.outcome == Outcome.SAVED) {
        long updates = (long) it.of.updates * it.of.weight;
        saved.merge(shardOfEntity.applyAsInt(it.of.entity), updates, Long::sum);
      }
    }
    return saved;
  }

  private static int updatesIn(Request request) {
    if (!request.hasPatch()) {
      return request.getCommit().getUpdatesCount();
    }
    return Operations.onlyTest(request.getPatch(), any -> true) ? 0 : 1;
  }

  /** The repeat of a write is answered with the same version. */
  private synchronized boolean isNews(String entity, long version) {
    if (latelySaved.size() > SAMPLES_A_SECOND * WINDOW_SECONDS) {
      latelySaved.remove(latelySaved.iterator().next());
    }
    return latelySaved.add(Map.entry(entity, version));
  }

  /** Those that nobody gets come first. */
  private static List<FrequentEntity> mostFrequent(Map<String, Tally> tallies) {
    return tallies.values().stream()
        .filter(it -> it.picks >= PICKS_OF_A_FREQUENT_ENTITY && it.updates + it.refusals > 0)
        .collect(
            Comparators.greatest(
                FREQUENT_SHOWN,
                Comparator.comparingLong((Tally it) -> it.updates == 0 ? it.refusals : 0)
                    .thenComparingLong(it -> it.updates + it.refusals)))
        .stream()
        .map(
            it ->
                FrequentEntity.newBuilder()
                    .setEntity(it.entity)
                    .setSavedUpdates(it.updates)
                    .setRefusedTurns(it.refusals)
                    .build())
        .toList();
  }

  /** Once a second, and sooner when the load leaps. */
  private synchronized void adjustStride(int picks) {
    picksAtStride += picks;
    long nowNanos = nanoClock.getAsLong();
    long nanos = nowNanos - strideSinceNanos;
    if (nanos >= SECOND_NANOS || picksAtStride >= 2 * SAMPLES_A_SECOND) {
      // A burst says little about the rest of its second, so the stride grows eightfold at most.
      double perSecond =
          1.0 * picksAtStride * stride * SECOND_NANOS / Math.max(nanos, SECOND_NANOS / 4);
      stride = (int) Math.max(1, Math.round(perSecond / SAMPLES_A_SECOND));
      strideSinceNanos = nowNanos;
      picksAtStride = 0;
    }
  }

  private synchronized void keep(Answered answer) {
    repeatsEver += answer.of.isRepeat ? answer.of.weight : 0;
    if (answer.outcome == Outcome.TURNED_AWAY) {
      turnedAwayEver += answer.of.weight;
    } else {
      waitsOf(answer.of.operation).add(answer.micros, answer.of.weight);
    }
    forgetBefore(answer.atNanos);
    recent.addLast(answer);
  }

  /** A copy, so that no event loop waits while it is summed up. */
  private synchronized List<Answered> recentAnswers() {
    forgetBefore(nanoClock.getAsLong());
    return List.copyOf(recent);
  }

  private void forgetBefore(long nowNanos) {
    while (!recent.isEmpty()
        && nowNanos - recent.getFirst().atNanos >= WINDOW_SECONDS * SECOND_NANOS) {
      recent.removeFirst();
    }
  }

  private static Map<OperationCase, Buckets> bucketsForEach() {
    Map<OperationCase, Buckets> all = new EnumMap<>(OperationCase.class);
    OPERATIONS.forEach(operation -> all.put(operation, new Buckets()));
    return all;
  }
}
