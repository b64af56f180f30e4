package io.fencepost.node.fitness;

import com.google.common.collect.EvictingQueue;
import io.fencepost.protocol.Figures;
import java.util.Collection;
import java.util.Queue;
import java.util.function.ToLongFunction;

/** What time-outs must allow for, by one node's recent figures. */
final class Tempo {
  /** About ten seconds. */
  private static final int LOOKS = 25;

  private static final int LOOKS_FOR_A_ROUND = 3;

  private final Queue<Figures> recent = EvictingQueue.create(LOOKS);
  private final Queue<Figures> last = EvictingQueue.create(LOOKS_FOR_A_ROUND);
  private long roundMicros;
  private long hiccupMicros;

  /** What at least half of them reach: of two, the higher. It is 0 for none. */
  static <T> long median(Collection<T> all, ToLongFunction<T> figure) {
    return all.stream().mapToLong(figure).sorted().skip(all.size() / 2).findFirst().orElse(0);
  }

  void add(Figures figures) {
    recent.add(figures);
    last.add(figures);
    roundMicros =
        median(
            last,
            it -> (long) it.getDiskMicros() + it.getLinksMicros() + it.getLongestTurnMicros() / 2);
    hiccupMicros = recent.stream().mapToLong(Figures::getLongestTurnMicros).max().orElse(0);
  }

  /** Those figures with its usual times, so that one hiccup there hides no slowness elsewhere. */
  Figures smoothed(Figures latest) {
    Figures.Builder usual = latest.toBuilder();
    if (latest.hasMeanTurnMicros()) {
      usual.setMeanTurnMicros((int) median(last, Figures::getMeanTurnMicros));
    }
    return usual
        .setDiskMicros((int) median(last, Figures::getDiskMicros))
        .setLinksMicros((int) median(last, Figures::getLinksMicros))
        .setLongestTurnMicros((int) median(last, Figures::getLongestTurnMicros))
        .build();
  }

  /** How long it usually takes to be sent something, sync it and answer. */
  long roundMicros() {
    return roundMicros;
  }

  /** The longest that it has lately stood still. */
  long hiccupMicros() {
    return hiccupMicros;
  }
}
