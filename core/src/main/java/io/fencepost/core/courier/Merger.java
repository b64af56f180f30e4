package io.fencepost.core.courier;

import static java.util.Objects.requireNonNull;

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
import java.util.function.Consumer;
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
  /** It outlasts an election, and the lapse of what a dead merger had borrowed. */
  private static final long PATIENCE_NANOS = 5_000_000_000L;

  /** For a shard that answers, but is reading a long backlog through. */
  private static final long PATIENCE_WHILE_PREPARING_NANOS = 60_000_000_000L;

  private static final long EXTEND_NANOS = Lender.LAPSE_NANOS / 4;
  private static final long ASK_AGAIN_NANOS = 20_000_000;
  private static final long PROBE_NANOS = 250_000_000;
  private static final long SLACK_NANOS = 200_000_000;
  private static final int PROBE_ENTRIES = 64;

  private static final class Peer {
    final long firstHash;

    /** It is asked only once it has had its last answers. */
    int openCalls;

    boolean awaited;
    long awaitedSinceNanos;
    long askedNanos;
    MergeReply.State state = MergeReply.State.LENT;

    Peer(long firstHash) {
      this.firstHash = firstHash;
    }

    boolean isGivenUp(long nowNanos) {
      boolean isPreparing = state == MergeReply.State.PREPARING;
      return awaited
          && nowNanos - awaitedSinceNanos
              >= (isPreparing ? PATIENCE_WHILE_PREPARING_NANOS : PATIENCE_NANOS);
    }
  }

  private static final class Round {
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
  }

  private final MergeCall.Stream stream;
  private final Lender own;
  private final ApplyQueue queue;
  private final Ports ports;
  private final long periodNanos;
  private final Map<Long, Peer> peers = new TreeMap<>();
  private @Nullable Round round;
  private long nextRoundNanos;
  private long endedNanos;
  private boolean goesOn;
  private boolean hasFailed;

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

  void handle(MergeCall call, Consumer<MergeReply> reply) {
    peer(call.getMerger());
    if (round == null) {
      beginWaitsAnew();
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
      if (nowNanos - endedNanos > PATIENCE_NANOS) {
        beginWaitsAnew();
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
      beginWaitsAnew();
      abandon(current);
      return;
    }
    long nowNanos = ports.nanoClock().getAsLong();
    for (Peer peer : List.copyOf(peers.values())) {
      if (isGathering(current) && !current.loans.containsKey(peer.firstHash)) {
        ask(peer, current, nowNanos);
      }
    }
    if (isGathering(current)
        && peers.values().stream().noneMatch(it -> isWaitedFor(it, current, nowNanos))) {
      offer(current);
    }
  }

  /** One that was given up may be back, and gets a moment to say so. */
  private static boolean isWaitedFor(Peer peer, Round current, long nowNanos) {
    return !current.loans.containsKey(peer.firstHash)
        && (!peer.isGivenUp(nowNanos)
            || peer.openCalls > 0
                && peer.askedNanos >= current.beganNanos
                && nowNanos - current.beganNanos < SLACK_NANOS);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isGathering(Round some) {
    return some == round && !some.offered;
  }

  private void ask(Peer peer, Round current, long nowNanos) {
    if (!peer.awaited) {
      peer.awaited = true;
      peer.awaitedSinceNanos = nowNanos;
    }
    if (peer.openCalls == 0
        && (peer.askedNanos < current.beganNanos
            || peer.state == MergeReply.State.LENT
            || nowNanos - peer.askedNanos >= ASK_AGAIN_NANOS)) {
      peer.askedNanos = nowNanos;
      int most =
          hasFailed ? PROBE_ENTRIES : Math.max(PROBE_ENTRIES, 2 * Batch.MAX_ENTRIES / peers.size());
      send(peer, call().setBorrow(most), reply -> replied(peer, current, reply));
    }
  }

  private void replied(Peer peer, Round askedIn, MergeReply reply) {
    if (reply.getUntil() > peer.firstHash && reply.getUntil() < KeyHash.SPACE) {
      peer(reply.getUntil());
    }
    long nowNanos = ports.nanoClock().getAsLong();
    if (peer.isGivenUp(nowNanos)
        && peer.state == MergeReply.State.UNAVAILABLE
        && reply.getState() != MergeReply.State.UNAVAILABLE) {
      peer.awaited = false; // It is back, and is worth waiting for again.
    }
    peer.state = reply.getState();
    if (reply.getState() == MergeReply.State.LENT) {
      peer.awaited = false;
      if (isGathering(askedIn)) {
        askedIn.loans.put(peer.firstHash, reply);
      } else {
        giveBack(peer.firstHash, reply, LoanOutcome.newBuilder());
      }
    } else if (reply.getState() == MergeReply.State.PAUSED && isGathering(askedIn)) {
      beginWaitsAnew();
      abandon(askedIn);
    } else if (reply.getState() == MergeReply.State.TAKEN
        && reply.getTakenBy() < own.range().getFrom()
        && isGathering(askedIn)
        && !peer.isGivenUp(nowNanos)) {
      abandon(askedIn);
    }
    advance();
  }

  /** Time in which this merger asked nobody is no shard's silence. */
  private void beginWaitsAnew() {
    peers.values().forEach(peer -> peer.awaited &= peer.isGivenUp(endedNanos));
  }

  private void abandon(Round current) {
    end(/* goOn= */ false, ports.nanoClock().getAsLong() + SLACK_NANOS);
    current.loans.forEach((hash, lent) -> giveBack(hash, lent, LoanOutcome.newBuilder()));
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
            why -> failed(current, batch, why));
  }

  private void answered(Round current, MergedBatch batch, List<Answer> answers) {
    if (answers.size() != batch.writes.size()) {
      String why = "The database answered " + answers.size() + " of " + batch.writes.size();
      failed(current, batch, why);
      return;
    }
    hasFailed &= answers.isEmpty();
    boolean hasAllVerdicts =
        answers.stream().noneMatch(it -> it.getVerdict() == Answer.Verdict.VERDICT_UNSPECIFIED);
    boolean isBehind = !answers.isEmpty() && batch.reachedMicros() < current.horizonMicros;
    boolean anyWaited =
        current.loans.values().stream()
            .anyMatch(it -> it.getWritesCount() > 0 || it.hasMoreFromUs());
    boolean untied = !answers.isEmpty() && answers.get(0).getUntied();
    LoanOutcome.Builder outcome =
        end(anyWaited && !untied, isBehind ? 0 : current.beganNanos + periodNanos);
    outcome.setReachedUs(hasAllVerdicts ? batch.reachedMicros() : 0).setUntied(untied);
    List<Long> lenders = new ArrayList<>(current.loans.keySet());
    for (int i = 0; i < lenders.size(); i++) {
      giveBack(
          lenders.get(i),
          requireNonNull(current.loans.get(lenders.get(i))),
          outcome
              .clone()
              .setOffered(batch.offeredOf(i))
              .addAllAnswers(batch.answersOf(i, answers)));
    }
  }

  private void failed(Round current, MergedBatch batch, String why) {
    hasFailed = true;
    LoanOutcome.Builder outcome = end(/* goOn= */ true, current.beganNanos + PROBE_NANOS);
    List<Long> lenders = new ArrayList<>(current.loans.keySet());
    for (int i = 0; i < lenders.size(); i++) {
      giveBack(
          lenders.get(i),
          requireNonNull(current.loans.get(lenders.get(i))),
          outcome.clone().setOffered(batch.offeredOf(i)).setFailure(why));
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

  private void send(Peer peer, MergeCall.Builder call, Consumer<MergeReply> replied) {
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

  private Peer peer(long firstHash) {
    return peers.computeIfAbsent(firstHash, Peer::new);
  }
}
