package io.fencepost.core.reign;

import io.fencepost.core.base.Failures;
import io.fencepost.core.port.Ports;
import io.fencepost.core.reign.ReadAhead.Wanted;
import io.fencepost.core.request.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holds answers back until a majority has confirmed the leader in a round begun after they were
 * handed in. A leader that was deposed without knowing it therefore tells nobody anything. All that
 * wait share one round, and while it is out, a worker reads the records that they will need.
 *
 * <p>Where the network takes longer than a sync, the round is the next entry of the log, if one is
 * being gathered. That costs no message. It is proposed after they were handed in, and could not be
 * committed had a later reign begun by then.
 */
final class Confirmations {
  private static final int MAX_OWN_ROUNDS_IN_FLIGHT = 2;

  /** An entry serves as the round only if a commit takes at most this many times an own round. */
  private static final int SLOWEST_ENTRY = 2;

  /** An own round goes at least this often, so that its time stays known. */
  private static final long OWN_ROUND_NANOS = 50_000_000;

  private record Held(Call call, Runnable confirmed) {}

  private static final class Round {
    final List<Held> plain = new ArrayList<>();
    final List<Wanted> withRecord = new ArrayList<>();
    Runnable handOutRecords = () -> {};
    int stepsLeft;

    int size() {
      return plain.size() + withRecord.size();
    }
  }

  private final Ports ports;
  private final ReadAhead readAhead;
  private final long term;
  private final Proposals proposals;
  private final List<Round> inFlight = new ArrayList<>();

  private Round next = new Round();
  private long nextStartNanos;
  private int ownRoundsInFlight;
  private long lastAskedNanos;
  private double ownLatencyNanos;
  private int waiting;

  Confirmations(Ports ports, ReadAhead readAhead, long term, Proposals proposals) {
    this.ports = ports;
    this.readAhead = readAhead;
    this.term = term;
    this.proposals = proposals;
  }

  /** If the reign ends first, the call is told so instead. */
  void then(Call call, Runnable confirmed) {
    next.plain.add(new Held(call, confirmed));
    waiting++;
  }

  /** Likewise, with the call's record as it was replayed at some moment from now on. */
  void thenWithRecord(Call call, Consumer<Shown> confirmed, Runnable ifGone) {
    next.withRecord.add(new Wanted(call, confirmed, ifGone));
    waiting++;
  }

  int waiting() {
    return waiting;
  }

  /**
   * Begins a round if one is due, just before the proposals are flushed. Returns when one will be.
   */
  long flush(long nowNanos) {
    if (next.size() == 0) {
      return Long.MAX_VALUE;
    }
    boolean byEntry = mayGoByEntry(nowNanos);
    long dueNanos = byEntry ? proposals.dueNanos() : ownRoundDueNanos();
    if (nowNanos < dueNanos) {
      return dueNanos;
    }
    begin(next, byEntry);
    next = new Round();
    nextStartNanos = nowNanos + proposals.gapNanos((long) ownLatencyNanos);
    return Long.MAX_VALUE;
  }

  void end() {
    inFlight.add(next);
    for (Round round : inFlight) {
      round.plain.forEach(held -> held.call().fail(Failures.NOT_LEADER));
      round.withRecord.forEach(wanted -> wanted.call().fail(Failures.NOT_LEADER));
    }
  }

  private boolean mayGoByEntry(long nowNanos) {
    return proposals.hasPromptEntry(nowNanos)
        && proposals.latencyNanos() <= SLOWEST_ENTRY * ownLatencyNanos
        && nowNanos - lastAskedNanos < OWN_ROUND_NANOS;
  }

  private long ownRoundDueNanos() {
    return ownRoundsInFlight < MAX_OWN_ROUNDS_IN_FLIGHT ? nextStartNanos : Long.MAX_VALUE;
  }

  private void begin(Round round, boolean byEntry) {
    inFlight.add(round);
    round.stepsLeft = round.withRecord.isEmpty() ? 1 : 2;
    if (byEntry) {
      proposals.addOther(entry -> {}, () -> stepDone(round), () -> {});
    } else {
      ask(round);
    }
    if (!round.withRecord.isEmpty()) {
      readAhead.start(
          round.withRecord,
          handOut -> {
            round.handOutRecords = handOut;
            stepDone(round);
          });
    }
  }

  private void ask(Round round) {
    long askedNanos = ports.nanoClock().getAsLong();
    lastAskedNanos = askedNanos;
    ownRoundsInFlight++;
    ports
        .log()
        .confirm(
            term,
            () -> {
              ownRoundsInFlight--;
              long tookNanos = ports.nanoClock().getAsLong() - askedNanos;
              ownLatencyNanos += (tookNanos - ownLatencyNanos) / 16;
              stepDone(round);
            });
  }

  private void stepDone(Round round) {
    if (--round.stepsLeft > 0) {
      return;
    }
    inFlight.remove(round);
    waiting -= round.size();
    round.handOutRecords.run();
    round.plain.forEach(held -> held.confirmed().run());
  }
}
