package io.fencepost.node.fitness;

import io.fencepost.node.fitness.Finding.Handicap;
import io.fencepost.protocol.Figures;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Says whether one moment's figures are much worse than most peers'. Each figure is held against
 * the peers' worst of any kind, since the lead should go only where updates would wait less.
 *
 * @param leastMicros a shorter delay is not worth a hand-over
 */
record Slowness(long leastMicros, int timesWorse) {
  Slowness halved() {
    return new Slowness(leastMicros / 2, timesWorse / 2);
  }

  /**
   * A loop that is behind with a processor to itself is only busy, or not compiled yet. Its load
   * would do the same to the next node. The processor comes first, since it delays the others.
   */
  Finding of(Figures own, List<Figures> peers) {
    long usual = Tempo.median(peers, delayWith(Figures::getLongestTurnMicros));
    long usualLoaded = Tempo.median(peers, delayWith(Figures::getBehindMicros));
    if (exceeds(own.getStarvedMicros(), usualLoaded)) {
      return finding(
          Handicap.PROCESSOR, "its processor keeps work waiting", own.getStarvedMicros());
    } else if (exceeds(own.getDiskMicros(), usual)) {
      return finding(Handicap.DISK, "its disk syncs in", own.getDiskMicros());
    } else if (exceeds(own.getLinksMicros(), usual)) {
      return finding(Handicap.LINKS, "its links lose packets or take", own.getLinksMicros());
    }
    return Finding.NONE;
  }

  private boolean exceeds(long micros, long usualMicros) {
    return micros >= leastMicros && micros >= timesWorse * usualMicros;
  }

  private static ToLongFunction<Figures> delayWith(ToLongFunction<Figures> loops) {
    return it -> Math.max(loops.applyAsLong(it), Math.max(it.getDiskMicros(), it.getLinksMicros()));
  }

  private static Finding finding(Handicap handicap, String words, long micros) {
    return new Finding(handicap, words + " " + micros / 1_000 + " ms");
  }
}
