package io.fencepost.harness.traffic;

import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Call;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Draws.Conduct;
import io.fencepost.harness.workload.Share;
import io.fencepost.harness.workload.TrafficStream;
import io.fencepost.harness.workload.TrafficStream.Op;
import io.fencepost.harness.workload.Workload;
import io.fencepost.harness.workload.WriteIds;
import java.util.concurrent.Semaphore;

/**
 * Writes each entity of a share of the clients once, as fast as the cluster takes them. A few of
 * those clients do it all, so that many requests travel together.
 */
final class Preload {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int WINDOW_BYTES = 64 << 20;
  private static final int MOST_WINDOW = 256 * CORES;
  private static final int MOST_ATTEMPTS = 3;

  private final Workload workload;
  private final Share share;
  private final Callers.Starter starter;
  private final Tally tally;
  private final int[] clients;
  private final int windowSize;
  private final Semaphore window;
  private volatile boolean gaveUp;

  Preload(Workload workload, Share share, Callers.Starter starter, Tally tally) {
    this.workload = workload;
    this.share = share;
    this.starter = starter;
    this.tally = tally;
    this.clients = share.below(workload.clients()).limit(CORES).toArray();
    TrafficStream shape = new Draws(workload).shapeOf(WriteIds.of(WriteIds.PRELOAD, 0));
    double writeBytes = 1 + shape.touches().max() * shape.bytes().max();
    this.windowSize = (int) Math.min(MOST_WINDOW, WINDOW_BYTES / writeBytes);
    this.window = new Semaphore(windowSize);
  }

  void run() throws InterruptedException {
    int started = 0;
    for (int entity = 0; entity < workload.entities() && !gaveUp; entity++) {
      if (share.holds(entity % workload.clients())) {
        window.acquire();
        write(entity, clients[started++ % clients.length], 0);
      }
    }
    window.acquire(windowSize);
    if (gaveUp) {
      throw new IllegalStateException(
          tally.failed() + " writes of the preload failed; the nodes' logs may say why");
    }
  }

  /** Each attempt is an operation of its own, which the checker judges like any other. */
  private void write(int entity, int client, int attempt) {
    long id = WriteIds.of(WriteIds.PRELOAD, (long) attempt * workload.entities() + entity);
    tally.began();
    starter.start(
        new Call(id, Op.UPDATE, Conduct.NORMAL, entity, client, HistoryClock.nowMicros()),
        operation -> ended(operation, attempt));
  }

  private void ended(Operation operation, int attempt) {
    tally.ended(operation);
    if (operation.outcome() == Outcome.SUCCEEDED) {
      window.release();
    } else if (attempt + 1 < MOST_ATTEMPTS && !gaveUp) {
      write(operation.entity(), operation.client(), attempt + 1);
    } else {
      gaveUp = true;
      window.release();
    }
  }
}
