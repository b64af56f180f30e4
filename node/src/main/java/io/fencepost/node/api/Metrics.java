package io.fencepost.node.api;

import com.google.common.base.Ascii;
import io.fencepost.node.status.RecordCapacity;
import io.fencepost.node.traffic.Buckets;
import io.fencepost.node.traffic.LogSyncs;
import io.fencepost.node.traffic.Sampler;
import io.fencepost.protocol.CertificateReport;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Fitness;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.ReceiptsReport;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.Request;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * This node's figures for Prometheus. Each scrape fills a new registry from the node's report, so
 * requests pay nothing for metrics, and a shard's series end when this node stops leading it.
 */
final class Metrics {
  private final Exchanges exchanges;
  private final Admission admission;
  private final Host host;

  Metrics(Exchanges exchanges, Admission admission, Host host) {
    this.host = host;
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
      node.with("build", report.getBuild()).gauge("build", 1);
      node.gauge("streams", exchanges.streamCount());
      node.counter("stream.requests", exchanges.requestCount());
      node.gauge("stream.buffered.bytes", exchanges.heldBytes());
      node.gauge("unanswered.bytes", admission.usedBytes());
      node.gauge("reserve.bytes", admission.borrowedBytes());
      node.gauge("kept.bytes", host.router().map(it -> it.shards().keptBytes()).orElse(0L));
      node.counter("turned.away.requests", host.sampler().turnedAway());
      node.counter("repeated.requests", host.sampler().repeats());
      residentBytes().ifPresent(bytes -> node.gauge("resident.bytes", bytes));
      stolenSeconds().ifPresent(seconds -> node.counter("host.stolen.seconds", seconds));
      node.gauge("disk.free.bytes", report.getDiskFreeBytes());
      node.gauge("disk.reserve.bytes", report.getDiskReserveBytes());
      node.gauge("disk.short", report.getShortOfDisk() ? 1 : 0);
      RecordCapacity records = RecordCapacity.of(report);
      node.gauge("records.bytes", records.liveBytes());
      node.gauge("records.capacity.bytes", records.capacityBytes());
      if (report.hasBackupAgeMs()) {
        node.gauge("backup.age.seconds", report.getBackupAgeMs() / 1000.0);
      }
      node.gauge("certificate.left.seconds", secondsLeft(report));
      node.gauge("unfit", report.getFitnessValue() > Fitness.DEMOTED_VALUE ? 1 : 0);
      node.gauge("sick", report.getSickness().isEmpty() ? 0 : 1);
      for (Database database : host.identity().getCharter().getDatabasesList()) {
        boolean missing =
            report.getMissingFencesList().contains(database.getName())
                || report.getForeignFencesList().contains(database.getName());
        node.with("database", database.getName()).gauge("fence.missing", missing ? 1 : 0);
      }
      for (ReplicaReport replica : report.getReplicasList()) {
        addReplica(node.with("shard", Integer.toString(replica.getShard())), replica);
      }
      return registry.scrape() + histograms();
    } finally {
      registry.close();
    }
  }

  private static double secondsLeft(NodeReport node) {
    CertificateReport report = node.getCertificates();
    return Math.min(
        node.hasCertificates() ? (double) report.getOwnSeconds() : Double.POSITIVE_INFINITY,
        report.hasCallerSeconds() ? (double) report.getCallerSeconds() : Double.POSITIVE_INFINITY);
  }

  /** Written by hand, since a Micrometer histogram cannot be filled from counts. */
  private String histograms() {
    StringBuilder text = new StringBuilder("# TYPE fencepost_wait_seconds histogram\n");
    for (Request.OperationCase operation : Sampler.OPERATIONS) {
      String label = "operation=\"%s\"".formatted(Ascii.toLowerCase(operation.name()));
      addHistogram(text, "fencepost_wait_seconds", label, host.sampler().waitsOf(operation));
    }
    text.append("# TYPE fencepost_sync_seconds histogram\n");
    addHistogram(text, "fencepost_sync_seconds", "file=\"log\"", LogSyncs.TIMES);
    return text.toString();
  }

  private static void addHistogram(StringBuilder text, String name, String label, Buckets buckets) {
    List<Long> bounds = Buckets.boundsMicros();
    List<Long> counts = buckets.counts();
    long soFar = 0;
    for (int i = 0; i < counts.size(); i++) {
      soFar += counts.get(i);
      String bound = i == counts.size() - 1 ? "+Inf" : seconds(bounds.get(i));
      text.append("%s_bucket{%s,le=\"%s\"} %s\n".formatted(name, label, bound, soFar));
    }
    text.append("%s_count{%s} %s\n".formatted(name, label, soFar));
    text.append("%s_sum{%s} %s\n".formatted(name, label, seconds(buckets.sumMicros())));
  }

  private static String seconds(long micros) {
    return BigDecimal.valueOf(micros, 6).stripTrailingZeros().toPlainString();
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

  /** The processor time that this virtual machine's host gave to others, which lengthens waits. */
  private static Optional<Double> stolenSeconds() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
      return lines.findFirst().map(all -> Long.parseLong(all.split(" +", -1)[8]) / 100.0);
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
    ReceiptsReport receipts = leader.getReceipts();
    shard.with("kind", "keyed").gauge("receipts.bytes", receipts.getKeyedBytes());
    shard.with("kind", "unkeyed").gauge("receipts.bytes", receipts.getUnkeyedBytes());
    shard.gauge("receipts.budget.bytes", receipts.getBudgetBytes());
    shard.counter("grants", leader.getGrants());
    shard.counter("previews", leader.getPreviews());
    shard.counter("lapsed.previews", leader.getLapsedPreviews());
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
    database.gauge("queue.losses", queue.getHasLosses() ? 1 : 0);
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
