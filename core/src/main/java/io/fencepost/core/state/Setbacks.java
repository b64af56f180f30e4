package io.fencepost.core.state;

import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueImage;
import java.util.TreeMap;

/**
 * Since when a queue's updates have been failing, so that a new leader need not count anew. A note
 * outlasts its update's delivery, which does no harm, since no other update has that token.
 */
public final class Setbacks {
  private static final int MOST = 4_096;

  private final TreeMap<Long, Long> sinceMillis;

  Setbacks(QueueImage image) {
    sinceMillis = new TreeMap<>(image.getFailingSinceMsMap());
  }

  /** By the queue's time. It is {@code nowMillis} unless the update has failed before. */
  public long sinceMillis(long token, long nowMillis) {
    return Math.min(nowMillis, sinceMillis.getOrDefault(token, nowMillis));
  }

  /** An update that was parked gets all its time again when it is retried. */
  void replay(Progress progress, boolean isQueueEmpty) {
    sinceMillis.putAll(progress.getFailingSinceMsMap());
    progress.getParkedList().forEach(chain -> sinceMillis.remove(chain.getToken()));
    while (sinceMillis.size() > (isQueueEmpty ? 0 : MOST)) {
      sinceMillis.pollFirstEntry();
    }
  }

  void addTo(QueueImage.Builder image) {
    image.putAllFailingSinceMs(sinceMillis);
  }
}
