package io.fencepost.core.courier;

import com.google.protobuf.ByteString;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.LoanOutcome;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delivers for all shards. In each round it borrows their oldest updates, offers those as one
 * {@link MergedBatch}, and gives each shard its answers. It gathers the next batch while the
 * database writes. If that leaves any update behind, it gives back all that it has, and begins
 * again.
 *
 * <p>It offers nothing in order without a loan from every shard, however long that takes. A silent
 * one may hold an update that could never be applied once a later one had overtaken it.
 *
 * <p>Nobody is elected to this. Whichever courier has work asks the first shard, and the one that
 * gets its loan goes on. One that gets nowhere makes way. Two at once do no harm. See
 * journal/commit-order.md and journal/merger-rounds.md.
 */
final class Merger {
  /** A round that has got no further for so long ends. It outlasts a dead merger's loans. */
  private static final long GATHER_NANOS = Lender.LAPSE_NANOS + 500_000_000;

  /** After so long, a batch goes as it is. */
  private static final long PATIENCE_NANOS = 400_000_000;

  private static final long SLACK_NANOS = 200_000_000;
  private static final long HELD_UP_REST_NANOS = 250_000_000;

  /** For updates that were only too young for the last round. */
  private static final long MOMENT_NANOS = 10_000_000;

  private static final String HELD_UP = "All that may be tied to it waits for the update of ";

  private static final String AWAITS_REPAIR =
      "It has lost updates. All that may be tied to them waits for `database rewind` or `database resync`. If you have repaired it already, run `database verify`.";

  /** It takes the way of any write, but none that follows its own token can be applied. */
  private static final Write PROBE =
      Write.newBuilder()
          .setEntity("probe")
          .setToken(1)
          .setPrevious(1)
          .setCommittedUs(1)
          .setValue(ByteString.copyFromUtf8("{}"))
          .build();

  /** The gathering of one batch. */
  private static final class Round {
    final long number;
    final long beganNanos;
    final MergedBatch batch;
    long advancedNanos;
    boolean isComplete;

    /** Whether the shards have more than the batch could take. */
    boolean isBehind;

    Round(long number, long nowNanos, MergedBatch batch) {
      this.number = number;
      this.batch = batch;
      beganNanos = nowNanos;
      advancedNanos = nowNanos;
    }
  }

  private final boolean isInOrder;
  private final Lender own;
  private final ApplyQueue queue;
  private final Ports ports;
  private final FetchBudget fetchBudget;
  private final MergerPace pace;
  private final Borrowings loans;
  private final Barrier barrier = new Barrier();

  private @Nullable Round round;
  private long rounds;
  private long nextRoundNanos;
  private long reachedMicros;
  private long bytesBeingWritten;
  private boolean isWriting;

  /** Whether the first shard has lent to it, and it has not made way since. */
  private boolean hasRole;

  /** Whether the last answers left an update locked or failing. */
  private boolean isHeldUp;

  private boolean mustBeginAgain;
  private boolean mustYield;
  private boolean isAdvancing;
  private boolean hasNews;

  Merger(
      MergeCall.Stream stream,
      Lender own,
      ApplyQueue queue,
      Ports ports,
      FetchBudget fetchBudget,
      long periodNanos) {
    isInOrder = stream == MergeCall.Stream.IN_ORDER;
    this.own = own;
    this.queue = queue;
    this.ports = ports;
    this.fetchBudget = fetchBudget;
    pace = new MergerPace(periodNanos);
    loans = new Borrowings(stream, own, queue, ports, barrier, this::heard);
  }

  static boolean hasVerdict(Answer answer) {
    return answer.getVerdict() != Answer.Verdict.VERDICT_UNSPECIFIED;
  }

  boolean isOffering() {
    return own.isLending() || isWriting;
  }

