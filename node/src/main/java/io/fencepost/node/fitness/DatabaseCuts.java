package io.fencepost.node.fitness;

import io.fencepost.node.fitness.Finding.Handicap;
import io.fencepost.protocol.Figures;
import java.util.List;
import java.util.Map;

/**
 * Tells a database that this node cannot reach from one that is down for all: a peer has had an
 * answer since this node began to ask in vain. On a full network every node misses some database
 * that another has just heard from, so that peer must also miss nothing which this node reaches.
 */
record DatabaseCuts(long leastMillis) {
  /** A peer's figures may be this old, so that its answer seems later than it was. */
  private static final long NEWS_MILLIS = 500;

  /** A call passes through several threads, each of which may be held up. */
  private static final int HICCUPS_ALLOWED = 20;

  /**
   * @param hiccupMillis the longest that this node has lately stood still
   */
  Finding of(Figures own, long hiccupMillis, List<Figures> peers) {
    long delayMillis = hiccupMillis + own.getLinksMicros() / 1_000;
    return own.getMissedMsMap().entrySet().stream()
        .filter(missed -> missed.getValue() >= leastMillis + HICCUPS_ALLOWED * delayMillis)
        .filter(
            missed ->
                peers.stream().anyMatch(peer -> hadAnswer(peer, missed) && isNoWorse(peer, own)))
        .map(Map.Entry::getKey)
        .min(String::compareTo)
        .map(name -> new Finding(Handicap.DATABASE, "it cannot reach database " + name))
        .orElse(Finding.NONE);
  }

  private boolean isNoWorse(Figures peer, Figures own) {
    return peer.getMissedMsMap().entrySet().stream()
        .noneMatch(missed -> missed.getValue() >= leastMillis && hadAnswer(own, missed));
  }

  private static boolean hadAnswer(Figures peer, Map.Entry<String, Integer> missed) {
    int agoMillis = peer.getAnsweredMsOrDefault(missed.getKey(), Integer.MAX_VALUE);
    return agoMillis < missed.getValue() - NEWS_MILLIS;
  }
}
