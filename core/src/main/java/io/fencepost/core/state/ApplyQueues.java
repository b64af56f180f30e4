package io.fencepost.core.state;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A shard's apply queues, one for each database, and so also its list of databases. */
public final class ApplyQueues {
  private final List<ApplyQueue> all = new ArrayList<>();
  private final Map<Integer, ApplyQueue> byId = new HashMap<>();
  private final Map<String, ApplyQueue> byName = new HashMap<>();

  public List<ApplyQueue> all() {
    return Collections.unmodifiableList(all);
  }

  public @Nullable ApplyQueue named(String database) {
    return byName.get(database);
  }

  public ApplyQueue withId(int database) {
    ApplyQueue queue = byId.get(database);
    if (queue == null) {
      throw new IllegalStateException("No database has the id " + database);
    }
    return queue;
  }

  void add(ApplyQueue queue) {
    checkState(
        byId.put(queue.database().getId(), queue) == null
            && byName.put(queue.database().getName(), queue) == null,
        "The database %s is listed twice",
        queue.database().getName());
    all.add(queue);
  }
}
