package io.fencepost.core.courier;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.fencepost.core.port.Workers;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.MemoryQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.core.state.QueueStep;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.LoanOutcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a courier's updates while its database needs them in the order of commits: first the
 * backlog's, as the {@link Agenda} names them, and then the line's. It passes over the chains that
 * are parked, which no lock or failure brings about without an operator ({@link Holders}). A {@link
 * Merger} delivers them.
 *
 * <p>A chain's own order never rests on this, since updates are only ever taken from its front.
 */
final class CommitOrder implements Lender.Source {
  /** Under an operator's cap, a loan has this share of a second's updates. */
  private static final int LOANS_A_SECOND = 10;

  /** Once an update has been the oldest for this long, live ones may go out of turn. */
  private static final long STUCK_MILLIS = 500;

  /**
   * So may they once the oldest is this old. An order that is less late, and moves, recovers sooner
   * if it has the database to itself. See journal/ward-at-the-peak.md.
   */
  private static final long BEHIND_MILLIS = 1_000;

  /** A merger asks again well within this time. */
  private static final long KEPT_READ_MILLIS = 200;

  /**
   * A loan waits no longer for a batch that is out of turn. The merger's call must not time out.
   */
  private static final long LONGEST_WAIT_MILLIS = 1_200;

  private static final int FURTHER_ENTITIES = 8;
  private static final int FURTHEST_STEP = 20_000;

  private static final String LACKS_A_SHARD =
      "Its keys need all shards' updates in order, so all wait for one shard. That shard has no leader, is still reading its backlog, or its leader cannot reach the database or the other nodes.";

  /** What it needs of its courier. */
  interface Owner {
    /** Whether the database has its fence, and no batch that was sent in no order is out. */
    boolean mayLend();

    void answered(Batch batch, List<Answer> answers, long sentNanos);

    void failed(Batch batch, String why, long sentNanos);

    /** The database answers, but updates wait. */
    void heldUp(String why);

    /** One loan may follow another at once, so this is when their chains can go out of turn. */
    void beforeLending();
  }

  /** A gathering that waits until that chain is back from the {@link FastLane}. */
  private record Blocked(Chain by, long untilMillis, Runnable goOn) {}

  private final ApplyQueue queue;
  private final Chains chains;
  private final CatchUpRate pace;
  private final CommitTimes times;
  private final Workers fetchers;
  private final FetchBudget fetchBudget;
  private final Holders holders;
  private final Owner owner;
  private final IndexKeeper indexKeeper;
  private boolean needed;

  /** Null until the chains have been taken over. */
  private @Nullable Agenda agenda;

  private long releasesSeen;
  private long reachedMicros;

  /** By the queue's time, when the oldest update was committed that waited at the last look. */
  private long oldestMillis = Long.MAX_VALUE;

  // The time of the oldest update, as isBehind last saw it, and since when that has been the
  // oldest.
  private long frontMillis = Long.MAX_VALUE;
  private long frontSinceMillis = Long.MAX_VALUE;

  private long wantsToReadUntilMillis;
  private long bytesBeingRead;
  private boolean gathering;
  private @Nullable Blocked blocked;

  CommitOrder(
      ApplyQueue queue,
      Chains chains,
      CatchUpRate pace,
      CommitTimes times,
      Workers fetchers,
      FetchBudget fetchBudget,
      Holders holders,
      Owner owner) {
    this.holders = holders;
    this.queue = queue;
    this.chains = chains;
    this.pace = pace;
    this.times = times;
    this.fetchers = fetchers;
    this.fetchBudget = fetchBudget;
    this.owner = owner;
    needed = queue.backlog().byTime().isKept();
    indexKeeper = new IndexKeeper(queue, times.log(), this::isNeeded);
  }

  /** The courier sends no usual batches meanwhile. */
  boolean isNeeded() {
    return needed;
  }

  void need() {
    needed = true;
  }

  boolean isBehind() {
    MemoryQueue line = queue.line();
    QueueEntry first = line.count() == 0 ? null : line.get(line.start());
    boolean allIsDue = queue.parked() == 0 && !queue.isShedding();
    long oldest =
        Math.min(
            allIsDue ? queue.oldestMillis().orElse(Long.MAX_VALUE) : oldestMillis,
            first == null ? Long.MAX_VALUE : first.timeMillis());
    long nowMillis = times.log().queueTimeMillis();
    if (oldest != frontMillis) {
      frontSinceMillis = frontMillis == Long.MAX_VALUE ? oldest : Math.max(oldest, nowMillis);
      frontMillis = oldest;
    }
    return agenda != null
        && (oldest < nowMillis - BEHIND_MILLIS || frontSinceMillis < nowMillis - STUCK_MILLIS);
  }

