package io.fencepost.harness.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/** Watches, once a second, what the nodes use. It follows them across restarts. */
final class UsageWatch implements AutoCloseable {
  private final Supplier<List<NodeUsage>> source;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Map<String, Long> cpuNanosByProcess = new HashMap<>();
  private long peakResidentBytes;
  private long peakDiskBytes;

  UsageWatch(Supplier<List<NodeUsage>> source) {
    this.source = source;
    var unused = timer.scheduleWithFixedDelay(this::sample, 0, 1, SECONDS);
  }

  /** The processor time used so far, by all nodes together. */
  synchronized long cpuNanos() {
    sample();
    return cpuNanosByProcess.values().stream().mapToLong(Long::longValue).sum();
  }

  /** The most of any one node. */
  synchronized long peakResidentBytes() {
    return peakResidentBytes;
  }

  synchronized long peakDiskBytes() {
    return peakDiskBytes;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private synchronized void sample() {
    for (NodeUsage node : source.get()) {
      cpuNanosByProcess.put(node.process(), node.cpuNanos());
      peakResidentBytes = Math.max(peakResidentBytes, node.residentBytes());
      peakDiskBytes = Math.max(peakDiskBytes, node.diskBytes());
    }
  }
}
