package io.fencepost.core.state;

import static java.util.Objects.requireNonNullElse;

import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.StoredQueueEntry;
import io.fencepost.protocol.TokenSpan;
import java.util.LongSummaryStatistics;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Marks the queued updates that a later leader may have made void, in a log that is replayed to its
 * very end. A leader shelves only what is committed, so those are the ones in memory.
 *
 * <p>A token is used only once its reservation is committed. So a row's token from a reservation
 * that those updates use was given in this log's own past, which has the row's earlier updates too.
 * A token from beyond may be that of a leader who never saw them.
 */
public final class VoidableTail {
  private final NavigableSet<Long> ceilings = new TreeSet<>();

  /** Call it before each entry is replayed. */
  public void reached(long tokenCeiling) {
    ceilings.add(tokenCeiling);
  }

  public ShardImage markedIn(ShardImage image) {
    reached(image.getTokenCeiling());
    ShardImage.Builder marked = image.toBuilder();
    for (QueueImage.Builder queue : marked.getQueuesBuilderList()) {
      LongSummaryStatistics tokens =
          queue.getLineList().stream().mapToLong(StoredQueueEntry::getToken).summaryStatistics();
      if (tokens.getCount() > 0) {
        queue
            .getEarlierOffersBuilder()
            .addVoidableTailsBuilder()
            .setFrom(tokens.getMin())
            .setThrough(requireNonNullElse(ceilings.ceiling(tokens.getMax()), tokens.getMax()));
      }
    }
    return marked.build();
  }

  static boolean leavesOpen(TokenSpan tail, long updateToken, long rowToken) {
    return tail.getFrom() <= updateToken
        && updateToken <= tail.getThrough()
        && tail.getThrough() < rowToken;
  }
}
