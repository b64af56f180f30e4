package io.fencepost.harness.sim;

import io.fencepost.core.port.Storage;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.ShardImage;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Looks into the replicas: they are equal at equal places in the log, and hide no lag. */
final class ReplicaCheck {
  /** An image takes a while to make. A difference in it lasts, so it is found a little later. */
  private static final int IMAGE_EVERY_ENTRIES = 32;

  private final Group group;
  private final Map<Integer, Long> tablesAfterEntry = new HashMap<>();
  private final Map<Integer, ShardImage> images = new HashMap<>();

  ReplicaCheck(Group group) {
    this.group = group;
  }

  static long backlogCount(QueueImage queue) {
    return queue.getBacklogFromMsMap().values().stream().mapToLong(Long::longValue).sum();
  }

  /** The node has just replayed an entry. */
  void check(Node node) {
    long tables = node.storage().fingerprint();
    Rule.SAME_STATE.require(
        tablesAfterEntry.computeIfAbsent(node.replayed(), first -> tables) == tables,
        "%s's tables differ after entry %d",
        node,
        node.replayed());
    if (node.replayed() % IMAGE_EVERY_ENTRIES == 0) {
      checkImage(node);
    }
  }

  void checkImage(Node node) {
    ShardImage image = node.shard().image().get();
    ShardImage first = images.putIfAbsent(node.replayed(), image);
    if (first == null) {
      checkQueues(node, image);
    } else {
      Rule.SAME_STATE.require(
          first.equals(image), "%s's image differs after entry %d", node, node.replayed());
    }
  }

  /** Even a deposed leader must not report less lag than there is in what it has replayed. */
  Optional<LeaderReport> checkedReport(Node node) {
    Optional<LeaderReport> report = node.isUp() ? node.shard().report() : Optional.empty();
    report.ifPresent(
        leading -> {
          leading.getQueuesList().forEach(queue -> checkLag(node, queue));
          Rule.BOUNDS.require(
              leading.getWaiters() <= group.settings.maxWaiters()
                  && leading.getLockedEntities() <= group.settings.maxLocks(),
              "%s has too many locks or waiters",
              node);
        });
    return report;
  }

  private void checkQueues(Node node, ShardImage image) {
    long backlogs = 0;
    for (QueueImage queue : image.getQueuesList()) {
      String database = queue.getDatabase().getName();
      long owed = group.database(database).expected.lagWithin(node).entries();
      Rule.DURABLE.require(
          queue.getLineCount() + backlogCount(queue) >= owed,
          "the queue of %s was trimmed past an update that the database never applied",
          database);
      backlogs += backlogCount(queue);
    }
    // Keys with the top bit set are of updates that were given up.
    long parked =
        node.storage().rows(Storage.Table.PARKED).keySet().stream()
            .filter(key -> key[0] >= 0)
            .count();
    Rule.PARKING.require(
        parked == image.getQueuesList().stream().mapToLong(QueueImage::getParked).sum(),
        "%d parked chains are miscounted",
        parked);
    int rows = node.storage().rows(Storage.Table.BACKLOG).size();
    Rule.LAG.require(rows == backlogs, "%d backlog rows are counted as %d", rows, backlogs);
  }

  private void checkLag(Node node, QueueReport queue) {
    Deliveries.Lag lag = group.database(queue.getDatabase()).expected.lagWithin(node);
    Rule.LAG.require(
        queue.getPending() >= lag.entries() && queue.getPendingBytes() >= lag.valueBytes(),
        "%s reports %d pending for %s, which lacks %d",
        node,
        queue.getPending(),
        queue.getDatabase(),
        lag.entries());
    if (lag.entries() > 0) {
      long ageMillis = group.log.get(node.replayed() - 1).getTimeMs() - lag.oldestLogMillis();
      Rule.LAG.require(
          queue.getOldestMs() >= ageMillis,
          "%s reports %d ms of lag for %s, which is %d ms behind",
          node,
          queue.getOldestMs(),
          queue.getDatabase(),
          ageMillis);
    }
  }
}
