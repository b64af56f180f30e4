package io.fencepost.core.courier;

import com.google.protobuf.ByteString;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.LoanOutcome;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Delivers for all shards. In each round it borrows their oldest updates, offers those as one
 * {@link MergedBatch}, and gives each shard its answers.
 *
 * <p>It offers nothing in order without a loan from every shard, however long that takes. A silent
 * one may hold an update that could never be applied once a later one had overtaken it.
 *
 * <p>Nobody is elected to this. Whichever courier has work, and is not being asked by another,
 * begins; of two that meet, the one with the lower hashes goes on, and one that gets nowhere makes
 * way. Two at once do no harm. See journal/commit-order.md.
 */
final class Merger {
  /** A round that still lacks a loan by then ends. It outlasts a dead merger's loans. */
  private static final long GATHER_NANOS = Lender.LAPSE_NANOS + 500_000_000;

  private static final long EXTEND_NANOS = Lender.LAPSE_NANOS / 4;
  private static final long ASK_AGAIN_NANOS = 50_000_000;
  private static final long SLACK_NANOS = 200_000_000;

  /** For each shard, so that all of them together try a database that is down at this pace. */
  private static final long REST_NANOS = 250_000_000;

  private static final int ENTRIES_AFTER_FAILURE = 64;

  private static final String HELD_UP = "All that may be tied to it waits for the update of ";

  /** It takes the way of any write, but none that follows its own token can be applied. */
  private static final Write PROBE =
      Write.newBuilder()
          .setEntity("probe")
          .setToken(1)
          .setPrevious(1)
          .setCommittedUs(1)
          .setValue(ByteString.copyFromUtf8("{}"))
          .build();

  /** Shards are named by their first hashes. */
  private static final class Round {
    final Set<Long> shards = new TreeSet<>();
    final Map<Long, Long> askedNanos = new HashMap<>();
    final Map<Long, MergeReply> loans = new TreeMap<>();
    final long horizonMicros;
    final long beganNanos;
    boolean offered;
    long extendNanos;

    Round(long horizonMicros, long nowNanos) {
      this.horizonMicros = horizonMicros;
      beganNanos = nowNanos;
      extendNanos = nowNanos + EXTEND_NANOS;
    }

    /** By the lenders' own word, since a node's list of shards may be out of date. */
    boolean hasAllKeys() {
      long covered = 0;
      for (Map.Entry<Long, MergeReply> loan : loans.entrySet()) {
        covered =
            loan.getKey() <= covered ? Math.max(covered, loan.getValue().getUntil()) : covered;
      }
      return covered == KeyHash.SPACE;
    }
  }

  private final MergeCall.Stream stream;
  private final Lender own;
  private final ApplyQueue queue;
  private final Ports ports;
  private final long periodNanos;

  /** A shard is asked only once it has had its last answers. */
  private final Map<Long, Integer> openCalls = new HashMap<>();

  private @Nullable Round round;
  private long nextRoundNanos;
  private boolean goesOn;
  private boolean hasFailed;

  /** Whether the last answers left an update locked or failing. */
  private boolean isHeldUp;

  /** So that a clock which is ahead of this one holds its updates back for one round at most. */
  private long latestLentMicros;

  Merger(MergeCall.Stream stream, Lender own, ApplyQueue queue, Ports ports, long periodNanos) {
    this.stream = stream;
    this.own = own;
    this.queue = queue;
    this.ports = ports;
    this.periodNanos = periodNanos;
  }

  boolean isOffering() {
    return own.isLending() || round != null && round.offered;
  }

  boolean hasWork() {
    return round != null || goesOn || own.isLending() || own.hasWork();
  }

  void handle(MergeCall call, Consumer<MergeReply> reply) {
    own.handle(call, reply);
  }

  void tick(long nowNanos) {
    Round current = round;
    if (current == null) {
      beginIfDue(nowNanos);
    } else if (nowNanos >= current.extendNanos) {
      current.extendNanos = nowNanos + EXTEND_NANOS;
      current.loans.forEach(
          (shard, lent) -> send(shard, call().setExtend(lent.getLoan()), none -> {}));
    }
    own.tick(nowNanos);
    advance();
  }

  private void beginIfDue(long nowNanos) {
    if (queue.isPaused() || own.isServedByAnother(nowNanos)) {
      goesOn = false;
    } else if (nowNanos >= nextRoundNanos && (goesOn || own.hasWork())) {
      round =
          new Round(
              Math.max(ports.otherShards().commitClock().earliest(), latestLentMicros), nowNanos);
      round.shards.addAll(List.of(0L, own.range().getFrom()));
      round.shards.addAll(ports.otherShards().firstHashes());
    }
  }

