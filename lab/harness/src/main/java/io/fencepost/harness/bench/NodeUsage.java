package io.fencepost.harness.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.fault.Folders;
import io.fencepost.protocol.tls.HttpTls;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What one node uses at a moment.
 *
 * @param process tells this start of the node from its others, since each counts from 0
 * @param stolenNanos from the node's machine since that started, or 0 if it is this machine
 */
public record NodeUsage(
    String process, long cpuNanos, long residentBytes, long diskBytes, long stolenNanos) {
  private static final int TIMEOUT_MILLIS = 1_000;

  /** A sample may be missed, but a run cannot begin without a node's first, slow answer. */
  private static final int FIRST_TIMEOUT_MILLIS = 30_000;

  /** Empty if a fault has taken the node or its data. */
  static Optional<NodeUsage> of(ClusterProcess node) {
    try {
      long diskBytes = Folders.bytes(node.data());
      long residentBytes = residentBytes(node.pid());
      return ProcessHandle.of(node.pid())
          .flatMap(process -> process.info().totalCpuDuration())
          .map(
              cpu ->
                  new NodeUsage("pid " + node.pid(), cpu.toNanos(), residentBytes, diskBytes, 0));
    } catch (IOException down) {
      return Optional.empty();
    }
  }

  /** A server with its children. They share their memory, so the largest stands for all. */
  static Optional<NodeUsage> ofFamily(ProcessHandle server, Path data) {
    long cpuNanos = 0;
    long residentBytes = 0;
    try {
      for (ProcessHandle process : Stream.concat(Stream.of(server), server.children()).toList()) {
        cpuNanos += process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
        residentBytes = Math.max(residentBytes, residentBytes(process.pid()));
      }
      return Optional.of(
          new NodeUsage("pid " + server.pid(), cpuNanos, residentBytes, Folders.bytes(data), 0));
    } catch (IOException endedMeanwhile) {
      return Optional.empty();
    }
  }

  /**
   * Reads the nodes' own metrics. A node's disk use is how far its disk's free space has fallen.
   */
  static Supplier<List<NodeUsage>> scraper(List<String> addresses) {
    Map<String, Long> firstFreeBytes = new ConcurrentHashMap<>();
    return () ->
        addresses.parallelStream()
            .flatMap(address -> scrape(address, firstFreeBytes).stream())
            .toList();
  }

  private static Optional<NodeUsage> scrape(String address, Map<String, Long> firstFreeBytes) {
    try {
      List<String> lines = metrics(address, TIMEOUT_MILLIS);
      long freeBytes = metric(lines, "fencepost_disk_free_bytes");
      return Optional.of(
          new NodeUsage(
              address + " since " + metric(lines, "process_start_time_seconds"),
              metric(lines, "process_cpu_time_ns_total"),
              metric(lines, "fencepost_resident_bytes"),
              firstFreeBytes.computeIfAbsent(address, unused -> freeBytes) - freeBytes,
              (long) (1e9 * fraction(lines, "fencepost_host_stolen_seconds_total"))));
    } catch (IOException down) {
      return Optional.empty();
    }
  }

  static long freeDiskBytes(String address) throws IOException {
    return metric(metrics(address, FIRST_TIMEOUT_MILLIS), "fencepost_disk_free_bytes");
  }

  static boolean answers(String address) {
    try {
      return !metrics(address, FIRST_TIMEOUT_MILLIS).isEmpty();
    } catch (IOException down) {
      return false;
    }
  }

  private static List<String> metrics(String address, int timeoutMillis) throws IOException {
    URLConnection connection = HttpTls.open(address, "/metrics");
    connection.setConnectTimeout(timeoutMillis);
    connection.setReadTimeout(timeoutMillis);
    try (InputStream body = connection.getInputStream()) {
      return new String(body.readAllBytes(), UTF_8).lines().toList();
    }
  }

  private static long metric(List<String> lines, String name) {
    return (long) fraction(lines, name);
  }

  private static double fraction(List<String> lines, String name) {
    return lines.stream()
        .filter(line -> line.startsWith(name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }

  private static long residentBytes(long pid) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
