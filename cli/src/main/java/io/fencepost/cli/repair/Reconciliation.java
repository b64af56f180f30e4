package io.fencepost.cli.repair;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.client.FencepostException;
import io.fencepost.client.Grant;
import io.fencepost.client.Options;
import io.fencepost.client.RefusedException;
import io.fencepost.node.compare.Comparer;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.Decision;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.ParkedChain.Reason;
import io.fencepost.protocol.ReconcileRequest.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Settles any number of entities of one database, some hundreds at a time, while updates go on. The
 * nodes judge each entity anew at every step, so a step may be repeated, and one that was settled
 * meanwhile is left alone. The caller has the parked updates retried afterwards.
 *
 * <p>A decision is committed as an update, and becomes the state that its chain goes on from. The
 * parts before it never arrive, but their events do. The updates after it are delivered as usual.
 */
public final class Reconciliation {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration ARRIVAL_PATIENCE = Duration.ofSeconds(5);
  private static final long PAUSE_MILLIS = 200;

  /** The database has refused a queued update, and the row holds nothing of its own. */
  static final Set<Reason> REFUSALS = Set.of(Reason.REJECTED, Reason.CONFLICT);

  private static final String ON_THE_WAY = "Its updates are still on the way. Run this again.";

  /** It is not renewed, so that a database which hangs holds no update up for longer. */
  private static final Duration LEASE = Duration.ofSeconds(5);

  /** Makes a decision, under the entity's lock. */
  interface Choice {
    /**
     * @return the part as JSON, which is {@code null} for a deletion
     * @throws IllegalArgumentException to leave the entity as it is, with the reason
     */
    String valueFor(EntityRecord record, ComparedEntity found);
  }

  private interface Round {
    void take(List<String> entities) throws InterruptedException;
  }

  /**
   * @param mayPass whether it is worth waiting for, even if nothing else changes
   */
  private record Obstacle(String why, boolean mayPass) {}

  private final Fencepost client;
  private final Options options;
  private final ReconcileCalls steps;
  private final String database;
  private final Set<Reason> reasons;
  private final ShownSides shown;
  private final Map<String, Obstacle> unsettled = new LinkedHashMap<>();

  /** The tokens of the decisions that this has committed. */
  private final Map<String, Long> decided = new HashMap<>();

  /** Those whose rows have changed since this committed a decision to keep them. */
  private final Set<String> outdated = new HashSet<>();

  /** Those that a node has left, since the repair could have done harm. */
  private final Set<String> harmful = new HashSet<>();

  /** The database's token of each entity, when that was first seen to lag. */
  private final Map<String, Long> laggedAt = new HashMap<>();

  private final PageSize batchSize = new PageSize(Comparer.MAX_RECONCILED);
  private boolean awaitsResuming;

  /**
   * @param reasons an entity is changed only while it has one of these
   */
  public Reconciliation(
      Fencepost client,
      Options options,
      ComparisonCalls calls,
      String database,
      Set<Reason> reasons,
      ShownSides shown) {
    this.client = client;
    this.options = options.withLease(LEASE).withAutoRenew(false);
    steps = new ReconcileCalls(calls, database);
    this.database = database;
    this.reasons = reasons;
    this.shown = shown;
  }

  /** Both sides of each, in any order. It changes nothing. */
  public List<ComparedEntity> look(List<String> entities) throws InterruptedException {
    return steps.look(entities);
  }

  /** An entity must be shown before it can be settled. */
  void show(ComparedEntity found) {
    shown.show(found);
  }

  /** Whether some settled entity's row changes only once its database is resumed. */
  boolean awaitsResuming() {
    return awaitsResuming;
  }

  boolean hasRefused(String entity) {
    return harmful.contains(entity) && unsettled.containsKey(entity);
  }

