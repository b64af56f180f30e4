package io.fencepost.core.state;

import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Standing;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What one replica knows, at one place in its log, of how long confirmed updates are still needed.
 * Both maps go by the id of each database.
 *
 * @param timeMillis the log's, which shows whether the replica still replays
 * @param trimmed as in {@link Trims#count}
 */
public record ReplicaView(
    HashRange range,
    long timeMillis,
    Map<Integer, Standing> standings,
    Map<Integer, Long> trimmed) {
  /**
   * @param isDown only a leader knows of a database that takes marks, and yet no updates
   */
  public static ReplicaView of(ShardState state, Predicate<ApplyQueue> isDown) {
    Map<Integer, Standing> standings = new TreeMap<>();
    Map<Integer, Long> trimmed = new TreeMap<>();
    for (ApplyQueue queue : state.queues().all()) {
      int id = queue.database().getId();
      standings.put(id, standingOf(queue, state.lineage(), isDown.test(queue)));
      trimmed.put(id, queue.trims().count());
    }
    return new ReplicaView(state.range(), state.timeMillis(), standings, trimmed);
  }

  /** A leader marks each database every second, and logs it when one takes no mark. */
  private static Standing standingOf(ApplyQueue queue, Lineage lineage, boolean isDown) {
    int id = queue.database().getId();
    if (queue.rewinds().isUnderWay()) {
      return Standing.STANDING_REWINDING;
    } else if (queue.witnesses().alarm().isPresent()) {
      return Standing.STANDING_WENT_BACK;
    } else if (isDown
        || queue.isPaused()
        || lineage.isSilent(id)
        || lineage.lossShownBy().isPresent()) {
      return Standing.STANDING_AWAY;
    }
    return lineage.wasEverMarked(id)
        ? Standing.STANDING_TAKES_WRITES
        : Standing.STANDING_UNSPECIFIED;
  }
}