  /** Its own shard's updates count twice, since the connector makes copies of what it writes. */
  long bytesInHand() {
    long bytes = bytesBeingWritten + (round == null ? 0 : round.batch.bytes());
    for (Borrowing loan : loans.all()) {
      bytes += loan.bytesInHand();
    }
    return bytes;
  }

  boolean hasWork() {
    return round != null || hasRole || isOffering() || own.hasWork();
  }

  void handle(MergeCall call, Consumer<MergeReply> reply) {
    own.handle(call, reply);
  }

  void tick(long nowNanos) {
    own.tick(nowNanos);
    advance(this::lookAfterLoans);
  }

  private void lookAfterLoans() {
    if (isInOrder) {
      loans.giveIdleOnesBack();
    }
    loans.all().forEach(it -> it.extendIfDue(reachedMicros));
  }

  private void heard(Borrowing from, MergeReply.State state) {
    if (round == null && !hasRole && !isWriting) {
      if (from.hasLoan()) {
        from.settle(LoanOutcome.newBuilder(), List.of());
      }
      return;
    }
    mustBeginAgain |= state == MergeReply.State.LOST;
    mustYield |=
        state == MergeReply.State.PAUSED || state == MergeReply.State.TAKEN && from.from == 0;
    advance(() -> {});
  }

  /** Any call may be answered at once. What follows from that waits until the change is whole. */
  private void advance(Runnable change) {
    hasNews = true;
    if (isAdvancing) {
      change.run();
      return;
    }
    isAdvancing = true;
    change.run();
    while (hasNews) {
      hasNews = false;
      step(ports.nanoClock().getAsLong());
    }
    isAdvancing = false;
  }

  private void step(long nowNanos) {
    mustYield |= queue.isPaused() && (round != null || hasRole);
    if (mustYield || mustBeginAgain) {
      if (!isWriting) {
        long restNanos = mustYield ? SLACK_NANOS : 0;
        loans.giveAllBack(end(/* goOn= */ true, nowNanos + restNanos));
      }
      return;
    }
    if (round == null && nowNanos >= nextRoundNanos && (hasRole || wantsRole())) {
      round = new Round(++rounds, nowNanos, new MergedBatch(pace.mostWrites()));
      loans.learnShards();
      loans.all().forEach(Borrowing::beginRound);
    }
    Round current = round;
    if (current != null && !current.isComplete) {
      gather(current, nowNanos);
    }
    if (current != null && current.isComplete && !isWriting && !mustYield && !mustBeginAgain) {
      offer(current, nowNanos);
    }
  }

  private boolean wantsRole() {
    return !isWriting
        && !queue.isPaused()
        && !own.servesAnother(own.range().getFrom())
        && own.hasWork();
  }

  private void gather(Round current, long nowNanos) {
    if (!hasRole && loans.first().hasLoan()) {
      hasRole = true;
      current.advancedNanos = nowNanos;
    }
    boolean isScarce = fetchBudget.isScarce();
    if (isScarce) {
      current.batch.keepSmall();
    }
    Borrowing lacking = hasRole ? merge(current, nowNanos) : loans.first();
    if (current.isComplete) {
      pace.gathered(nowNanos - current.beganNanos);
      return;
    }
    for (Borrowing loan : hasRole ? loans.all() : List.of(lacking)) {
      ask(loan, current, isScarce);
    }
    if (nowNanos - current.advancedNanos >= PATIENCE_NANOS && !isWriting) {
      loseHope(current, lacking, nowNanos);
    }
  }

  /** Whether the shard has lent all that it will for this round. */
  private boolean isSpent(Borrowing loan, Round current) {
    return loan.hasAnswered(current.number)
        && (!loan.hasMore() || loan.isCapped() || pace.hasFailed());
  }

