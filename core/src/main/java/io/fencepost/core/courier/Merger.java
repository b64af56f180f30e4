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
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Delivers for all shards. In each round it borrows their oldest updates, offers those as one
 * {@link MergedBatch}, and gives each shard its answers.
 *
 * <p>Nobody is elected to this. Whichever courier has work, and is not being asked by another,
 * begins; of two that meet, the one with the lower hashes goes on. It keeps nothing that matters:
 * two at once, or a round without some shard, can cost only the order. See journal/commit-order.md.
 */
final class Merger {
  private static final long EXTEND_NANOS = Lender.LAPSE_NANOS / 4;
  private static final long PROBE_NANOS = 250_000_000;
  private static final long SLACK_NANOS = 200_000_000;
  private static final int PROBE_ENTRIES = 64;

  /** After so long without a round, a shard that was given up is waited for again. */
  private static final long MEMORY_NANOS = 60_000_000_000L;

  /** It takes the way of any write, but none that follows its own token can be applied. */
  private static final Write PROBE =
      Write.newBuilder()
          .setEntity("probe")
          .setToken(1)
          .setPrevious(1)
          .setValue(ByteString.copyFromUtf8("{}"))
          .build();

  private static final class Round {
    final Map<Long, MergeReply> loans = new TreeMap<>();
    final long horizonMicros;
    final long beganNanos;
    boolean offered;
    long extendNanos;
    long probeNanos;

    Round(long horizonMicros, long nowNanos) {
      this.horizonMicros = horizonMicros;
      beganNanos = nowNanos;
      extendNanos = nowNanos + EXTEND_NANOS;
      probeNanos = nowNanos + PROBE_NANOS;
    }
  }

