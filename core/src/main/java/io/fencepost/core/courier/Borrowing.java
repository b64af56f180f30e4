package io.fencepost.core.courier;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.fencepost.core.port.OtherShards;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.LoanId;
import io.fencepost.protocol.LoanOutcome;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.Write;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's {@link Loan} as the {@link Merger} sees it. One wish for more is under way at most,
 * and beside it one outcome, so that no answer waits for the lender's mark.
 */
final class Borrowing {
  private static final long EXTEND_NANOS = Lender.LAPSE_NANOS / 4;

  /** The least that is worth a call, and all that is asked for after a failure. */
  private static final int FEW_WRITES = 64;

  /** All that is asked for while memory is scarce, or nothing is known of the shard's updates. */
  private static final int FEW_BYTES = 64 << 10;

  private static final long LEAST_RETRY_NANOS = 2_000_000;
  private static final long MOST_RETRY_NANOS = 50_000_000;

  /** What it needs of its merger. */
  interface Borrower {
    void call(long shard, MergeCall.Builder call, Consumer<MergeReply> replied);

    /** Told of each reply that may change what is to be done. */
    void heard(Borrowing from, MergeReply.State state);
  }

  /** The shard's first hash. */
  final long from;

  /** Lent, and in no batch yet. */
  final ArrayDeque<Write> writes = new ArrayDeque<>();

  /** The next shard's first hash, by the lender's own word. */
  long until;

  List<Write> further = List.of();

  /** Whether the others must get on first. It then lends only the time of its oldest update. */
  boolean isAhead;

  private final Borrower borrower;
  private final Barrier barrier;
  private final LongSupplier nanoClock;
  private final ArrayDeque<LoanOutcome> outcomes = new ArrayDeque<>();
  private @Nullable LoanId loan;
  private long lent;
  private long settled;
  private long bytes;
  private long lastReplyBytes;
  private long restFromMicros;
  private boolean hasMore;
  private boolean isCapped;
  private long answeredRound = -1;
  private boolean asking;
  private boolean telling;
  private long retryNanos;
  private long nextAskNanos;
  private long extendNanos;
  private long usedNanos;
  private int takenInThisRound;
  private int takenInLastRound;
  private boolean wasTakenFrom;

  Borrowing(long from, Borrower borrower, Barrier barrier, LongSupplier nanoClock) {
    this.from = from;
    this.borrower = borrower;
    this.barrier = barrier;
    this.nanoClock = nanoClock;
  }

  boolean hasLoan() {
    return loan != null;
  }

  /** Whether the shard is known to have updates that are in no batch yet. */
  boolean hasWaiting() {
    return hasLoan() && (hasMore || !writes.isEmpty());
  }

  /** With what the wish that is under way may bring. */
  long bytesInHand() {
    return bytes + (asking && hasWaiting() ? lastReplyBytes : 0);
  }

  boolean hasMore() {
    return hasMore;
  }

  boolean isCapped() {
    return isCapped;
  }

  boolean hasAnswered(long round) {
    return hasLoan() && answeredRound == round;
  }

  /** No update of the shard that is in no batch yet was acknowledged before this time. */
  long nextMicros() {
    return writes.isEmpty() ? restFromMicros : writes.element().getCommittedUs();
  }

  Write take() {
    Write next = writes.remove();
    bytes -= next.getSerializedSize();
    takenInThisRound++;
    wasTakenFrom = true;
    return next;
  }

  void beginRound() {
    takenInLastRound = takenInThisRound;
    takenInThisRound = 0;
  }

  /** A new loan is asked for only once the shard has had the outcome of the last. */
  boolean mayAsk(boolean isScarce) {
    return !asking
        && (hasLoan() ? !isAhead : !telling)
        && 2 * writes.size() < share()
        && 2 * bytes < (isScarce ? FEW_BYTES : Batch.FULL_BYTES)
        && nanoClock.getAsLong() >= nextAskNanos;
  }

  /** About what the shard has of a batch. */
  private int share() {
    int taken = Math.max(takenInThisRound, takenInLastRound);
    return Ints.constrainToRange(taken + taken / 2, FEW_WRITES, Batch.MAX_ENTRIES);
  }

  /** Ends the loan if it has updates, and no batch has been able to take any for so long. */
  void giveBackIfIdle(long idleNanos) {
    long nowNanos = nanoClock.getAsLong();
    if (wasTakenFrom || writes.isEmpty()) {
      wasTakenFrom = false;
      usedNanos = nowNanos;
    } else if (nowNanos - usedNanos >= idleNanos && lent - settled == writes.size()) {
      isAhead = true;
      settle(LoanOutcome.newBuilder().setReturnsInMs(OtherShards.CALL_MILLIS), List.of());
    }
  }

