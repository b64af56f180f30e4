package io.fencepost.node.engine;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A new leader serves only once it has replayed its log, while nobody waits for a follower. So the
 * node's followers that are behind leave it the processors and the stores' memory meanwhile
 * (journal/start-at-the-peak.md). Any thread may call it.
 */
final class LeadersFirst {
  private final Set<Feed> replaying = ConcurrentHashMap.newKeySet();

  /** Whether that replica leads, and has committed entries to replay before it can serve. */
  void note(Feed replica, boolean replaysToServe) {
    if (replaysToServe) {
      replaying.add(replica);
    } else {
      replaying.remove(replica);
    }
  }

  boolean letsFollowersCatchUp() {
    return replaying.isEmpty();
  }
}
