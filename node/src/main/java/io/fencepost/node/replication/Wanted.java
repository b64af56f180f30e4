package io.fencepost.node.replication;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntConsumer;

/** Tells the owners of groups whose members count on a replica that is not open here. */
final class Wanted {
  private final Executor executor;
  private final List<IntConsumer> listeners = new CopyOnWriteArrayList<>();
  private final Set<Integer> queued = ConcurrentHashMap.newKeySet();

  Wanted(Executor executor) {
    this.executor = executor;
  }

  void tell(IntConsumer listener) {
    listeners.add(listener);
  }

  /** It does not block. */
  void announce(int group) {
    try {
      if (queued.add(group)) {
        executor.execute(
            () -> {
              queued.remove(group);
              listeners.forEach(listener -> listener.accept(group));
            });
      }
    } catch (RejectedExecutionException closing) {
      queued.remove(group);
    }
  }
}
