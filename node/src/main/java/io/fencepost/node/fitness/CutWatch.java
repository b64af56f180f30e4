package io.fencepost.node.fitness;

import com.google.common.primitives.Ints;
import io.fencepost.protocol.Figures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The part of a {@link Checkup} that needs no gauges of the engine: it judges only databases. */
final class CutWatch {
  /** A database that is merely slow with this node's batches answers one of them sooner. */
  static final Duration TOLERANCE = Duration.ofSeconds(10);

  private final Judge judge = new Judge(TOLERANCE);
  private final Tempo tempo = new Tempo();
  private long lookedNanos;

  CutWatch(long nowNanos) {
    lookedNanos = nowNanos;
  }

  /** One thread calls it, often. It is empty unless a look was due. */
  Optional<Finding> look(Figures own, List<Figures> peers, long nowNanos) {
    long lateNanos = nowNanos - lookedNanos - Judge.SPAN.toNanos();
    if (lateNanos < 0) {
      return Optional.empty();
    }
    lookedNanos = nowNanos;
    tempo.add(
        Figures.newBuilder().setLongestTurnMicros(Ints.saturatedCast(lateNanos / 1_000)).build());
    return Optional.of(judge.look(own, tempo, peers, nowNanos));
  }
}