  /**
   * A changed row or a refusal shows only once an update that is on the way has been parked for it.
   * So those that lag are looked at again, for a few seconds.
   *
   * @return the entities that have one of the reasons, and those that still {@link #awaitsVerdict}
   */
  List<ComparedEntity> onceJudged(List<ComparedEntity> found) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + ARRIVAL_PATIENCE.toNanos();
    List<ComparedEntity> judged = new ArrayList<>();
    for (List<ComparedEntity> open = found; !open.isEmpty(); ) {
      open.stream().filter(it -> reasons.contains(it.getReason())).forEach(judged::add);
      List<ComparedEntity> waiting = open.stream().filter(this::awaitsVerdict).toList();
      open = new ArrayList<>();
      Thread.sleep(waiting.isEmpty() ? 0 : PAUSE_MILLIS);
      for (List<ComparedEntity> some : Lists.partition(waiting, Comparer.MAX_RECONCILED)) {
        if (System.nanoTime() - deadlineNanos < 0) {
          open.addAll(look(Lists.transform(some, ComparedEntity::getEntity)));
        } else {
          judged.addAll(some);
        }
      }
    }
    return judged;
  }

  /** A busy entity may always lag, but one that has had an update since is not held back. */
  boolean awaitsVerdict(ComparedEntity found) {
    return found.getStanding() == Standing.LAGGING
        && (reasons.contains(Reason.ROW_CHANGED) || REFUSALS.stream().anyMatch(reasons::contains))
        && laggedAt.computeIfAbsent(found.getEntity(), it -> found.getDatabaseToken())
            == found.getDatabaseToken();
  }

  /**
   * Overwrites the rows. Each gets its queued updates where it can take them, and otherwise only
   * the part. This and the following return why each entity that is not settled is not.
   */
  Map<String, String> keepPart(List<String> entities, Choice part) throws InterruptedException {
    return inRounds(entities, some -> keepPartOf(some, part));
  }

  /**
   * Commits a value for each, and overwrites the row with it.
   *
   * @param restsOnRow whether a decision must be made anew if the row changes before it arrives
   */
  Map<String, String> decide(List<String> entities, Choice choice, boolean restsOnRow)
      throws InterruptedException {
    return inRounds(entities, some -> decideFor(some, choice, restsOnRow));
  }

  /**
   * Delivers the decisions that a command which was cut short has committed, where they leave the
   * row as it is.
   */
  void finishEarlier(List<String> entities) throws InterruptedException {
    take(Step.FINISH, ReconcileCalls.named(entities), reasons);
  }

  Map<String, String> bridge(List<String> entities) throws InterruptedException {
    String why =
        "Only one that is ahead, with a token below the parked one, can be bridged. Look again, and decide with --keep or --value.";
    return inRounds(
        entities,
        some ->
            repair(Step.BRIDGE, some, reasons).stream()
                .filter(this::isOpen)
                .forEach(
                    it ->
                        leave(
                            it,
                            it.getResuming() ? ON_THE_WAY : why,
                            it.getResuming() && it.getStanding() != Standing.REJECTED)));
  }

  /** One row may refuse a value only until another has changed, so all that are left go again. */
  private Map<String, String> inRounds(List<String> entities, Round round)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    List<String> left = entities;
    while (!left.isEmpty()) {
      int before = left.size();
      unsettled.clear();
      for (int done = 0; done < before; ) {
        List<String> some = left.subList(done, Math.min(before, done + batchSize.get()));
        round.take(some.stream().filter(this::mayReplace).toList());
        done += some.size();
      }
      left = List.copyOf(unsettled.keySet());
      if (left.size() < before) {
        deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
      } else if (unsettled.values().stream().noneMatch(Obstacle::mayPass)
          || System.nanoTime() - deadlineNanos > 0) {
        break;
      } else {
        Thread.sleep(PAUSE_MILLIS);
      }
    }
    Map<String, String> whys = new LinkedHashMap<>();
    unsettled.forEach((entity, obstacle) -> whys.put(entity, obstacle.why()));
    return whys;
  }

  /** A refusal was of a queued update, so offering that again is its courier's job. */
  private void keepPartOf(List<String> entities, Choice part) throws InterruptedException {
    List<String> refused = new ArrayList<>();
    List<String> toDecide =
        new ArrayList<>(entities.stream().filter(decided::containsKey).toList());
    List<String> undecided = entities.stream().filter(it -> !decided.containsKey(it)).toList();
    Set<Reason> gentle = Sets.difference(reasons, REFUSALS);
    for (ComparedEntity found : repair(Step.KEEP_PART, undecided, gentle)) {
      if (found.getStanding() == Standing.AHEAD && found.getDatabaseToken() >= found.getToken()) {
        toDecide.add(found.getEntity());
      } else if (found.getStanding() == Standing.REJECTED || REFUSALS.contains(found.getReason())) {
        refused.add(found.getEntity());
      } else if (isOpen(found)) {
        leave(found, "", /* mayPass= */ true);
      } else if (awaitsVerdict(found)) {
        leave(found, ON_THE_WAY, /* mayPass= */ true);
      }
    }
    for (ComparedEntity found : repair(Step.PASS_OVER, refused, reasons)) {
      // A node goes past a part with events only for a decision, which lets those events run.
      if (REFUSALS.contains(found.getStoppedBy().getReason())
          && found.getStoppedBy().getToken() < found.getToken()) {
        toDecide.add(found.getEntity());
      } else if (isOpen(found)) {
        leave(found, "", found.getStanding() != Standing.REJECTED);
      }
    }
    decideFor(toDecide, part, /* restsOnRow= */ false);
  }

  private void decideFor(List<String> entities, Choice choice, boolean restsOnRow)
      throws InterruptedException {
    List<String> undecided = entities.stream().filter(it -> !decided.containsKey(it)).toList();
    try (HeldLocks locks = new HeldLocks(client, options, undecided)) {
      locks.missed().forEach((entity, why) -> unsettled.put(entity, new Obstacle(why, true)));
      commit(locks.grants(), choice);
    }
    List<String> saved = entities.stream().filter(decided::containsKey).toList();
    List<ComparedEntity> answers =
        take(Step.FINISH, Lists.transform(saved, shown::asShown), reasons);
    for (ComparedEntity now : answers) {
      if (restsOnRow && now.getStanding() == Standing.OVERTAKEN) {
        decided.remove(now.getEntity());
        outdated.add(now.getEntity());
      }
    }
    for (ComparedEntity now : withoutStopped(answers)) {
      long token = decided.getOrDefault(now.getEntity(), 0L);
      if (!hasReached(now, token)) {
        String why =
            "The decision is saved, and queued as the update %d. Look again, and decide again.";
        leave(now, why.formatted(token), now.getStanding() != Standing.REJECTED);
      }
    }
  }

  /**
   * The rows are read under the locks, so that no decision rests on what an update has replaced.
   */
  private void commit(Map<String, Grant> grants, Choice choice) throws InterruptedException {
    List<Decision> intended = new ArrayList<>();
    grants.forEach(
        (entity, grant) ->
            intended.add(shown.asShown(entity).toBuilder().setToken(grant.token()).build()));
    Map<String, CompletableFuture<Long>> commits = new LinkedHashMap<>();
    for (ComparedEntity found : withoutStopped(prepare(intended))) {
      Grant grant = grants.get(found.getEntity());
      if (grant != null && found.getPrepared()) {
        shown.show(found);
        if (!mayReplace(found.getEntity())) {
          continue;
        }
        try {
          Change change = Change.put(database, choice.valueFor(grant.record(), found));
          commits.put(found.getEntity(), grant.commitAsync(change).thenApply(it -> grant.token()));
        } catch (IllegalArgumentException refused) {
          unsettled.put(
              found.getEntity(), new Obstacle(String.valueOf(refused.getMessage()), false));
        }
      } else if (isOpen(found)) {
        String why =
            "Nothing was changed: the database's token %d is above this shard's, and it takes no lower one. See docs/recovery.md.";
        long held = found.getDatabaseToken();
        leave(found, why.formatted(held), held < Limits.ROW_TOKEN_LIMIT);
      } else if (awaitsVerdict(found)) {
        leave(found, ON_THE_WAY, /* mayPass= */ true);
      }
    }
    commits.forEach(this::await);
    // The leases may have run out because the batch was too large for the database's pace.
    if (decided.keySet().containsAll(commits.keySet())) {
      batchSize.grow();
    } else {
      batchSize.shrink();
    }
  }

  /** An outdated decision is replaced whatever its entity's reason is now, and if it has none. */
  private List<ComparedEntity> prepare(List<Decision> intended) throws InterruptedException {
    List<ComparedEntity> found = new ArrayList<>();
    for (boolean again : List.of(false, true)) {
      found.addAll(
          steps.ask(
              Step.PREPARE,
              intended.stream().filter(it -> outdated.contains(it.getEntity()) == again).toList(),
              again ? EnumSet.complementOf(EnumSet.of(Reason.UNRECOGNIZED)) : reasons));
    }
    return found;
  }

  private void await(String entity, CompletableFuture<Long> commit) {
    try {
      decided.put(entity, commit.join());
    } catch (CompletionException failed) {
      if (!(failed.getCause() instanceof FencepostException cause)) {
        throw failed;
      }
      boolean mayPass =
          !(cause instanceof RefusedException refused) || refused.code() == Code.FENCED;
      unsettled.put(entity, new Obstacle(String.valueOf(cause.getMessage()), mayPass));
    }
  }

  /** If the answer to the write was lost, later updates may already be waiting behind it. */
  private static boolean hasReached(ComparedEntity now, long token) {
    return (now.getStanding() == Standing.RESTORED && !now.getResuming())
        || now.getStanding() == Standing.IN_STEP
        || (now.getStanding() != Standing.AHEAD && now.getDatabaseToken() >= token);
  }

  private boolean isOpen(ComparedEntity found) {
    return found.getStanding() == Standing.REJECTED
        || found.getResuming()
        || reasons.contains(found.getReason());
  }

  private void leave(ComparedEntity found, String advice, boolean mayPass) {
    String why =
        "The row is still %s. %s %s"
            .formatted(
                found.getStanding().name().toLowerCase(Locale.ROOT), advice, found.getMessage());
    unsettled.put(found.getEntity(), new Obstacle(why.strip(), mayPass));
  }

  private List<ComparedEntity> repair(Step step, List<String> entities, Set<Reason> wanted)
      throws InterruptedException {
    return withoutStopped(take(step, Lists.transform(entities, shown::asShown), wanted));
  }

  /** In a pause, an entity that only awaits its courier is settled, and so is left out. */
  private List<ComparedEntity> take(Step step, List<Decision> entities, Set<Reason> wanted)
      throws InterruptedException {
    List<ComparedEntity> found = steps.onceDelivered(steps.ask(step, entities, wanted), REFUSALS);
    if (found.stream().anyMatch(ReconcileCalls::awaitsCourier) && steps.isPaused()) {
      awaitsResuming = true;
      return found.stream().filter(it -> !ReconcileCalls.awaitsCourier(it)).toList();
    }
    return found;
  }

  /** Those that a node would not write are unsettled. A row that has changed is shown again. */
  private List<ComparedEntity> withoutStopped(List<ComparedEntity> answers)
      throws InterruptedException {
    List<ComparedEntity> others = new ArrayList<>();
    Map<String, String> overtaken = new LinkedHashMap<>();
    for (ComparedEntity found : answers) {
      switch (found.getStanding()) {
        case LEFT -> {
          harmful.add(found.getEntity());
          unsettled.put(found.getEntity(), new Obstacle(found.getMessage(), false));
        }
        case OVERTAKEN -> overtaken.put(found.getEntity(), found.getMessage());
        default -> others.add(found);
      }
    }
    for (ComparedEntity now : look(List.copyOf(overtaken.keySet()))) {
      String why = overtaken.getOrDefault(now.getEntity(), "");
      unsettled.put(now.getEntity(), new Obstacle(why, /* mayPass= */ shown.show(now)));
    }
    return others;
  }

  private boolean mayReplace(String entity) {
    Optional<String> objection = shown.objectionTo(entity);
    objection.ifPresent(why -> unsettled.put(entity, new Obstacle(why, false)));
    return objection.isEmpty();
  }
}
