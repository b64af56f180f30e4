package io.fencepost.node.log;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntConsumer;

/**
 * Tells the owners of groups whose members count on a replica that is not open here. It is slow to:
 * a split's child is heard of just before this node founds its own replica, and an empty one would
 * have to copy everything.
 */
public final class Wanted {
  private static final Duration DELAY = Duration.ofSeconds(2);

  /** A wish that is not repeated for that long has ended. */
  private static final Duration LAPSE = Duration.ofSeconds(5);

  private record Wish(long firstNanos, long lastNanos) {}

  private final Map<Integer, Wish> wishes = new HashMap<>();
  private final Executor executor;
  private final List<IntConsumer> listeners = new CopyOnWriteArrayList<>();
  private final Set<Integer> queued = ConcurrentHashMap.newKeySet();

  public Wanted(Executor executor) {
    this.executor = executor;
  }

  public void tell(IntConsumer listener) {
    listeners.add(listener);
  }

  /** It does not block. */
  public synchronized void again(int group) {
    long nowNanos = System.nanoTime();
    wishes.values().removeIf(wish -> nowNanos - wish.lastNanos() > LAPSE.toNanos());
    long firstNanos = wishes.getOrDefault(group, new Wish(nowNanos, nowNanos)).firstNanos();
    if (nowNanos - firstNanos < DELAY.toNanos()) {
      wishes.put(group, new Wish(firstNanos, nowNanos));
    } else {
      wishes.remove(group);
      announce(group);
    }
  }

  public void announce(int group) {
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