  /** Returns the shard that the batch waits for, unless that is complete. */
  private Borrowing merge(Round current, long nowNanos) {
    Borrowing missing = loans.firstMissing();
    if (missing != null) {
      return missing;
    }
    int before = current.batch.writes.size();
    Borrowing next = current.batch.takeFrom(loans.covering());
    if (current.batch.writes.size() > before || next.isAhead) {
      current.advancedNanos = nowNanos;
    }
    if (next.isAhead) {
      loans.noneIsAhead();
    }
    current.isComplete = current.batch.isFull() || isSpent(next, current);
    current.isBehind = current.batch.isFull() || next.hasMore();
    return next;
  }

  private void ask(Borrowing loan, Round current, boolean isScarce) {
    if (!isSpent(loan, current) && loan.mayAsk(isScarce)) {
      loan.ask(
          MergeCall.newBuilder().setWantsFurther(isTroubled()),
          /* onlyFew= */ pace.hasFailed(),
          isScarce,
          current.number,
          isInOrder ? ports.otherShards().commitClock().earliest() : Long.MAX_VALUE);
    }
  }

  private boolean isTroubled() {
    return isHeldUp || pace.hasFailed();
  }

  /** The round has got no further for a while. */
  private void loseHope(Round current, Borrowing lacking, long nowNanos) {
    loans.learnShards();
    boolean isOver = nowNanos - current.advancedNanos >= GATHER_NANOS;
    if (!isInOrder) {
      if (isOver) {
        goOnWithout(current, nowNanos);
      }
    } else if (!current.batch.writes.isEmpty()) {
      current.isComplete = true;
    } else if (isOver) {
      probe(lacking);
    }
  }

  /** Conflicts need not wait for a silent shard's. */
  private void goOnWithout(Round current, long nowNanos) {
    current.advancedNanos = nowNanos;
    current.isComplete = hasRole;
    hasRole = true;
    List<Borrowing> lent = loans.all().stream().filter(Borrowing::hasLoan).toList();
    if (!lent.isEmpty()) {
      current.batch.takeFrom(lent);
    }
  }

  /**
   * A shard lends only what its mark in the database covers, so it may be the database that is
   * away. Or that no longer needs the order.
   */
  private void probe(Borrowing lacking) {
    round = null;
    write(
        List.of(PROBE),
        answers -> {
          boolean untied = answers.get(0).getUntied();
          loans.tellAll(makeWay().setUntied(untied).setLacksAShard(!untied), lacking);
        },
        why -> loans.tellAll(makeWay().setFailure(why), lacking));
  }

  /** The shards must learn that the database answers, or nothing could go out of turn. */
  private void awaitRepair() {
    write(
        List.of(PROBE),
        answers -> {
          boolean untied = answers.get(0).getUntied();
          loans.giveAllBack(makeWay().setUntied(untied).setHeldUpBy(untied ? "" : AWAITS_REPAIR));
        },
        why -> loans.giveAllBack(makeWay().setFailure(why)));
  }

  private void offer(Round current, long nowNanos) {
    round = null;
    MergedBatch batch = current.batch;
    long dueNanos = current.beganNanos + pace.periodNanos();
    if (batch.writes.isEmpty()) {
      reachedMicros = batch.reachedMicros();
      if (loans.all().stream().noneMatch(Borrowing::hasWaiting)) {
        loans.giveAllBack(end(/* goOn= */ false, dueNanos).setReachedUs(reachedMicros));
      } else {
        nextRoundNanos = current.isBehind ? dueNanos : nowNanos + MOMENT_NANOS;
      }
      return;
    }
    if (barrier.isClosed()) {
      awaitRepair();
      return;
    }
    long nextNanos = current.isBehind ? nowNanos : dueNanos;
    List<Write> writes = barrier.before(batch.writes);
    if (isTroubled()) {
      writes.addAll(batch.further(loans.covering()));
    }
    bytesBeingWritten = batch.bytes();
    write(
        writes,
        answers ->
            answered(batch, writes, answers.subList(0, batch.writes.size()), nowNanos, nextNanos),
        why -> failed(batch, why));
    if (isInOrder && !isTroubled()) {
      long worthNanos = current.isBehind ? 0 : pace.nanosUntilWorthGathering();
      nextRoundNanos = Math.max(nextNanos, nowNanos + worthNanos);
      hasNews = true;
    }
  }

