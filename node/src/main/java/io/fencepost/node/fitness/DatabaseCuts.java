package io.fencepost.node.fitness;

import io.fencepost.node.fitness.Finding.Handicap;
import io.fencepost.protocol.Figures;
import java.util.List;
import java.util.Map;

/**
 * Tells a database that this node cannot reach from one that is down or slow for all. Most peers
 * must bear witness: each has had an answer to a call that it sent after this node began to ask in
 * vain, and has lately never waited nearly as long. On a full network every node misses some
 * database that another has just heard from, so a witness must also miss nothing which this node
 * reaches.
 */
record DatabaseCuts(long leastMillis) {
  /** A peer's figures may be this old, so that its answer seems later than it was. */
  private static final long NEWS_MILLIS = 500;

  /** After an outage, one node's calls may hang for some times as long as another's. */
  private static final long TIMES_LONGER = 4;

  /** A call passes through several threads, each of which may be held up. */
  private static final int HICCUPS_ALLOWED = 20;

  /**
   * @param delayMillis by how much this node itself has lately held up its work
   */
  Finding of(Figures own, long delayMillis, List<Figures> peers) {
    return own.getMissedMsMap().entrySet().stream()
        .filter(missed -> missed.getValue() >= leastMillis + HICCUPS_ALLOWED * delayMillis)
        .filter(missed -> mostBearWitness(peers, missed, own))
        .map(Map.Entry::getKey)
        .min(String::compareTo)
        .map(DatabaseCuts::cutFrom)
        .orElse(Finding.NONE);
  }

  /** Whether that is a cut, and its database has not answered since. */
  static boolean lasts(Finding finding, Figures own) {
    return own.getMissedMsMap().keySet().stream().anyMatch(it -> cutFrom(it).equals(finding));
  }

  private static Finding cutFrom(String database) {
    return new Finding(Handicap.DATABASE, "it cannot reach database " + database);
  }

  private boolean mostBearWitness(
      List<Figures> peers, Map.Entry<String, Integer> missed, Figures own) {
    List<Figures> able =
        peers.stream().filter(it -> !it.getUnaskedList().contains(missed.getKey())).toList();
    long witnesses =
        able.stream()
            .filter(it -> hadAnswer(it, missed) && isNoWorse(it, own))
            .map(it -> it.getWaitedMsOrDefault(missed.getKey(), 0))
            .filter(waitedMillis -> TIMES_LONGER * waitedMillis <= missed.getValue())
            .count();
    return 2 * witnesses > able.size();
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
