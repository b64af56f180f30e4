package io.fencepost.core.state;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.core.port.Storage;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.ShardImage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A shard's apply queues, one for each database, and so also its list of databases. The list
 * changes only as a reign begins.
 */
public final class ApplyQueues {
  private final Storage storage;
  private long version;
  private List<ApplyQueue> all = List.of();
  private Map<String, ApplyQueue> byName = Map.of();

  /** Replaced whole, because workers read it. */
  private volatile Map<Integer, ApplyQueue> byId = Map.of();

  ApplyQueues(Storage storage, ShardImage image) {
    this.storage = storage;
    version = image.getDatabasesVersion();
    index(image.getQueuesList().stream().map(queue -> new ApplyQueue(storage, queue)).toList());
  }

  /** Of the list of databases. */
  public long version() {
    return version;
  }

  public List<ApplyQueue> all() {
    return all;
  }

  public @Nullable ApplyQueue named(String database) {
    return byName.get(database);
  }

  /** Null unless updates may name that database. */
  public @Nullable ApplyQueue open(String database) {
    ApplyQueue queue = byName.get(database);
    return queue == null || queue.database().getClosed() ? null : queue;
  }

  public ApplyQueue withId(int database) {
    ApplyQueue queue = byId.get(database);
    if (queue == null) {
      throw new IllegalStateException("No database has the id " + database);
    }
    return queue;
  }

  /** Any thread may ask. */
  boolean isListed(int database) {
    return byId.containsKey(database);
  }

  /** A queue stays with its id, so a shard may skip any number of versions. */
  void relist(long newVersion, List<Database> databases, long tokenCeiling) {
    List<ApplyQueue> before = all;
    List<ApplyQueue> after = new ArrayList<>();
    for (Database database : databases) {
      ApplyQueue queue = byId.get(database.getId());
      if (queue == null) {
        QueueImage.Builder empty = QueueImage.newBuilder().setAddedAtToken(tokenCeiling);
        queue = new ApplyQueue(storage, empty.setDatabase(database).build());
      }
      queue.describeAs(database, tokenCeiling);
      after.add(queue);
    }
    version = newVersion;
    index(after);
    before.stream().filter(queue -> !after.contains(queue)).forEach(ApplyQueue::discard);
  }

  private void index(List<ApplyQueue> queues) {
    Map<Integer, ApplyQueue> ids = new HashMap<>();
    Map<String, ApplyQueue> names = new HashMap<>();
    for (ApplyQueue queue : queues) {
      Database database = queue.database();
      checkState(
          ids.put(database.getId(), queue) == null && names.put(database.getName(), queue) == null,
          "The database %s is listed twice",
          database.getName());
    }
    all = List.copyOf(queues);
    byName = names;
    byId = ids;
  }
}