  /**
   * @param horizonMicros no node's commit clock shows less
   */
  void ask(
      MergeCall.Builder wish, boolean onlyFew, boolean isScarce, long round, long horizonMicros) {
    wish.setBorrow(isAhead ? 0 : onlyFew ? FEW_WRITES : share());
    wish.setMostBytes(isScarce || !hasLoan() ? FEW_BYTES : 0);
    asking = true;
    if (loan != null) {
      wish.setContinues(loan).setLent(lent);
    }
    borrower.call(from, wish, reply -> replied(wish, reply, round, horizonMicros));
  }

  /** Keeps the loan from lapsing. */
  void extendIfDue(long reachedMicros) {
    if (hasLoan() && !telling && nanoClock.getAsLong() >= extendNanos) {
      settle(LoanOutcome.newBuilder().setKeepsRest(true).setReachedUs(reachedMicros), List.of());
    }
  }

  /**
   * Tells the lender how its next updates have fared, in pieces that do not keep its thread long.
   * Without a loan it only passes the news on.
   *
   * @param outcome says how many failed, if they did
   */
  void settle(LoanOutcome.Builder outcome, List<Answer> answers) {
    LoanId id = loan;
    if (id == null) {
      if (!telling) {
        outcomes.add(outcome.build());
      }
    } else {
      int last = Math.max(0, answers.size() - 1) / Batch.MAX_ENTRIES * Batch.MAX_ENTRIES;
      for (int at = 0; at < last; at += Batch.MAX_ENTRIES) {
        LoanOutcome.Builder piece = LoanOutcome.newBuilder().setKeepsRest(true);
        add(id, piece, answers.subList(at, at + Batch.MAX_ENTRIES));
      }
      add(id, outcome, answers.subList(last, answers.size()));
      if (!outcome.getKeepsRest()) {
        loan = null;
        writes.clear();
        bytes = 0;
      }
    }
    tell();
  }

  private void add(LoanId id, LoanOutcome.Builder outcome, List<Answer> answers) {
    if (!outcome.hasFailure()) {
      outcome.setOffered(answers.size()).addAllAnswers(answers);
    }
    outcomes.add(outcome.setLoan(id).setSettled(settled).build());
    settled += outcome.getOffered();
  }

  private boolean isLoan(LoanId id) {
    return loan != null && loan.equals(id);
  }

  private void tell() {
    if (telling || outcomes.isEmpty()) {
      return;
    }
    LoanOutcome outcome = outcomes.remove();
    telling = true;
    extendNanos = nanoClock.getAsLong() + EXTEND_NANOS;
    borrower.call(
        from,
        MergeCall.newBuilder().setGiveBack(outcome),
        reply -> {
          telling = false;
          boolean isOfThisLoan = isLoan(outcome.getLoan());
          tell();
          boolean isLost = reply.getState() == MergeReply.State.UNAVAILABLE;
          MergeReply.State state = isLost ? MergeReply.State.LOST : reply.getState();
          borrower.heard(this, isOfThisLoan ? state : MergeReply.State.PREPARING);
        });
  }

  private void replied(MergeCall.Builder wish, MergeReply reply, long round, long horizonMicros) {
    asking = false;
    MergeReply.State state = reply.getState();
    boolean isLent = state == MergeReply.State.LENT;
    if (wish.hasContinues() && !isLoan(wish.getContinues())) {
      state = MergeReply.State.PREPARING; // That loan has been given back meanwhile.
    } else if (isLent && wish.hasContinues() && !isLoan(reply.getLoan())) {
      state = MergeReply.State.LOST;
    } else {
      until = reply.getUntil() > from && (isLent || !hasLoan()) ? reply.getUntil() : until;
      if (isLent) {
        add(reply, round, horizonMicros);
      }
      boolean gotOn = isLent && (reply.getWritesCount() > 0 || !hasMore || isCapped || isAhead);
      retryNanos =
          gotOn ? 0 : Longs.constrainToRange(2 * retryNanos, LEAST_RETRY_NANOS, MOST_RETRY_NANOS);
      nextAskNanos = nanoClock.getAsLong() + retryNanos;
    }
    borrower.heard(this, state);
  }

  private void add(MergeReply reply, long round, long horizonMicros) {
    barrier.heard(reply);
    if (loan == null) {
      loan = reply.getLoan();
      lent = 0;
      settled = 0;
      extendNanos = nanoClock.getAsLong() + EXTEND_NANOS;
    }
    if (writes.isEmpty()) {
      usedNanos = nanoClock.getAsLong();
    }
    for (Write write : reply.getWritesList()) {
      writes.add(write);
      bytes += write.getSerializedSize();
      restFromMicros = write.getCommittedUs();
    }
    lastReplyBytes = reply.getSerializedSize();
    lent += reply.getWritesCount();
    hasMore = reply.hasMoreFromUs();
    isCapped = reply.getCapped();
    long lastMicros = reply.getWritesCount() == 0 ? 0 : restFromMicros;
    restFromMicros = hasMore ? reply.getMoreFromUs() : Math.max(horizonMicros, lastMicros);
    further = reply.getFurtherList();
    answeredRound = round;
  }
}
