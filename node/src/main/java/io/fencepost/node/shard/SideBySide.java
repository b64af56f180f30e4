package io.fencepost.node.shard;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Opens a starting node's shards a few at a time, since each waits for many syncs and reads. */
final class SideBySide {
  private static final int THREADS = 8;

  interface Opening {
    void open(int shard) throws IOException;
  }

  private SideBySide() {}

  /** After a failure it begins no more, waits for those under way, and throws that failure. */
  static void open(List<Integer> shards, Opening opening) throws IOException {
    AtomicReference<@Nullable Throwable> first = new AtomicReference<>();
    ExecutorService threads = Executors.newFixedThreadPool(THREADS, Surroundings.daemons("opener"));
    for (int shard : shards) {
      threads.execute(
          () -> {
            try {
              if (first.get() == null) {
                opening.open(shard);
              }
            } catch (IOException | RuntimeException | Error thrown) {
              first.compareAndSet(null, thrown);
            }
          });
    }
    threads.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(threads);
    Throwable failure = first.get();
    if (failure != null) {
      Throwables.throwIfUnchecked(failure);
      throw (IOException) failure;
    }
  }
}
