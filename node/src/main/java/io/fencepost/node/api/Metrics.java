package io.fencepost.node.api;

import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.ReplicaReport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * This node's figures for Prometheus. Each scrape fills a new registry from the node's report, so
 * requests pay nothing for metrics, and a shard's series end when this node stops leading it.
 */
final class Metrics {
  private final Exchanges exchanges;
  private final Admission admission;

  Metrics(Exchanges exchanges, Admission admission) {
    this.exchanges = exchanges;
    this.admission = admission;
  }

  String scrape(NodeReport report) {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try {
      new JvmMemoryMetrics().bindTo(registry);
      new JvmThreadMetrics().bindTo(registry);
      new ProcessorMetrics().bindTo(registry);
      new UptimeMetrics().bindTo(registry);
      Series node = new Series(registry, Tags.empty());
      node.gauge("streams", exchanges.streamCount());
      node.counter("stream.requests", exchanges.requestCount());
      node.gauge("stream.buffered.bytes", exchanges.heldBytes());
      node.gauge("unanswered.bytes", admission.usedBytes());
      residentBytes().ifPresent(bytes -> node.gauge("resident.bytes", bytes));
      node.gauge("disk.free.bytes", report.getDiskFreeBytes());
      node.gauge("disk.reserve.bytes", report.getDiskReserveBytes());
      node.gauge("disk.short", report.getShortOfDisk() ? 1 : 0);
      for (ReplicaReport replica : report.getReplicasList()) {
        addReplica(node.with("shard", Integer.toString(replica.getShard())), replica);
      }
      return registry.scrape();
    } finally {
      registry.close();
    }
  }

  /** Most of a node's memory is outside the heap. Only Linux tells how much. */
  private static Optional<Long> residentBytes() {
    try {
      return Files.readAllLines(Path.of("/proc/self/status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .map(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .findFirst();
    } catch (IOException otherSystem) {
      return Optional.empty();
    }
  }

  private static void addReplica(Series shard, ReplicaReport replica) {
    shard.gauge("replica.leading", replica.hasLeading() ? 1 : 0);
    shard.gauge("replica.waiting", replica.getRole() == ReplicaReport.Role.WAITING ? 1 : 0);
    shard.gauge("replica.term", replica.getTerm());
    shard.gauge("replica.committed.index", replica.getCommittedIndex());
    shard.gauge("replica.replayed.index", replica.getReplayedIndex());
    if (!replica.hasLeading()) {
      return;
    }
    LeaderReport leader = replica.getLeading();
    shard.gauge("locked.entities", leader.getLockedEntities());
    shard.gauge("waiters", leader.getWaiters());
    shard.counter("grants", leader.getGrants());
    shard.counter("saved.updates", leader.getSavedUpdates());
    shard.counter("fenced.commits", leader.getFencedCommits());
    shard.counter("expired.leases", leader.getExpiredLeases());
    leader
        .getQueuesList()
        .forEach(queue -> addQueue(shard.with("database", queue.getDatabase()), queue));
  }

  private static void addQueue(Series database, QueueReport queue) {
    database.gauge("queue.down", queue.getState() == QueueReport.State.DOWN ? 1 : 0);
    database.gauge("queue.paused", queue.getState() == QueueReport.State.PAUSED ? 1 : 0);
    database.gauge("queue.pending", queue.getPending());
    database.gauge("queue.pending.bytes", queue.getPendingBytes());
    database.gauge("queue.budget.bytes", queue.getBudgetBytes());
    database.gauge("queue.oldest.seconds", queue.getOldestMs() / 1000.0);
    database.gauge("queue.parked", queue.getParked());
    database.gauge("queue.restore.alarm", queue.hasAlarm() ? 1 : 0);
  }

  private record Series(PrometheusMeterRegistry registry, Tags tags) {
    Series with(String tag, String value) {
      return new Series(registry, tags.and(tag, value));
    }

    void gauge(String name, double value) {
      Gauge.builder("fencepost." + name, () -> value).tags(tags).register(registry);
    }

    void counter(String name, double count) {
      registry.counter("fencepost." + name, tags).increment(count);
    }
  }
}