  long bytesBeingRead() {
    return bytesBeingRead;
  }

  /** Whether a loan had to wait for another's read. No further one may begin before it. */
  boolean wantsToRead() {
    return times.log().queueTimeMillis() < wantsToReadUntilMillis;
  }

  /** Meanwhile no batch may go out of turn, since it could take the very chains that are wanted. */
  boolean isGathering() {
    return gathering;
  }

  /** Returns how many of the batch's updates have been confirmed. */
  int strikeConfirmed(Batch batch) {
    int count = 0;
    for (Batch.Item item : batch.items) {
      if (agenda != null && item.entry().token() <= item.chain().confirmed) {
        agenda.remove(item.entry());
        count++;
      }
    }
    return count;
  }

  /** Whether that update would overtake no other, if it were offered out of turn. */
  boolean hasReached(QueueEntry entry) {
    return !needed || times.micros(entry) <= reachedMicros;
  }

  @Override
  public boolean hasWork() {
    if (!needed || agenda == null) {
      return needed;
    }
    heedReleases(agenda);
    return queue.line().count() > 0 || !agenda.isDone();
  }

  @Override
  public void tick() {
    indexKeeper.advance();
    Blocked wait = blocked;
    if (wait != null && (!wait.by.inFlight || times.log().queueTimeMillis() >= wait.untilMillis)) {
      if (mayRead()) {
        blocked = null;
        wait.goOn.run();
      }
    }
    if (needed && agenda == null && owner.mayLend() && !chains.isFetching()) {
      oldestMillis = queue.oldestMillis().orElse(Long.MAX_VALUE);
      agenda = new Agenda(queue, fetchers, indexKeeper::isReady);
      chains.stopListing(agenda::shelved);
    }
  }

  @Override
  public boolean prepare() {
    needed = true;
    tick();
    Agenda current = agenda;
    if (current == null || !owner.mayLend()) {
      return false;
    }
    owner.beforeLending();
    heedReleases(current);
    return mayRead() && current.prepare();
  }

  private boolean mayRead() {
    wantsToReadUntilMillis =
        chains.isFetching() ? times.log().queueTimeMillis() + KEPT_READ_MILLIS : 0;
    return !chains.isFetching();
  }

  @Override
  public void gather(Loan loan, int most, Runnable gathered) {
    gathering = true;
    Runnable done =
        () -> {
          gathering = false;
          gathered.run();
        };
    List<QueueStep> steps = nextSteps(most, /* takesUpLine= */ true);
    Chain out = firstInFlight(steps.subList(0, fitting(steps, most, loan)));
    if (out == null) {
      gather(loan, steps, most, done);
      return;
    }
    // It then takes a whole batch's worth, so that the order gets on as fast as the fast lane.
    int whole = Batch.MAX_ENTRIES;
    requireNonNull(agenda).keepAhead(loan.items.size() + 2 * whole);
    blocked =
        new Blocked(
            out,
            times.log().queueTimeMillis() + LONGEST_WAIT_MILLIS,
            () -> gather(loan, nextSteps(whole, /* takesUpLine= */ true), whole, done));
  }

  private @Nullable Chain firstInFlight(List<QueueStep> steps) {
    for (QueueStep step : steps) {
      Chain chain = chains.inHand(step.entity());
      if (chain != null && chain.inFlight) {
        return chain;
      }
    }
    return null;
  }

  private void gather(Loan loan, List<QueueStep> steps, int most, Runnable gathered) {
    oldestMillis = steps.isEmpty() ? Long.MAX_VALUE : steps.get(0).timeMillis();
    requireNonNull(agenda).keepAhead(loan.items.size() + 2 * most);
    loan.roomBytes = Math.min(loan.roomBytes, roomToRead(loan));
    List<QueueStep> due = steps.subList(0, fitting(steps, most, loan));
    List<Fetch.Found> lacking = lackingFor(due);
    if (lacking.isEmpty()) {
      extend(loan, steps, most);
      gathered.run();
      return;
    }
    bytesBeingRead = due.stream().mapToLong(QueueStep::bytes).sum();
    chains.beginFetch();
    Fetch.sideBySide(
        lacking,
        queue.backlog(),
        fetchers,
        () -> {
          bytesBeingRead = 0;
          for (Fetch.Found found : lacking) {
            Chain chain = requireNonNull(chains.inHand(found.entity));
            chains.fetched(chain, found.entries, found.complete);
          }
          // The chains that proved to have nothing are still there to say so.
          List<QueueStep> left = nextSteps(most, /* takesUpLine= */ false);
          chains.endFetch();
          extend(loan, left, most);
          gathered.run();
        });
  }

