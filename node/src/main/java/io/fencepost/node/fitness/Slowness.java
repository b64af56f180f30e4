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
  /** Shares on crowded machines differ this much by chance. */
  private static final double TIMES_THE_SHARE = 3;

  private static final double FULL_SHARE = 0.9;
  private static final long HARMLESS_MICROS = 5_000;
  private static final long STARVED_MICROS = 20_000;

  /**
   * Whether the peers' machines would give a busy loop much more time. On equally crowded ones,
   * whoever leads is starved, and the others look well only because they have less to do.
   */
  static boolean peersHaveMoreProcessor(Figures own, List<Figures> peers) {
    double share = own.getProcessorShare();
    double enough = Math.min(FULL_SHARE, TIMES_THE_SHARE * share);
    return share > 0
        && share < Gauges.FAIR_SHARE
        && peers.stream().filter(it -> it.getProcessorShare() >= enough).count() > peers.size() / 2;
  }

  /**
   * One that does not, as while its code is being compiled, is not unfit. It only takes no more.
   * Where all are starved, a hand-over stalls callers for long, and is worth that only if the peers
   * are much further behind.
   */
  static boolean copes(Figures own, List<Figures> peers) {
    long usualMicros = Tempo.median(peers, Figures::getBehindMicros);
    return own.getStarvedMicros() < STARVED_MICROS
        ? own.getBehindMicros() <= HARMLESS_MICROS + usualMicros
        : 2L * own.getBehindMicros() <= usualMicros;
  }

  /** Whether most of them have had work left over for a whole look, and so could take no more. */
  static boolean areFull(List<Figures> peers) {
    long fullMicros = Judge.SPAN.toMillis() * 1_000;
    return peers.stream().filter(it -> it.getBehindMicros() >= fullMicros).count()
        > peers.size() / 2;
  }

  Slowness halved() {
    return new Slowness(leastMicros / 2, timesWorse / 2);
  }

  /**
   * A loop that is behind with a processor to itself is only busy, or not compiled yet. Its load
   * would do the same to the next node. Its disk or links are not blamed if its pauses explain half
   * of their delay.
   */
  Finding of(Figures own, List<Figures> peers) {
    long usual = Tempo.median(peers, delayWith(Slowness::pauseMicros));
    long usualLoaded = Tempo.median(peers, delayWith(Figures::getBehindMicros));
    long explainedMicros = 2 * pauseMicros(own);
    if (exceeds(own.getStarvedMicros(), usualLoaded)) {
      return finding(
          Handicap.PROCESSOR, "its processor keeps work waiting", own.getStarvedMicros());
    } else if (own.getDiskMicros() > explainedMicros && exceeds(own.getDiskMicros(), usual)) {
      return finding(Handicap.DISK, "its disk syncs in", own.getDiskMicros());
    } else if (own.getLinksMicros() > explainedMicros && exceeds(own.getLinksMicros(), usual)) {
      return finding(Handicap.LINKS, "its links lose packets or take", own.getLinksMicros());
    }
    return Finding.NONE;
  }

  /** What turns and pauses can have added to a mean. One long turn among short ones adds little. */
  private static long pauseMicros(Figures figures) {
    long mostMicros = figures.getLongestTurnMicros() / 2;
    return figures.hasMeanTurnMicros()
        ? Math.min(mostMicros, figures.getMeanTurnMicros())
        : mostMicros;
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
