package io.fencepost.harness.sim;

import io.fencepost.core.port.Storage;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.ShardImage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Looks into the replicas: they are equal at equal places in the log, and hide no lag. */
final class ReplicaCheck {
  /** An image takes a while to make. A difference in it lasts, so it is found a little later. */
  private static final int IMAGE_EVERY_ENTRIES = 32;

  private final Cluster cluster;
  private final List<Long> tablesAfterEntry = new ArrayList<>();
  private final Map<Integer, ShardImage> images = new HashMap<>();

  ReplicaCheck(Cluster cluster) {
    this.cluster = cluster;
  }

  static long backlogCount(QueueImage queue) {
    return queue.getBacklogFromMsMap().values().stream().mapToLong(Long::longValue).sum();
  }

  /** The node has just replayed an entry. */
  void check(Node node) {
    long tables = node.storage().fingerprint();
    if (node.replayed() > tablesAfterEntry.size()) {
      tablesAfterEntry.add(tables);
    }
    Rule.SAME_STATE.require(
        tablesAfterEntry.get(node.replayed() - 1) == tables,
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
              leading.getWaiters() <= cluster.settings.maxWaiters()
                  && leading.getLockedEntities() <= cluster.settings.maxLocks(),
              "%s has too many locks or waiters",
              node);
        });
    return report;
  }

  private void checkQueues(Node node, ShardImage image) {
    long backlogs = 0;
    for (QueueImage queue : image.getQueuesList()) {
      String database = queue.getDatabase().getName();
      long owed = cluster.database(database).expected.lagWithin(node.replayed()).entries();
      Rule.DURABLE.require(
          queue.getLineCount() + backlogCount(queue) >= owed,
          "the queue of %s was trimmed past an update that the database never applied",
          database);
      backlogs += backlogCount(queue);
    }
    int rows = node.storage().rows(Storage.Table.BACKLOG).size();
    Rule.LAG.require(rows == backlogs, "%d backlog rows are counted as %d", rows, backlogs);
  }

  private void checkLag(Node node, QueueReport queue) {
    Deliveries.Lag lag = cluster.database(queue.getDatabase()).expected.lagWithin(node.replayed());
    Rule.LAG.require(
        queue.getPending() >= lag.entries() && queue.getPendingBytes() >= lag.valueBytes(),
        "%s reports %d pending for %s, which lacks %d",
        node,
        queue.getPending(),
        queue.getDatabase(),
        lag.entries());
    if (lag.entries() > 0) {
      long ageMillis = cluster.log.get(node.replayed() - 1).getTimeMs() - lag.oldestLogMillis();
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
