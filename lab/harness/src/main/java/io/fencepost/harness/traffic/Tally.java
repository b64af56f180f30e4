package io.fencepost.harness.traffic;

import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.workload.Draws.Conduct;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Running totals, for showing progress. Reports and verdicts come from the history instead. */
public final class Tally {
  private final AtomicLong outstanding = new AtomicLong();
  private final AtomicLong heldBytes = new AtomicLong();
  private final LongAdder completed = new LongAdder();
  private final LongAdder failed = new LongAdder();
  private final Recorder waitsMicros = new Recorder(2);

  public long outstanding() {
    return outstanding.get();
  }

  public long completed() {
    return completed.sum();
  }

  public long failed() {
    return failed.sum();
  }

  /** The waits of the operations completed since the last call. */
  public Histogram takeWaitsMicros() {
    return waitsMicros.getIntervalHistogram();
  }

  /** Adds to what the outstanding operations of all streams may take, and returns the sum. */
  long hold(long bytes) {
    return heldBytes.addAndGet(bytes);
  }

  void began() {
    outstanding.incrementAndGet();
  }

  void ended(Operation operation) {
    if (operation.conduct() == Conduct.NORMAL) {
      if (operation.outcome() == Outcome.SUCCEEDED) {
        completed.increment();
        waitsMicros.recordValue(Math.max(0, operation.endedMicros() - operation.dueMicros()));
      } else {
        failed.increment();
      }
    }
    outstanding.decrementAndGet();
  }
}
