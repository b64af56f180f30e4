package io.fencepost.core.courier;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.PeekingIterator;
import io.fencepost.core.courier.Agenda.Step;
import io.fencepost.core.port.Workers;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Backlog;
import io.fencepost.core.state.MemoryQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.LoanOutcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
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

  /** Once its oldest update has waited this long, live ones may go out of turn. */
  private static final long BEHIND_MILLIS = 1_000;

  /** A merger asks again well within this time. */
  private static final long KEPT_READ_MILLIS = 200;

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

  private final ApplyQueue queue;
  private final Chains chains;
  private final CatchUpRate pace;
  private final CommitTimes times;
  private final Workers fetchers;
  private final Holders holders;
  private final Owner owner;
  private boolean needed;

  /** Null until the chains have been taken over. */
  private @Nullable Agenda agenda;

  private long releasesSeen;
  private long reachedMicros;

  /**
   * By the queue's time, when the oldest update was committed that the last loan had or left out.
   */
  private long oldestMillis = Long.MAX_VALUE;

  private long wantsToReadUntilMillis;

  CommitOrder(
      ApplyQueue queue,
      Chains chains,
      CatchUpRate pace,
      CommitTimes times,
      Workers fetchers,
      Holders holders,
      Owner owner) {
    this.holders = holders;
    this.queue = queue;
    this.chains = chains;
    this.pace = pace;
    this.times = times;
    this.fetchers = fetchers;
    this.owner = owner;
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
    long oldest = first == null ? oldestMillis : Math.min(oldestMillis, first.timeMillis());
    return agenda != null && oldest < times.log().queueTimeMillis() - BEHIND_MILLIS;
  }

  /** Whether a loan had to wait for another's read. No further one may begin before it. */
  boolean wantsToRead() {
    return times.log().queueTimeMillis() < wantsToReadUntilMillis;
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
    return queue.line().count() > 0 || !agenda.isEmpty() || !agenda.isWhole();
  }

  @Override
  public boolean prepare() {
    needed = true;
    if (!owner.mayLend()) {
      return false;
    }
    owner.beforeLending();
    wantsToReadUntilMillis =
        chains.isFetching() ? times.log().queueTimeMillis() + KEPT_READ_MILLIS : 0;
    if (chains.isFetching()) {
      return false;
    }
    if (agenda == null) {
      oldestMillis = queue.oldestMillis().orElse(Long.MAX_VALUE);
      agenda = new Agenda(queue, fetchers);
      chains.stopListing(agenda::shelved);
    }
    heedReleases(agenda);
    return agenda.prepare();
  }

  @Override
  public void gather(int most, Consumer<Loan> gathered) {
    List<Step> steps = nextSteps(most, /* takesUpLine= */ true);
    oldestMillis = steps.isEmpty() ? Long.MAX_VALUE : steps.get(0).timeMillis();
    Fetch fetch = fetchFor(steps.subList(0, fitting(steps, most)));
    if (fetch.named.isEmpty()) {
      gathered.accept(loanOf(steps, most));
      return;
    }
    Backlog backlog = queue.backlog();
    chains.beginFetch();
    fetchers.run(
        () -> fetch.read(backlog, "", /* sweepEntries= */ 0, /* anyParked= */ false),
        done -> {
          for (Fetch.Found found : done.named) {
            Chain chain = requireNonNull(chains.inHand(found.entity));
            chains.fetched(chain, found.entries, found.complete);
          }
          // The chains that proved to have nothing are still there to say so.
          List<Step> left = nextSteps(most, /* takesUpLine= */ false);
          chains.endFetch();
          gathered.accept(loanOf(left, most));
        });
  }

  @Override
  public List<QueueEntry> further(Loan loan) {
    List<QueueEntry> found = new ArrayList<>();
    Set<String> met = new HashSet<>();
    loan.items.forEach(item -> met.add(item.chain().entity));
    long bytes = 0;
    for (Step step : nextSteps(FURTHEST_STEP, /* takesUpLine= */ false)) {
      if (found.size() < FURTHER_ENTITIES && bytes < Batch.FULL_BYTES && met.add(step.entity())) {
        entryOf(step).ifPresent(found::add);
        bytes += step.bytes();
      }
    }
    return found;
  }

  private Optional<QueueEntry> entryOf(Step step) {
    return Optional.ofNullable(chains.inHand(step.entity()))
        .map(chain -> chain.fresh.peekFirst())
        .filter(entry -> entry.token() == step.token())
        .or(() -> Optional.ofNullable(queue.backlog().entry(step.entity(), step.token())));
  }

  @Override
  public void judge(Loan loan, LoanOutcome outcome, long lentNanos) {
    Batch batch = loan.asBatch(outcome.getOffered());
    List<Answer> answers = holders.heed(batch, loan.asInBatch(outcome.getAnswersList()));
    if (!outcome.getHeldUpBy().isEmpty()) {
      holders.noteHeld(outcome.getHeldEntitiesList());
    }
    if (outcome.hasFailure() && !loan.items.isEmpty()) {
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
    if (outcome.getUntied()) {
      needed = false;
      agenda = null;
      holders.clear();
      chains.resumeListing();
    }
  }

  private void heedReleases(Agenda current) {
    long releases = chains.releases() + queue.unparkings();
    if (releases != releasesSeen) {
      releasesSeen = releases;
      current.doubt();
    }
  }

  /** One more than is asked for, if there is one. */
  private List<Step> nextSteps(int most, boolean takesUpLine) {
    Agenda current = requireNonNull(agenda);
    List<Step> steps = new ArrayList<>();
    for (Iterator<Step> named = current.oldestFirst(); named.hasNext() && steps.size() <= most; ) {
      Step step = named.next();
      if (isWaitingInBacklog(step)) {
        steps.add(step);
      } else {
        named.remove();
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
        steps.add(Step.of(entry));
      }
    }
    return steps;
  }

  private boolean isWaitingInBacklog(Step step) {
    Chain chain = chains.inHandAsItIsNow(step.entity());
    if (chain == null) {
      return !queue.isParked(step.entity());
    }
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
        && !chain.fresh.isEmpty()
        && chain.fresh.getFirst().token() <= entry.token();
  }

  /** How many of them one loan may have. */
  private int fitting(List<Step> steps, int most) {
    int allowed = Math.min(most, steps.size());
    if (queue.catchUpCap() > 0 && !requireNonNull(agenda).isEmpty()) {
      int share = pace.allowance() == 0 ? 0 : Math.max(1, queue.catchUpCap() / LOANS_A_SECOND);
      allowed = Math.min(allowed, share);
    }
    int count = 0;
    for (long bytes = 0; count < allowed && bytes < Batch.FULL_BYTES; count++) {
      bytes += steps.get(count).bytes();
    }
    return count;
  }

  private Fetch fetchFor(List<Step> steps) {
    Multiset<String> lacking = LinkedHashMultiset.create();
    for (Step step : steps) {
      Chain chain = chains.inHand(step.entity());
      if (chain == null || chain.behind && !chain.inFlight && lastRead(chain) < step.token()) {
        lacking.add(step.entity());
      }
    }
    Fetch fetch = new Fetch(2 * Batch.FULL_BYTES);
    for (String entity : lacking.elementSet()) {
      chains.adopt(entity);
      Chain chain = requireNonNull(chains.inHand(entity));
      chains.holdForRead(chain);
      fetch.named.add(new Fetch.Found(chain.entity, lastRead(chain), lacking.count(entity)));
    }
    return fetch;
  }

  private static long lastRead(Chain chain) {
    return chain.fetched.isEmpty() ? chain.confirmed : chain.fetched.getLast().token();
  }

  /** It ends before the first step that is not in hand. */
  private Loan loanOf(List<Step> steps, int most) {
    Loan loan = new Loan();
    Map<Chain, PeekingIterator<QueueEntry>> hands = new HashMap<>();
    int count = fitting(steps, most);
    int lent = 0;
    while (lent < count && addThrough(steps.get(lent), loan, hands)) {
      lent++;
    }
    if (lent < steps.size()) {
      loan.moreFromMicros = OptionalLong.of(times.micros(steps.get(lent)));
    } else if (!requireNonNull(agenda).isWhole()) {
      loan.moreFromMicros = OptionalLong.of(lent == 0 ? 0 : times.micros(steps.get(lent - 1)));
    }
    return loan;
  }

  /** Returns whether the loan now has that step. */
  private boolean addThrough(Step step, Loan loan, Map<Chain, PeekingIterator<QueueEntry>> hands) {
    Chain chain = chains.inHand(step.entity());
    if (chain == null || chain.inFlight && !hands.containsKey(chain)) {
      return false;
    }
    PeekingIterator<QueueEntry> hand =
        hands.computeIfAbsent(chain, it -> Iterators.peekingIterator(it.sendable()));
    while (hand.hasNext() && requireNonNull(hand.peek()).token() <= step.token()) {
      QueueEntry entry = requireNonNull(hand.next());
      chains.lend(chain, entry, loan);
      if (entry.token() == step.token()) {
        return true;
      }
    }
    return false;
  }
}
