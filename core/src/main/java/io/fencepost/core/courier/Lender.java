package io.fencepost.core.courier;

import io.fencepost.core.port.OtherShards;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.LoanId;
import io.fencepost.protocol.LoanOutcome;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lends one stream of a courier's updates to one {@link Merger} at a time, which may be its own. A
 * loan of which it hears nothing lapses, like an offer that got no answer.
 */
final class Lender {
  static final long LAPSE_NANOS = OtherShards.CALL_MILLIS * 1_000_000L;

  /** What is lent. It has one loan out at most. */
  interface Source {
    /** Whether it is worth a merger's round. */
    boolean hasWork();

    default void tick() {}

    /** Someone wants a loan, or more of one. Returns whether that can be gathered now. */
    boolean prepare();

    /** Adds about so many updates to the loan. None of it is settled meanwhile. */
    void gather(Loan loan, int most, Runnable gathered);

    /** The oldest updates of a few entities that the loan had no room for. They are not lent. */
    default List<QueueEntry> further(Loan loan) {
      return List.of();
    }

    /**
     * The database has answered those lent updates, or has failed to. There may be none.
     *
     * @param answers one for each, unless the outcome is a failure
     */
    void judge(Batch batch, List<Answer> answers, LoanOutcome outcome, long lentNanos);
  }

  private static final MergeReply UNAVAILABLE = MergeReply.getDefaultInstance();

  private final Source source;
  private final ApplyQueue queue;
  private final Chains chains;
  private final CommitTimes times;
  private final RestoreDetector restoreDetector;
  private final HashRange range;
  private final Ports ports;

  /** The outcomes that have come while it gathers. */
  private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();

  private LoanId id;
  private @Nullable Loan loan;
  private boolean gathering;
  private long merger;
  private long lentNanos;
  private long lapsesNanos;
  private long expectedUntilNanos;

  Lender(
      Source source,
      ApplyQueue queue,
      Chains chains,
      CommitTimes times,
      RestoreDetector restoreDetector,
      HashRange range,
      long firstTokenOfReign,
      Ports ports) {
    this.source = source;
    this.queue = queue;
    this.chains = chains;
    this.times = times;
    this.restoreDetector = restoreDetector;
    this.range = range;
    this.ports = ports;
    id =
        LoanId.newBuilder()
            .setFirstTokenOfReign(firstTokenOfReign)
            .setNumber(ports.noise().getAsLong())
            .build();
  }

  HashRange range() {
    return range;
  }

  boolean isLending() {
    return loan != null;
  }

  /** Whether a merger other than that one has the loan, or has said that it will ask for one. */
  boolean servesAnother(long than) {
    return merger != than && (isLending() || nowNanos() < expectedUntilNanos);
  }

  boolean hasWork() {
    return source.hasWork();
  }

  void tick(long nowNanos) {
    source.tick();
    if (nowNanos >= lapsesNanos && !gathering) {
      lapse();
    }
  }

  /** Exactly one reply follows, perhaps at once. */
  void handle(MergeCall call, Consumer<MergeReply> reply) {
    if (call.getLender() != range.getFrom()
        || call.getChangedIn() != queue.database().getChangedIn()) {
      reply.accept(UNAVAILABLE);
    } else if (call.hasBorrow()) {
      lend(call, reply);
    } else if (!call.hasGiveBack()) {
      reply.accept(UNAVAILABLE);
    } else if (gathering) {
      deferred.add(() -> handle(call, reply));
    } else {
      reply.accept(replyOf(takeBack(call.getGiveBack())).build());
    }
  }

  private void lend(MergeCall call, Consumer<MergeReply> reply) {
    MergeReply.State refusal = refusalOf(call);
    if (refusal != null) {
      reply.accept(replyOf(refusal).build());
      return;
    }
    if (loan == null) {
      loan = new Loan();
      id = id.toBuilder().setNumber(id.getNumber() + 1).build();
      merger = call.getMerger();
    }
    Loan growing = loan;
    int before = growing.items.size();
    growing.roomBytes =
        call.getMostBytes() > 0
            ? Math.min(call.getMostBytes(), Batch.FULL_BYTES)
            : Batch.FULL_BYTES;
    gathering = true;
    source.gather(
        growing,
        Math.min(call.getBorrow(), Batch.MAX_ENTRIES),
        () -> handOver(growing, before, call, reply));
  }