  /** What is in hand may all be for later, so an empty loan gets what any courier may hold. */
  private int roomToRead(Loan loan) {
    long heldBytes = loan.items.isEmpty() ? 0 : chains.fetchedBytes();
    return requireNonNull(agenda).isDone()
        ? Batch.FULL_BYTES
        : fetchBudget.roomToRead(queue.bytes(), heldBytes, /* mayBeDown= */ false);
  }

  @Override
  public List<QueueEntry> further(Loan loan) {
    requireNonNull(agenda).keepAhead(FURTHEST_STEP);
    List<QueueEntry> found = new ArrayList<>();
    Set<String> met = new HashSet<>();
    loan.items.forEach(item -> met.add(item.chain().entity));
    long bytes = 0;
    for (QueueStep step : nextSteps(FURTHEST_STEP, /* takesUpLine= */ false)) {
      if (found.size() < FURTHER_ENTITIES && bytes <= loan.roomBytes && met.add(step.entity())) {
        entryOf(step).ifPresent(found::add);
        bytes += step.bytes();
      }
    }
    return found;
  }

  private Optional<QueueEntry> entryOf(QueueStep step) {
    return Optional.ofNullable(chains.inHand(step.entity()))
        .map(chain -> chain.fresh.peekFirst())
        .filter(entry -> entry.token() == step.token())
        .or(() -> Optional.ofNullable(queue.backlog().entry(step.entity(), step.token())));
  }

  @Override
  public void judge(Batch batch, List<Answer> given, LoanOutcome outcome, long lentNanos) {
    List<Answer> answers = holders.heed(batch, given);
    if (!outcome.getHeldUpBy().isEmpty()) {
      holders.noteHeld(outcome.getHeldEntitiesList());
    }
    if (outcome.hasFailure() && (!batch.items.isEmpty() || outcome.getKeepsRest() || anyWaits())) {
      owner.failed(batch, outcome.getFailure(), lentNanos);
    } else if (answers.stream().anyMatch(Merger::hasVerdict)) {
      owner.answered(batch, answers, lentNanos);
    }
    int confirmed = strikeConfirmed(batch);
    pace.spend(queue.catchUpCap() > 0 && queue.backlogCount() > 0 ? confirmed : 0);
    if (outcome.getLacksAShard()) {
      owner.heldUp(LACKS_A_SHARD);
    } else if (!outcome.getHeldUpBy().isEmpty()) {
      owner.heldUp(outcome.getHeldUpBy());
    }
    reachedMicros = outcome.getReachedUs() > 0 ? outcome.getReachedUs() : reachedMicros;
    if (outcome.getUntied() && needed) {
      needed = false;
      agenda = null;
      holders.clear();
      chains.resumeListing();
      indexKeeper.advance();
    }
  }

  /** Only an answer ends an outage, so a shard that has nothing to deliver takes no note of one. */
  private boolean anyWaits() {
    return agenda == null
        ? queue.count() > 0
        : !agenda.isWhole() || !nextSteps(0, /* takesUpLine= */ false).isEmpty();
  }

  private void heedReleases(Agenda current) {
    long releases = chains.releases() + queue.unparkings();
    if (releases != releasesSeen) {
      releasesSeen = releases;
      current.doubt();
    }
  }

  /** Of those that are not lent, one more than is asked for, if there is one. */
  private List<QueueStep> nextSteps(int most, boolean takesUpLine) {
    Agenda current = requireNonNull(agenda);
    List<QueueStep> steps = new ArrayList<>();
    for (Iterator<QueueStep> named = current.oldestFirst();
        named.hasNext() && steps.size() <= most; ) {
      QueueStep step = named.next();
      Chain chain = chains.inHandAsItIsNow(step.entity());
      if (chain == null ? queue.isParked(step.entity()) : !isWaitingInBacklog(step, chain)) {
        named.remove();
      } else if (chain == null || step.token() > chain.lentThrough) {
        steps.add(step);
      }
    }
    if (!current.isWhole() || steps.size() > most) {
      return steps;
    }
    if (takesUpLine) {
      chains.takeUpLine();
    }
    MemoryQueue line = queue.line();
    for (long at = line.start(); at < line.end() && steps.size() <= most; at++) {
      QueueEntry entry = line.get(at);
      if (entry != null && isWaitingInLine(entry)) {
        steps.add(QueueStep.of(entry));
      }
    }
    return steps;
  }

