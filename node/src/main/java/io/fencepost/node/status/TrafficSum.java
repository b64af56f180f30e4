package io.fencepost.node.status;

import io.fencepost.node.traffic.Sampler;
import io.fencepost.node.traffic.Waits;
import io.fencepost.protocol.FrequentEntity;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.TrafficReport;
import io.fencepost.protocol.WaitCounts;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The nodes' samples of their requests, seen as one. */
record TrafficSum(List<TrafficReport> reports) {
  private static final int FREQUENT = 10;

  static TrafficSum of(List<NodeReport> nodes) {
    return new TrafficSum(nodes.stream().map(NodeReport::getTraffic).toList());
  }

  ClusterStatus.Traffic status() {
    return new ClusterStatus.Traffic(
        updatesPerSecond(),
        perSecond(sum(TrafficReport::getReads)),
        perSecond(sum(TrafficReport::getTurnedAway)),
        perSecond(sum(TrafficReport::getRepeats)),
        perSecond(sum(TrafficReport::getLockTimeouts)),
        percentiles(TrafficReport::getLockWaits),
        percentiles(TrafficReport::getSaveWaits),
        frequent());
  }

  double updatesPerSecond() {
    return perSecond(sum(TrafficReport::getSavedUpdates));
  }

  /** An entity whose shard has just changed its leader is in two nodes' reports. */
  private List<ClusterStatus.FrequentEntity> frequent() {
    Map<String, ClusterStatus.FrequentEntity> sums = new HashMap<>();
    for (TrafficReport report : reports) {
      for (FrequentEntity it : report.getFrequentList()) {
        sums.merge(
            it.getEntity(),
            new ClusterStatus.FrequentEntity(
                it.getEntity(), perSecond(it.getSavedUpdates()), perSecond(it.getRefusedTurns())),
            ClusterStatus.FrequentEntity::plus);
      }
    }
    return sums.values().stream()
        .sorted(
            Comparator.comparing((ClusterStatus.FrequentEntity it) -> it.updatesPerSecond() > 0)
                .thenComparing(it -> -it.updatesPerSecond() - it.refusedTurnsPerSecond()))
        .limit(FREQUENT)
        .toList();
  }

  private ClusterStatus.@Nullable Wait percentiles(Function<TrafficReport, WaitCounts> kind) {
    Waits all = new Waits();
    reports.stream().map(kind).forEach(all::addAll);
    return all.isEmpty()
        ? null
        : new ClusterStatus.Wait(
            millis(all.percentileMicros(50)), millis(all.percentileMicros(99)));
  }

  private static double millis(double micros) {
    return Math.round(micros / 10) / 100.0;
  }

  private static double perSecond(long count) {
    return (double) count / Sampler.WINDOW_SECONDS;
  }

  private long sum(ToLongFunction<TrafficReport> figure) {
    return reports.stream().mapToLong(figure).sum();
  }
}
