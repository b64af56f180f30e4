package io.fencepost.harness.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.crew.StolenTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/** Watches, once a second, what the nodes use. It follows them across restarts. */
final class UsageWatch implements AutoCloseable {
  private final Supplier<List<NodeUsage>> source;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Map<String, Long> cpuNanosByProcess = new HashMap<>();
  private final Map<String, TreeMap<Long, Long>> stolenNanosByProcess = new HashMap<>();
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

  /** From the nodes' machines, each window having the mean of the second around it. */
  synchronized Map<String, StolenTime> stolenByProcess(long fromMicros, long untilMicros) {
    Map<String, StolenTime> stolen = new TreeMap<>();
    for (var process : stolenNanosByProcess.entrySet()) {
      TreeMap<Long, Long> samples = process.getValue();
      List<Double> cores = new ArrayList<>();
      for (long at = fromMicros; at < untilMicros; at += StolenTime.WINDOW_MICROS) {
        var before = samples.floorEntry(at);
        var after = samples.higherEntry(at);
        cores.add(
            before == null || after == null
                ? 0
                : (after.getValue() - before.getValue())
                    / 1e3
                    / (after.getKey() - before.getKey()));
      }
      stolen.put(process.getKey(), StolenTime.of(cores));
    }
    return stolen;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private synchronized void sample() {
    for (NodeUsage node : source.get()) {
      cpuNanosByProcess.put(node.process(), node.cpuNanos());
      stolenNanosByProcess
          .computeIfAbsent(node.process(), unused -> new TreeMap<>())
          .put(HistoryClock.nowMicros(), node.stolenNanos());
      peakResidentBytes = Math.max(peakResidentBytes, node.residentBytes());
      peakDiskBytes = Math.max(peakDiskBytes, node.diskBytes());
    }
  }
}
