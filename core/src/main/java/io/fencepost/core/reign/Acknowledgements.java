package io.fencepost.core.reign;

import io.fencepost.core.port.OtherShards;
import io.fencepost.core.request.Call;
import io.fencepost.protocol.Response;
import java.util.ArrayDeque;

/**
 * Keeps back whatever may show an update for an ordered database, until every node's commit clock
 * has passed its time: the news that it is saved, a read or a grant. Whatever that caller commits
 * next then has a later time, in any shard. As a rule the commit itself has taken that long.
 */
final class Acknowledgements {
  private record Kept(long untilMicros, Call call, Response.Builder response) {}

  private final OtherShards shards;
  private final ArrayDeque<Kept> kept = new ArrayDeque<>();
  private long untilMicros;

  Acknowledgements(OtherShards shards) {
    this.shards = shards;
  }

  /** An entry of that time has been replayed, or 0 if its order cannot matter. */
  void keepUntil(long micros) {
    untilMicros = Math.max(untilMicros, micros);
  }

  void send(Call call, Response.Builder response) {
    if (untilMicros > 0 && shards.commitClock().earliest() >= untilMicros) {
      sendThrough(untilMicros);
      untilMicros = 0;
    }
    if (untilMicros == 0) {
      call.answer(response);
    } else {
      kept.add(new Kept(untilMicros, call, response));
    }
  }

  /** Sends what is due. Returns when more will be. */
  long flush(long nowNanos) {
    if (kept.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long earliest = shards.commitClock().earliest();
    sendThrough(earliest);
    // A peer's next reading may end the wait sooner.
    return kept.isEmpty()
        ? Long.MAX_VALUE
        : nowNanos + 1_000 * Math.min(1_000, kept.getFirst().untilMicros - earliest);
  }

  /** The writes among them are saved, and nobody else would say so. */
  void end() {
    sendThrough(Long.MAX_VALUE);
  }

  private void sendThrough(long micros) {
    while (!kept.isEmpty() && kept.getFirst().untilMicros <= micros) {
      Kept due = kept.removeFirst();
      due.call.answer(due.response);
    }
  }
}