  /** Any call may be answered at once, and so may lead here again. */
  private void advance() {
    Round current = round;
    if (current == null || current.offered) {
      return;
    }
    long nowNanos = ports.nanoClock().getAsLong();
    if (queue.isPaused()) {
      abandon(current);
    } else if (current.hasAllKeys()) {
      offer(current);
    } else if (nowNanos - current.beganNanos < GATHER_NANOS) {
      List.copyOf(current.shards).forEach(shard -> askIfDue(shard, current, nowNanos));
    } else if (isInOrder()) {
      probe(current);
    } else {
      offer(current);
    }
  }

  private void askIfDue(long shard, Round current, long nowNanos) {
    Long askedNanos = current.askedNanos.get(shard);
    if (isGathering(current)
        && !current.loans.containsKey(shard)
        && !openCalls.containsKey(shard)
        && (askedNanos == null || nowNanos - askedNanos >= ASK_AGAIN_NANOS)) {
      current.askedNanos.put(shard, nowNanos);
      int share = hasFailed ? 0 : 2 * Batch.MAX_ENTRIES / current.shards.size();
      // What waits takes up room, and what need not wait may lie behind it.
      int most =
          isHeldUp && !hasFailed ? Batch.MAX_ENTRIES : Math.max(ENTRIES_AFTER_FAILURE, share);
      send(
          shard,
          call().setBorrow(most).setWantsFurther(isHeldUp || hasFailed),
          reply -> replied(shard, current, reply));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isGathering(Round some) {
    return some == round && !some.offered;
  }

  private void replied(long shard, Round askedIn, MergeReply reply) {
    if (reply.getUntil() > shard && reply.getUntil() < KeyHash.SPACE) {
      askedIn.shards.add(reply.getUntil());
    }
    boolean mustYield =
        reply.getState() == MergeReply.State.PAUSED
            || reply.getState() == MergeReply.State.TAKEN
                && reply.getTakenBy() < own.range().getFrom();
    if (reply.getState() != MergeReply.State.LENT) {
      if (mustYield && isGathering(askedIn)) {
        abandon(askedIn);
      }
    } else if (isGathering(askedIn)) {
      askedIn.loans.put(shard, reply);
    } else {
      giveBack(shard, reply, LoanOutcome.newBuilder());
    }
    advance();
  }

  private void abandon(Round current) {
    end(/* goOn= */ false, ports.nanoClock().getAsLong() + SLACK_NANOS);
    giveAllBack(current, loan -> LoanOutcome.newBuilder());
  }

  /**
   * A shard lends only what its mark in the database covers, so it may be the database that is
   * away. Or that no longer needs the order.
   */
  private void probe(Round current) {
    current.offered = true;
    ports
        .databases()
        .offer(
            queue.database(),
            List.of(PROBE),
            answers -> {
              boolean untied = answers.stream().anyMatch(Answer::getUntied);
              LoanOutcome.Builder outcome =
                  makeWay(current).setUntied(untied).setLacksAShard(!untied);
              giveAllBack(current, loan -> outcome);
            },
            why -> failed(current, loan -> 0, why));
  }

  private void offer(Round current) {
    current.offered = true;
    List<MergeReply> loans = List.copyOf(current.loans.values());
    latestLentMicros =
        loans.stream()
            .flatMap(it -> it.getWritesList().stream())
            .mapToLong(Write::getCommittedUs)
            .max()
            .orElse(0);
    MergedBatch batch =
        new MergedBatch(loans, isInOrder() ? current.horizonMicros : Long.MAX_VALUE);
    if (batch.writes.isEmpty()) {
      answered(current, batch, List.of());
      return;
    }
    List<Write> writes = new ArrayList<>(batch.writes);
    if (isHeldUp || hasFailed) {
      writes.addAll(batch.further());
    }
    ports
        .databases()
        .offer(
            queue.database(),
            writes,
            answers -> {
              if (answers.size() == writes.size()) {
                answered(current, batch, answers.subList(0, batch.writes.size()));
              } else {
                String why = "The database answered " + answers.size() + " of " + writes.size();
                failed(current, batch::offeredOf, why);
              }
            },
            why -> failed(current, batch::offeredOf, why));
  }

  private void answered(Round current, MergedBatch batch, List<Answer> answers) {
    Optional<String> stuck = batch.firstStuck(answers);
    boolean someWait = answers.stream().anyMatch(Answer::getWaits);
    boolean gotNowhere = !answers.isEmpty() && answers.stream().noneMatch(Merger::hasVerdict);
    isHeldUp = stuck.isPresent();
    if (gotNowhere && !someWait) {
      failed(current, batch::offeredOf, stuck.orElse(""));
      return;
    }
    hasFailed &= answers.isEmpty();
    boolean isBehind = !answers.isEmpty() && batch.reachedMicros() < current.horizonMicros;
    long restNanos = gotNowhere ? REST_NANOS : isBehind ? 0 : periodNanos;
    boolean anyWaited =
        current.loans.values().stream()
            .anyMatch(it -> it.getWritesCount() > 0 || it.hasMoreFromUs());
    boolean untied = !answers.isEmpty() && answers.get(0).getUntied();
    LoanOutcome.Builder outcome =
        end(anyWaited && !untied, current.beganNanos + restNanos)
            .setHeldUpBy(stuck.filter(it -> someWait).map(HELD_UP::concat).orElse(""))
            .addAllHeldEntities(batch.heldEntities(answers))
            .setReachedUs(answers.stream().allMatch(Merger::hasVerdict) ? batch.reachedMicros() : 0)
            .setUntied(untied);
    giveAllBack(
        current,
        loan ->
            outcome
                .clone()
                .setOffered(batch.offeredOf(loan))
                .addAllAnswers(batch.answersOf(loan, answers)));
  }

  static boolean hasVerdict(Answer answer) {
    return answer.getVerdict() != Answer.Verdict.VERDICT_UNSPECIFIED;
  }

  private void failed(Round current, IntUnaryOperator offeredOf, String why) {
    hasFailed = true;
    LoanOutcome.Builder outcome = makeWay(current).setFailure(why);
    giveAllBack(current, loan -> outcome.clone().setOffered(offeredOf.applyAsInt(loan)));
  }

  /** Another node may reach the database, or the shard, that this one cannot. */
  private LoanOutcome.Builder makeWay(Round current) {
    long restNanos = REST_NANOS * Math.min(current.shards.size(), GATHER_NANOS / REST_NANOS);
    return end(/* goOn= */ false, ports.nanoClock().getAsLong() + restNanos);
  }

  /** Conflicts keep a pace of their own. */
  private LoanOutcome.Builder end(boolean goOn, long nextNanos) {
    round = null;
    goesOn = goOn && isInOrder();
    nextRoundNanos = nextNanos;
    long returnsInNanos = Math.max(0, nextNanos - ports.nanoClock().getAsLong()) + SLACK_NANOS;
    return LoanOutcome.newBuilder().setReturnsInMs(goesOn ? (int) (returnsInNanos / 1_000_000) : 0);
  }

  private void giveAllBack(Round current, IntFunction<LoanOutcome.Builder> outcomeOf) {
    int loan = 0;
    for (Map.Entry<Long, MergeReply> lent : current.loans.entrySet()) {
      giveBack(lent.getKey(), lent.getValue(), outcomeOf.apply(loan++));
    }
  }

  private void giveBack(long shard, MergeReply lent, LoanOutcome.Builder outcome) {
    outcome.setUnansweredThrough(
        ports.otherShards().unansweredHere(queue.database(), lent.getWritesList()));
    send(shard, call().setGiveBack(outcome.setLoan(lent.getLoan())), none -> {});
  }

  private void send(long shard, MergeCall.Builder call, Consumer<MergeReply> replied) {
    openCalls.merge(shard, 1, Integer::sum);
    Consumer<MergeReply> done =
        reply -> {
          openCalls.computeIfPresent(shard, (same, open) -> open == 1 ? null : open - 1);
          replied.accept(reply);
        };
    if (shard == call.getMerger()) {
      own.handle(call.setLender(shard).build(), done);
    } else {
      ports.otherShards().call(call.setLender(shard).build(), done);
    }
  }

  private MergeCall.Builder call() {
    return MergeCall.newBuilder()
        .setMerger(own.range().getFrom())
        .setDatabase(queue.database().getId())
        .setChangedIn(queue.database().getChangedIn())
        .setStream(stream);
  }

  private boolean isInOrder() {
    return stream == MergeCall.Stream.IN_ORDER;
  }
}