  private static boolean isWaitingInBacklog(QueueStep step, Chain chain) {
    return !chain.isHeld()
        && step.token() > chain.confirmed
        && (chain.fetched.isEmpty()
            ? chain.behind
            : chain.fetched.getFirst().token() <= step.token());
  }

  private boolean isWaitingInLine(QueueEntry entry) {
    if (!chains.hasTakenUp(entry)) {
      return true;
    }
    Chain chain = chains.inHandAsItIsNow(entry.entity());
    return chain != null
        && !chain.isHeld()
        && entry.token() > chain.lentThrough
        && !chain.fresh.isEmpty()
        && chain.fresh.getFirst().token() <= entry.token();
  }

  /** How many of them may be added to the loan at once. */
  private int fitting(List<QueueStep> steps, int most, Loan loan) {
    int allowed = Math.min(most, steps.size());
    if (isCapped()) {
      // The cap is charged for what has been confirmed.
      boolean isSpent = pace.allowance() == 0 || !loan.items.isEmpty();
      allowed = Math.min(allowed, isSpent ? 0 : Math.max(1, queue.catchUpCap() / LOANS_A_SECOND));
    }
    int count = 0;
    for (long bytes = 0; count < allowed && bytes < loan.roomBytes; count++) {
      bytes += steps.get(count).bytes();
    }
    return count;
  }

  private boolean isCapped() {
    return queue.catchUpCap() > 0 && !requireNonNull(agenda).isDone();
  }

  private List<Fetch.Found> lackingFor(List<QueueStep> steps) {
    Map<Chain, Fetch.Found> lacking = new LinkedHashMap<>();
    for (QueueStep step : steps) {
      chains.adopt(step.entity());
      Chain chain = requireNonNull(chains.inHand(step.entity()));
      if (!chain.inFlight && chain.behind && lastRead(chain) < step.token()) {
        lacking
            .computeIfAbsent(
                chain, it -> new Fetch.Found(it.entity, lastRead(it), Integer.MAX_VALUE))
            .tokens
            .add(step.token());
      }
    }
    lacking.keySet().forEach(chains::holdForRead);
    return List.copyOf(lacking.values());
  }

  private static long lastRead(Chain chain) {
    return chain.fetched.isEmpty() ? chain.confirmed : chain.fetched.getLast().token();
  }

  /** It stops before the first step that is not in hand. */
  private void extend(Loan loan, List<QueueStep> steps, int most) {
    Map<Chain, PeekingIterator<QueueEntry>> hands = new HashMap<>();
    int count = fitting(steps, most, loan);
    int lent = 0;
    while (lent < count && addThrough(steps.get(lent), loan, hands)) {
      lent++;
    }
    loan.isCapped = isCapped() || loan.roomBytes == 0;
    if (lent < steps.size()) {
      loan.moreFromMicros = OptionalLong.of(times.micros(steps.get(lent)));
    } else if (!requireNonNull(agenda).isWhole()) {
      loan.moreFromMicros = OptionalLong.of(lent == 0 ? 0 : times.micros(steps.get(lent - 1)));
    } else {
      loan.moreFromMicros = OptionalLong.empty();
    }
  }

  /** Returns whether the loan now has that step. */
  private boolean addThrough(
      QueueStep step, Loan loan, Map<Chain, PeekingIterator<QueueEntry>> hands) {
    Chain chain = chains.inHand(step.entity());
    if (chain == null || chain.isOut() && !loan.equals(chain.loan)) {
      return false;
    }
    PeekingIterator<QueueEntry> hand =
        hands.computeIfAbsent(chain, it -> Iterators.peekingIterator(it.sendable()));
    while (hand.hasNext() && requireNonNull(hand.peek()).token() <= step.token()) {
      QueueEntry entry = requireNonNull(hand.next());
      if (entry.token() > chain.lentThrough) {
        chains.lend(chain, entry, loan);
      }
    }
    return chain.lentThrough >= step.token();
  }
}
