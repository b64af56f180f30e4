package io.fencepost.harness.traffic;

import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.workload.Arrivals;
import io.fencepost.harness.workload.Share;
import io.fencepost.harness.workload.Workload;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Starts each arrival of a share of the clients when it is due, whatever became of the earlier
 * ones. It sleeps rather than spins: what it oversleeps counts in the wait, and is reported.
 */
final class Pacer implements Runnable {
  private record Source(StreamDriver driver, Arrivals arrivals) {}

  private final Share share;
  private final PriorityQueue<Source> sources =
      new PriorityQueue<>(Comparator.comparingDouble(source -> source.arrivals().dueSeconds()));

  Pacer(Workload workload, List<StreamDriver> drivers, Share share) {
    this.share = share;
    for (StreamDriver driver : drivers) {
      advance(new Source(driver, new Arrivals(workload, driver.index())));
    }
  }

  @Override
  public void run() {
    for (Source next = sources.poll(); next != null; next = sources.poll()) {
      if (!sleepUntil(next.driver().micros(next.arrivals().dueSeconds()))) {
        return;
      }
      next.driver().arrive(next.arrivals());
      advance(next);
    }
  }

  /** Returns false if the thread was interrupted. */
  static boolean sleepUntil(long micros) {
    while (!Thread.currentThread().isInterrupted()) {
      long remainingMicros = micros - HistoryClock.nowMicros();
      if (remainingMicros <= 0) {
        return true;
      }
      LockSupport.parkNanos(remainingMicros * 1000);
    }
    return false;
  }

  private void advance(Source source) {
    while (source.arrivals().advance()) {
      if (share.holds(source.arrivals().client())) {
        sources.add(source);
        return;
      }
    }
  }
}