  private void write(List<Write> writes, Consumer<List<Answer>> answered, Consumer<String> failed) {
    isWriting = true;
    nextRoundNanos = Long.MAX_VALUE;
    ports
        .databases()
        .offer(
            queue.database(),
            writes,
            answers -> {
              String why = "The database answered " + answers.size() + " of " + writes.size();
              boolean isWhole = answers.size() == writes.size();
              wrote(isWhole ? () -> answered.accept(answers) : () -> failed.accept(why));
            },
            why -> wrote(() -> failed.accept(why)));
  }

  private void wrote(Runnable consequence) {
    isWriting = false;
    bytesBeingWritten = 0;
    advance(consequence);
  }

  private void answered(
      MergedBatch batch, List<Write> sent, List<Answer> answers, long sentNanos, long nextNanos) {
    long nowNanos = ports.nanoClock().getAsLong();
    boolean allPassed = answers.stream().allMatch(Merger::hasPassed);
    boolean untied = answers.get(0).getUntied();
    if (allPassed && !untied && isInOrder) {
      isHeldUp = false;
      pace.answered(batch, nowNanos - sentNanos, /* ranOutOfTime= */ false);
      reachedMicros = batch.reachedMicros();
      nextRoundNanos = nextNanos;
      barrier.passed(sent, answers);
      loans.confirm(batch, answers);
      return;
    }
    Optional<String> stuck = batch.firstStuck(answers);
    boolean someWait = answers.stream().anyMatch(Answer::getWaits);
    boolean gotNowhere = answers.stream().noneMatch(Merger::hasVerdict);
    isHeldUp = stuck.isPresent();
    if (gotNowhere && !someWait) {
      failed(batch, stuck.orElse(""));
      return;
    }
    boolean allJudged = answers.stream().allMatch(Merger::hasVerdict);
    pace.answered(batch, nowNanos - sentNanos, /* ranOutOfTime= */ !allJudged && !someWait);
    reachedMicros = allJudged ? batch.reachedMicros() : reachedMicros;
    loans.giveAllBack(
        batch,
        answers,
        end(/* goOn= */ !untied, gotNowhere ? sentNanos + HELD_UP_REST_NANOS : nextNanos)
            .setHeldUpBy(stuck.filter(it -> someWait).map(HELD_UP::concat).orElse(""))
            .addAllHeldEntities(batch.heldEntities(answers))
            .setReachedUs(reachedMicros)
            .setUntied(untied));
  }

  private static boolean hasPassed(Answer answer) {
    return answer.getVerdict() == Answer.Verdict.APPLIED
        || answer.getVerdict() == Answer.Verdict.STALE;
  }

  private void failed(MergedBatch batch, String why) {
    loans.giveAllBack(batch, List.of(), makeWay().setFailure(why));
  }

  /** Another node may reach the database, or the shard, that this one cannot. */
  private LoanOutcome.Builder makeWay() {
    return end(/* goOn= */ false, ports.nanoClock().getAsLong() + pace.failed(loans.all().size()));
  }

  /** Drops what has been gathered. The loans must then be given back, with what it returns. */
  private LoanOutcome.Builder end(boolean goOn, long nextNanos) {
    round = null;
    loans.noneIsAhead();
    barrier.forget();
    hasRole &= goOn && isInOrder && !mustYield;
    mustYield = false;
    mustBeginAgain = false;
    hasNews = true;
    nextRoundNanos = nextNanos;
    long returnsInNanos = Math.max(0, nextNanos - ports.nanoClock().getAsLong()) + SLACK_NANOS;
    return LoanOutcome.newBuilder().setReturnsInMs(hasRole ? millisOf(returnsInNanos) : 0);
  }

  private static int millisOf(long nanos) {
    return (int) (nanos / 1_000_000);
  }
}
