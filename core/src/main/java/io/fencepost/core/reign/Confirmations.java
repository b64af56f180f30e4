package io.fencepost.core.reign;

import io.fencepost.core.Call;
import io.fencepost.core.Failures;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.Records;
import io.fencepost.protocol.StoredRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holds answers back until a majority has confirmed the leader in a round begun after they were
 * handed in. A leader that was deposed without knowing it therefore tells nobody anything. All that
 * wait share one round, and while it is out, a worker reads the records that they will need.
 */
final class Confirmations {
  private static final int MAX_ROUNDS_IN_FLIGHT = 2;

  /** Further records are read one by one as they are answered, so that few are in memory. */
  private static final int MAX_READ_AHEAD_BYTES = 16 << 20;

  private record Held<T>(Call call, T confirmed) {}

  private static final class Round {
    final List<Held<Runnable>> plain = new ArrayList<>();
    final List<Held<Consumer<StoredRecord>>> withRecord = new ArrayList<>();
    List<StoredRecord> records = List.of();
    int stepsLeft;

    int size() {
      return plain.size() + withRecord.size();
    }
  }

  private final Ports ports;
  private final Records records;
  private final long term;
  private final long gapNanos;
  private final List<Round> inFlight = new ArrayList<>();
  private Round next = new Round();
  private long nextStartNanos;
  private int waiting;

  Confirmations(Ports ports, Records records, long term, long gapNanos) {
    this.ports = ports;
    this.records = records;
    this.term = term;
    this.gapNanos = gapNanos;
  }

  /** If the reign ends first, the call is told so instead. */
  void then(Call call, Runnable confirmed) {
    next.plain.add(new Held<>(call, confirmed));
    waiting++;
  }

  /** Likewise, with the call's record as it was replayed at some moment from now on. */
  void thenWithRecord(Call call, Consumer<StoredRecord> confirmed) {
    next.withRecord.add(new Held<>(call, confirmed));
    waiting++;
  }

  int waiting() {
    return waiting;
  }

  /** Begins a round if one is due. Returns when the next will be. */
  long flush(long nowNanos) {
    if (next.size() == 0 || inFlight.size() >= MAX_ROUNDS_IN_FLIGHT) {
      return Long.MAX_VALUE;
    }
    if (nowNanos < nextStartNanos) {
      return nextStartNanos;
    }
    begin(next);
    next = new Round();
    nextStartNanos = nowNanos + gapNanos;
    return Long.MAX_VALUE;
  }

  void end() {
    inFlight.add(next);
    for (Round round : inFlight) {
      round.plain.forEach(held -> held.call().fail(Failures.NOT_LEADER));
      round.withRecord.forEach(held -> held.call().fail(Failures.NOT_LEADER));
    }
  }

  private void begin(Round round) {
    inFlight.add(round);
    round.stepsLeft = round.withRecord.isEmpty() ? 1 : 2;
    ports.log().confirm(term, () -> stepDone(round));
    if (!round.withRecord.isEmpty()) {
      ports
          .workers()
          .run(
              () -> readAhead(round.withRecord),
              read -> {
                round.records = read;
                stepDone(round);
              });
    }
  }

  private List<StoredRecord> readAhead(List<Held<Consumer<StoredRecord>>> wanted) {
    List<StoredRecord> read = new ArrayList<>(wanted.size());
    for (long bytes = 0; read.size() < wanted.size() && bytes < MAX_READ_AHEAD_BYTES; ) {
      StoredRecord record = records.read(wanted.get(read.size()).call().entity());
      read.add(record);
      bytes += record.getSerializedSize();
    }
    return read;
  }

  private void stepDone(Round round) {
    if (--round.stepsLeft > 0) {
      return;
    }
    inFlight.remove(round);
    waiting -= round.size();
    for (int i = 0; i < round.withRecord.size(); i++) {
      Held<Consumer<StoredRecord>> held = round.withRecord.get(i);
      held.confirmed()
          .accept(
              i < round.records.size() ? round.records.get(i) : records.read(held.call().entity()));
    }
    round.plain.forEach(held -> held.confirmed().run());
  }
}
