package io.fencepost.core.courier;

import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.TimeIndex;
import io.fencepost.protocol.Progress;
import java.util.function.BooleanSupplier;

/**
 * Logs whether the database needs the order of commits, so that all replicas keep a {@link
 * TimeIndex} just while it does. One record is under way at a time.
 */
final class IndexKeeper {
  private final ApplyQueue queue;
  private final ProgressLog log;
  private final BooleanSupplier isNeeded;
  private boolean logging;

  IndexKeeper(ApplyQueue queue, ProgressLog log, BooleanSupplier isNeeded) {
    this.queue = queue;
    this.log = log;
    this.isNeeded = isNeeded;
  }

  boolean isReady() {
    return !logging && queue.backlog().byTime().isWhole();
  }

  void advance() {
    TimeIndex index = queue.backlog().byTime();
    boolean needed = isNeeded.getAsBoolean();
    if (!logging && (needed ? !index.isWhole() : index.isKept())) {
      logging = true;
      log.add(
          Progress.newBuilder().setDatabase(queue.database().getId()).setOrdered(needed).build(),
          () -> {
            logging = false;
            advance();
          });
    }
  }
}