  private final MergeCall.Stream stream;
  private final Lender own;
  private final ApplyQueue queue;
  private final Ports ports;
  private final long periodNanos;
  private final Map<Long, MergePeer> peers = new TreeMap<>();
  private @Nullable Round round;
  private long nextRoundNanos;
  private long endedNanos;
  private boolean goesOn;
  private boolean hasFailed;
  private boolean probing;
  private boolean lastProbeWasSlow;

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
    return own.isLending() || probing || round != null && round.offered;
  }

  void handle(MergeCall call, Consumer<MergeReply> reply) {
    MergePeer caller = peer(call.getMerger());
    if (round == null) {
      caller.forgive();
      stopWaiting();
    }
    own.handle(call, reply);
  }

  void tick(long nowNanos) {
    Round current = round;
    if (current == null) {
      beginIfDue(nowNanos);
    } else if (nowNanos >= current.extendNanos) {
      current.extendNanos = nowNanos + EXTEND_NANOS;
      current.loans.forEach(
          (hash, lent) -> send(peer(hash), call().setExtend(lent.getLoan()), none -> {}));
    }
    own.tick(nowNanos);
    advance();
  }

  private void beginIfDue(long nowNanos) {
    if (queue.isPaused() || own.isServedByAnother(nowNanos)) {
      goesOn = false;
    } else if (nowNanos >= nextRoundNanos && (goesOn || own.hasWork())) {
      if (nowNanos - endedNanos > MEMORY_NANOS) {
        forgiveAll();
      } else if (nowNanos - endedNanos > Lender.LAPSE_NANOS) {
        stopWaiting();
      }
      peer(own.range().getFrom());
      ports.otherShards().firstHashes().forEach(this::peer);
      round = new Round(Math.max(ports.otherShards().wallMicros(), latestLentMicros), nowNanos);
    }
  }

  /** Any call may be answered at once, and so may lead here again. */
  private void advance() {
    Round current = round;
    if (current == null || current.offered) {
      return;
    }
    if (queue.isPaused()) {
      stopWaiting();
      abandon(current);
      return;
    }
    long nowNanos = ports.nanoClock().getAsLong();
    for (MergePeer peer : List.copyOf(peers.values())) {
      if (isGathering(current)
          && !current.loans.containsKey(peer.firstHash)
          && peer.await(current.beganNanos, nowNanos)) {
        int share = Math.max(PROBE_ENTRIES, 2 * Batch.MAX_ENTRIES / peers.size());
        send(
            peer,
            call().setBorrow(hasFailed ? PROBE_ENTRIES : share),
            reply -> replied(peer, current, reply));
      }
    }
    if (!isGathering(current)) {
      return;
    }
    if (peers.values().stream()
        .noneMatch(
            it ->
                !current.loans.containsKey(it.firstHash)
                    && it.holdsUp(current.beganNanos, nowNanos))) {
      offer(current);
    } else if (!probing && nowNanos >= current.probeNanos) {
      probe(current, nowNanos);
    }
  }

  /**
   * A shard lends only what its mark in the database covers, so in an outage all seem silent. Their
   * silence counts only while the database takes writes.
   */
  private void probe(Round current, long sentNanos) {
    probing = true;
    current.probeNanos = sentNanos + EXTEND_NANOS;
    ports
        .databases()
        .offer(
            queue.database(),
            List.of(PROBE),
            answers -> {
              probing = false;
              long nowNanos = ports.nanoClock().getAsLong();
              boolean wasSlow = nowNanos - sentNanos > Lender.LAPSE_NANOS;
              if (wasSlow && !lastProbeWasSlow) {
                stopWaiting();
              }
              lastProbeWasSlow = wasSlow;
              if (isGathering(current)) {
                peers.values().forEach(peer -> peer.giveUpIfOverdue(nowNanos));
              }
            },
            why -> {
              probing = false;
              if (isGathering(current)) {
                failed(current, loan -> 0, why);
              }
            });
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isGathering(Round some) {
    return some == round && !some.offered;
  }

  private void replied(MergePeer peer, Round askedIn, MergeReply reply) {
    if (reply.getUntil() > peer.firstHash && reply.getUntil() < KeyHash.SPACE) {
      peer(reply.getUntil());
    }
    peer.replied(reply.getState());
    if (reply.getState() == MergeReply.State.LENT) {
      if (isGathering(askedIn)) {
        askedIn.loans.put(peer.firstHash, reply);
      } else {
        giveBack(peer.firstHash, reply, LoanOutcome.newBuilder());
      }
    } else if (reply.getState() == MergeReply.State.PAUSED && isGathering(askedIn)) {
      stopWaiting();
      abandon(askedIn);
    } else if (reply.getState() == MergeReply.State.TAKEN
        && reply.getTakenBy() < own.range().getFrom()
        && isGathering(askedIn)
        && !peer.isOverdue(ports.nanoClock().getAsLong())) {
      abandon(askedIn);
    }
    advance();
  }

  private void stopWaiting() {
    peers.values().forEach(MergePeer::stopWaiting);
  }

  private void forgiveAll() {
    peers.values().forEach(MergePeer::forgive);
  }

  private void abandon(Round current) {
    end(/* goOn= */ false, ports.nanoClock().getAsLong() + SLACK_NANOS);
    giveAllBack(current, loan -> LoanOutcome.newBuilder());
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
    ports
        .databases()
        .offer(
            queue.database(),
            batch.writes,
            answers -> answered(current, batch, answers),
            why -> failed(current, batch::offeredOf, why));
  }

  private void answered(Round current, MergedBatch batch, List<Answer> answers) {
    if (answers.size() != batch.writes.size()) {
      String why = "The database answered " + answers.size() + " of " + batch.writes.size();
      failed(current, batch::offeredOf, why);
      return;
    }
    hasFailed &= answers.isEmpty();
    boolean hasAllVerdicts =
        answers.stream().noneMatch(it -> it.getVerdict() == Answer.Verdict.VERDICT_UNSPECIFIED);
    boolean isBehind = !answers.isEmpty() && batch.reachedMicros() < current.horizonMicros;
    boolean anyWaited = current.loans.values().stream().anyMatch(Merger::hasAny);
    boolean untied = !answers.isEmpty() && answers.get(0).getUntied();
    LoanOutcome.Builder outcome =
        end(anyWaited && !untied, isBehind ? 0 : current.beganNanos + periodNanos);
    outcome.setReachedUs(hasAllVerdicts ? batch.reachedMicros() : 0).setUntied(untied);
    giveAllBack(
        current,
        loan ->
            outcome
                .clone()
                .setOffered(batch.offeredOf(loan))
                .addAllAnswers(batch.answersOf(loan, answers)));
  }

  private void failed(Round current, IntUnaryOperator offeredOf, String why) {
    hasFailed = true;
    forgiveAll();
    boolean anyWaits = current.loans.values().stream().anyMatch(Merger::hasAny);
    LoanOutcome.Builder outcome = end(anyWaits, current.beganNanos + PROBE_NANOS);
    giveAllBack(
        current, loan -> outcome.clone().setOffered(offeredOf.applyAsInt(loan)).setFailure(why));
  }

  private static boolean hasAny(MergeReply lent) {
    return lent.getWritesCount() > 0 || lent.hasMoreFromUs();
  }

  private void giveAllBack(Round current, IntFunction<LoanOutcome.Builder> outcomeOf) {
    int loan = 0;
    for (Map.Entry<Long, MergeReply> lent : current.loans.entrySet()) {
      giveBack(lent.getKey(), lent.getValue(), outcomeOf.apply(loan++));
    }
  }

  /** Conflicts keep a pace of their own. */
  private LoanOutcome.Builder end(boolean goOn, long nextNanos) {
    round = null;
    endedNanos = ports.nanoClock().getAsLong();
    goesOn = goOn && isInOrder();
    nextRoundNanos = nextNanos;
    long returnsInNanos = goesOn ? Math.max(0, nextNanos - endedNanos) + SLACK_NANOS : 0;
    return LoanOutcome.newBuilder().setReturnsInMs((int) (returnsInNanos / 1_000_000));
  }

  private void giveBack(long lender, MergeReply lent, LoanOutcome.Builder outcome) {
    send(peer(lender), call().setGiveBack(outcome.setLoan(lent.getLoan())), none -> {});
  }

  private void send(MergePeer peer, MergeCall.Builder call, Consumer<MergeReply> replied) {
    peer.openCalls++;
    Consumer<MergeReply> done =
        reply -> {
          peer.openCalls--;
          replied.accept(reply);
        };
    call.setLender(peer.firstHash);
    if (call.getLender() == call.getMerger()) {
      own.handle(call.build(), done);
    } else {
      ports.otherShards().call(call.build(), done);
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

  private MergePeer peer(long firstHash) {
    return peers.computeIfAbsent(firstHash, MergePeer::new);
  }
}
