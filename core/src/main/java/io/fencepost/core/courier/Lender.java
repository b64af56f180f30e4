package io.fencepost.core.courier;

import io.fencepost.core.port.OtherShards;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.LoanId;
import io.fencepost.protocol.LoanOutcome;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lends one stream of a courier's updates to one {@link Merger} at a time, which may be its own. A
 * loan that is not extended lapses, like an offer that got no answer.
 */
final class Lender {
  static final long LAPSE_NANOS = OtherShards.CALL_MILLIS * 1_000_000L;

  /** What is lent. It has one loan out at most. */
  interface Source {
    /** Whether it is worth a merger's round. */
    boolean hasWork();

    /** Someone wants a loan. Returns whether it can be gathered now. */
    boolean prepare();

    void gather(int most, Consumer<Loan> gathered);

    /** The oldest updates of a few entities that the loan had no room for. They are not lent. */
    default List<QueueEntry> further(Loan loan) {
      return List.of();
    }

    /** The database has answered the loan's first updates, or has failed to. */
    void judge(Loan loan, LoanOutcome outcome, long lentNanos);
  }

  private static final MergeReply UNAVAILABLE = MergeReply.getDefaultInstance();

  private final Source source;
  private final ApplyQueue queue;
  private final Chains chains;
  private final CommitTimes times;
  private final HashRange range;
  private final LongSupplier nanoClock;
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
      HashRange range,
      long firstTokenOfReign,
      Ports ports) {
    this.source = source;
    this.queue = queue;
    this.chains = chains;
    this.times = times;
    this.range = range;
    nanoClock = ports.nanoClock();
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
    return gathering || loan != null;
  }

  /** Whether another shard's merger has a loan, or has said that it will ask for one. */
  boolean isServedByAnother(long nowNanos) {
    return merger != range.getFrom() && (isLending() || nowNanos < expectedUntilNanos);
  }

  boolean hasWork() {
    return source.hasWork();
  }

  void tick(long nowNanos) {
    if (nowNanos >= lapsesNanos) {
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
    } else {
      if (call.getExtend().equals(id)) {
        lapsesNanos = nanoClock.getAsLong() + LAPSE_NANOS;
      } else if (call.getGiveBack().getLoan().equals(id)) {
        takeBack(call.getGiveBack());
      }
      reply.accept(UNAVAILABLE);
    }
  }

  private void lend(MergeCall call, Consumer<MergeReply> reply) {
    if (call.getMerger() == merger) {
      lapse(); // It has lost the last reply, or has a new leader.
    }
    MergeReply.Builder answer = MergeReply.newBuilder().setUntil(range.getUntil());
    if (queue.isPaused()) {
      reply.accept(answer.setState(MergeReply.State.PAUSED).build());
    } else if (isLending()) {
      reply.accept(answer.setState(MergeReply.State.TAKEN).setTakenBy(merger).build());
    } else if (!source.prepare()) {
      reply.accept(answer.setState(MergeReply.State.PREPARING).build());
    } else {
      merger = call.getMerger();
      gathering = true;
      source.gather(
          Math.min(call.getBorrow(), Batch.MAX_ENTRIES),
          it -> reply.accept(handOver(it, call, answer)));
    }
  }

  private MergeReply handOver(Loan gathered, MergeCall call, MergeReply.Builder answer) {
    gathering = false;
    loan = gathered;
    id = id.toBuilder().setNumber(id.getNumber() + 1).build();
    lentNanos = nanoClock.getAsLong();
    lapsesNanos = lentNanos + LAPSE_NANOS;
    for (Batch.Item item : gathered.items) {
      answer.addWrites(
          queue.toWrite(item.entry()).toBuilder().setCommittedUs(times.micros(item.entry())));
    }
    if (call.getWantsFurther()) {
      for (QueueEntry entry : source.further(gathered)) {
        answer.addFurther(queue.toWrite(entry).toBuilder().setOnlyRehearsed(true));
      }
    }
    gathered.moreFromMicros.ifPresent(answer::setMoreFromUs);
    return answer.setState(MergeReply.State.LENT).setLoan(id).build();
  }

  private void takeBack(LoanOutcome outcome) {
    Loan back = loan;
    int offered = outcome.getOffered();
    if (back == null
        || Integer.toUnsignedLong(offered) > back.items.size()
        || !outcome.hasFailure() && outcome.getAnswersCount() != offered) {
      lapse();
      return;
    }
    loan = null;
    expectedUntilNanos = nanoClock.getAsLong() + outcome.getReturnsInMs() * 1_000_000L;
    queue.earlierOffers().mayHaveArrivedThrough(outcome.getUnansweredThrough());
    source.judge(back, outcome, lentNanos);
    back.end(offered, chains);
  }

  private void lapse() {
    if (loan != null) {
      loan.items.forEach(it -> queue.earlierOffers().mayHaveArrivedThrough(it.entry().token()));
      loan.end(loan.items.size(), chains);
      loan = null;
    }
  }
}
