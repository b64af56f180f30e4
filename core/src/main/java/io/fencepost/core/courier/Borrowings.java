package io.fencepost.core.courier;

import com.google.common.collect.ListMultimap;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.LoanOutcome;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link Merger}'s dealings with all shards, which are named by their first hashes. */
final class Borrowings implements Borrowing.Borrower {
  /** A lent update cannot go out of turn, so none is kept for long that no batch can take. */
  private static final long LEAST_IDLE_NANOS = 400_000_000;

  /** Where calls are slow, a round takes a few of them. */
  private static final int CALLS_UNTIL_IDLE = 4;

  private static final int SMOOTHING = 32;

  private final MergeCall.Stream stream;
  private final Lender own;
  private final ApplyQueue queue;
  private final Ports ports;
  private final Barrier barrier;
  private final BiConsumer<Borrowing, MergeReply.State> listener;
  private final Map<Long, Borrowing> byShard = new TreeMap<>();
  private List<Borrowing> all = List.of();

  /** Of the calls that have lately succeeded. */
  private long slowestNanos;

  Borrowings(
      MergeCall.Stream stream,
      Lender own,
      ApplyQueue queue,
      Ports ports,
      Barrier barrier,
      BiConsumer<Borrowing, MergeReply.State> listener) {
    this.stream = stream;
    this.own = own;
    this.queue = queue;
    this.ports = ports;
    this.barrier = barrier;
    this.listener = listener;
  }

  List<Borrowing> all() {
    return all;
  }

  Borrowing first() {
    return of(0);
  }

  void learnShards() {
    of(own.range().getFrom());
    ports.otherShards().firstHashes().forEach(this::of);
  }

  /**
   * The loans that follow one another from the first hash on. That goes by the lenders' own word,
   * since a node's list of shards may be out of date.
   */
  List<Borrowing> covering() {
    List<Borrowing> loans = new ArrayList<>();
    for (long at = 0; at < KeyHash.SPACE && of(at).hasLoan(); at = of(at).until) {
      loans.add(of(at));
    }
    return loans;
  }

  /** Null if the loans cover all keys. */
  @Nullable Borrowing firstMissing() {
    List<Borrowing> loans = covering();
    long covered = loans.isEmpty() ? 0 : loans.get(loans.size() - 1).until;
    return covered < KeyHash.SPACE ? of(covered) : null;
  }

  /** The loans go on. A shard that had nothing in the batch is spared the call. */
  void confirm(MergedBatch batch, List<Answer> answers) {
    ListMultimap<Borrowing, Answer> byLender = batch.byLender(answers);
    for (Borrowing loan : all) {
      if (byLender.containsKey(loan)) {
        loan.settle(
            LoanOutcome.newBuilder().setKeepsRest(true).setReachedUs(batch.reachedMicros()),
            byLender.get(loan));
      }
    }
  }

  /**
   * @param answers none, if the outcome is a failure
   */
  void giveAllBack(MergedBatch offered, List<Answer> answers, LoanOutcome.Builder outcome) {
    ListMultimap<Borrowing, Write> writes = offered.byLender(offered.writes);
    ListMultimap<Borrowing, Answer> byLender = offered.byLender(answers);
    for (Borrowing loan : all) {
      if (loan.hasLoan()) {
        long unanswered = ports.otherShards().unansweredHere(queue.database(), writes.get(loan));
        loan.settle(
            outcome.clone().setOffered(writes.get(loan).size()).setUnansweredThrough(unanswered),
            byLender.get(loan));
      }
    }
  }

  void giveAllBack(LoanOutcome.Builder outcome) {
    all.stream().filter(Borrowing::hasLoan).forEach(it -> it.settle(outcome.clone(), List.of()));
  }

  /** The same, and the shards without a loan hear it too, but for one. */
  void tellAll(LoanOutcome.Builder outcome, Borrowing except) {
    all.stream()
        .filter(it -> it.hasLoan() || !it.equals(except))
        .forEach(it -> it.settle(outcome.clone(), List.of()));
  }

  void giveIdleOnesBack() {
    long idleNanos = Math.max(LEAST_IDLE_NANOS, CALLS_UNTIL_IDLE * slowestNanos);
    all.forEach(it -> it.giveBackIfIdle(idleNanos));
  }

  void noneIsAhead() {
    all.forEach(it -> it.isAhead = false);
  }

  @Override
  public void call(long shard, MergeCall.Builder call, Consumer<MergeReply> replied) {
    call.setMerger(own.range().getFrom())
        .setLender(shard)
        .setDatabase(queue.database().getId())
        .setChangedIn(queue.database().getChangedIn())
        .setStream(stream);
    if (shard == call.getMerger()) {
      own.handle(call.build(), replied);
    } else {
      long sentNanos = ports.nanoClock().getAsLong();
      ports.otherShards().call(call.build(), reply -> replied.accept(timed(reply, sentNanos)));
    }
  }

  private MergeReply timed(MergeReply reply, long sentNanos) {
    if (reply.getState() == MergeReply.State.LENT) {
      long nanos = ports.nanoClock().getAsLong() - sentNanos;
      slowestNanos = Math.max(nanos, slowestNanos - slowestNanos / SMOOTHING);
    }
    return reply;
  }

  @Override
  public void heard(Borrowing from, MergeReply.State state) {
    if (from.until > from.from && from.until < KeyHash.SPACE) {
      of(from.until);
    }
    listener.accept(from, state);
  }

  private Borrowing of(long shard) {
    Borrowing known = byShard.get(shard);
    if (known == null) {
      known = new Borrowing(shard, this, barrier, ports.nanoClock());
      byShard.put(shard, known);
      all = List.copyOf(byShard.values());
    }
    return known;
  }
}