  private MergeReply.@Nullable State refusalOf(MergeCall call) {
    if (queue.isPaused()) {
      return MergeReply.State.PAUSED;
    } else if (call.hasContinues()) {
      if (loan == null
          || !call.getContinues().equals(id)
          || call.getLent() != loan.lent()
          || !loan.mayGrow()) {
        return MergeReply.State.LOST;
      }
    } else if (servesAnother(call.getMerger()) && (isLending() || range.getFrom() == 0)) {
      return MergeReply.State.TAKEN;
    } else if (!gathering) {
      lapse(); // The merger has lost a reply, or has a new leader.
    }
    return gathering || !source.prepare() ? MergeReply.State.PREPARING : null;
  }

  private void handOver(Loan grown, int from, MergeCall call, Consumer<MergeReply> reply) {
    gathering = false;
    lentNanos = nowNanos();
    lapsesNanos = lentNanos + LAPSE_NANOS;
    MergeReply.Builder answer = replyOf(MergeReply.State.LENT).setLoan(id);
    for (Batch.Item item : grown.items.subList(from, grown.items.size())) {
      answer.addWrites(
          queue.toWrite(item.entry()).toBuilder().setCommittedUs(times.micros(item.entry())));
    }
    if (call.getWantsFurther()) {
      for (QueueEntry entry : source.further(grown)) {
        answer.addFurther(queue.toWrite(entry).toBuilder().setOnlyRehearsed(true));
      }
    }
    if (!call.hasContinues()) {
      answer.addAllConfirmed(restoreDetector.confirmedWrites());
    }
    answer.setAwaitsRepair(restoreDetector.awaitsRepair());
    grown.moreFromMicros.ifPresent(answer::setMoreFromUs);
    MergeReply lent = answer.setCapped(grown.isCapped).build();
    while (!deferred.isEmpty() && !gathering) {
      deferred.remove().run();
    }
    ports
        .databases()
        .onceMarked(
            queue.database(),
            lent.getWritesList(),
            () -> reply.accept(lent),
            why -> {
              hear(LoanOutcome.newBuilder().setKeepsRest(true).setFailure(why).build());
              reply.accept(UNAVAILABLE);
            });
  }

  private MergeReply.State takeBack(LoanOutcome outcome) {
    Loan back = loan;
    int offered = outcome.getOffered();
    if (back == null && !outcome.hasLoan()) {
      hear(outcome);
    }
    if (back == null || !outcome.getLoan().equals(id)) {
      return MergeReply.State.LOST;
    }
    if (outcome.getSettled() != back.settled()
        || Integer.toUnsignedLong(offered) > back.items.size()
        || outcome.getAnswersCount() != (outcome.hasFailure() ? 0 : offered)) {
      lapse();
      return MergeReply.State.LOST;
    }
    lapsesNanos = nowNanos() + LAPSE_NANOS;
    expectedUntilNanos = nowNanos() + outcome.getReturnsInMs() * 1_000_000L;
    queue.earlierOffers().mayHaveArrivedThrough(outcome.getUnansweredThrough());
    back.settle(
        offered,
        outcome.getAnswersList(),
        chains,
        (batch, answers) -> source.judge(batch, answers, outcome, lentNanos));
    if (!outcome.getKeepsRest()) {
      loan = null;
      back.end(/* mayHaveBeenOffered= */ false, chains);
    }
    if (queue.isPaused()) {
      return MergeReply.State.PAUSED;
    }
    return back.mayGrow() ? MergeReply.State.LENT : MergeReply.State.LOST;
  }

  /** News of the database that concerns no lent update. */
  private void hear(LoanOutcome outcome) {
    source.judge(new Batch(Batch.Kind.USUAL), List.of(), outcome, nowNanos());
  }

  private void lapse() {
    Loan lapsed = loan;
    if (lapsed != null) {
      loan = null;
      lapsed.items.forEach(it -> queue.earlierOffers().mayHaveArrivedThrough(it.entry().token()));
      lapsed.end(/* mayHaveBeenOffered= */ true, chains);
    }
  }

  private MergeReply.Builder replyOf(MergeReply.State state) {
    return MergeReply.newBuilder().setState(state).setUntil(range.getUntil());
  }

  private long nowNanos() {
    return ports.nanoClock().getAsLong();
  }
}
