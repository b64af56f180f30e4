package io.fencepost.harness.crew;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;

/**
 * The processor time that the traffic took to send. One saturated thread can be the limit while the
 * machine is mostly idle, so the busiest is told apart.
 */
public record Effort(long cpuNanos, long busiestThreadNanos, StolenTime stolen) {
  public static final Effort NONE = new Effort(0, 0, StolenTime.NONE);

  /** Sleeps until then, and tells what this process used meanwhile. */
  public static Effort until(long micros) throws InterruptedException {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long[] ids = threads.getAllThreadIds();
    long[] beforeNanos = Arrays.stream(ids).map(threads::getThreadCpuTime).toArray();
    long processBeforeNanos = processNanos();
    StolenTime stolen = StolenTime.until(micros);
    long busiestNanos = 0;
    for (int i = 0; i < ids.length; i++) {
      busiestNanos = Math.max(busiestNanos, threads.getThreadCpuTime(ids[i]) - beforeNanos[i]);
    }
    return new Effort(processNanos() - processBeforeNanos, busiestNanos, stolen);
  }

  Effort plus(Effort other) {
    return new Effort(
        cpuNanos + other.cpuNanos,
        Math.max(busiestThreadNanos, other.busiestThreadNanos),
        stolen.worst(other.stolen));
  }

  private static long processNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
