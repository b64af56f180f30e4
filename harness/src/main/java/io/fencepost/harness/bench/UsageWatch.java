package io.fencepost.harness.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.fault.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** Watches from outside, once a second, what the nodes use. It follows them across restarts. */
final class UsageWatch implements AutoCloseable {
  /** The processor time used so far, by all nodes together and by this process. */
  record Cpu(Duration nodes, Duration generator) {
    Cpu since(Cpu earlier) {
      return new Cpu(nodes.minus(earlier.nodes), generator.minus(earlier.generator));
    }
  }

  private final LocalCluster cluster;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Map<Long, Duration> cpuByPid = new HashMap<>();
  private volatile long peakResidentBytes;
  private volatile long peakDiskBytes;

  UsageWatch(LocalCluster cluster) {
    this.cluster = cluster;
    var unused = timer.scheduleWithFixedDelay(this::sample, 0, 1, SECONDS);
  }

  synchronized Cpu cpu() {
    for (ClusterProcess node : cluster.nodes()) {
      ProcessHandle.of(node.pid())
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(used -> cpuByPid.put(node.pid(), used));
    }
    return new Cpu(
        cpuByPid.values().stream().reduce(Duration.ZERO, Duration::plus),
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO));
  }

  /** The most of any one node. */
  long peakResidentBytes() {
    return peakResidentBytes;
  }

  long peakDiskBytes() {
    return peakDiskBytes;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void sample() {
    cpu();
    for (ClusterProcess node : cluster.nodes()) {
      try {
        peakDiskBytes = Math.max(peakDiskBytes, Folders.bytes(node.data()));
        peakResidentBytes = Math.max(peakResidentBytes, residentBytes(node.pid()));
      } catch (IOException down) {
        // A fault has taken this node or its data, so it has no new peak.
      }
    }
  }

  private static long residentBytes(long pid) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
