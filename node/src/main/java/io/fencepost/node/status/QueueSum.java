package io.fencepost.node.status;

import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.HoldingUpdate;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueReport;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One database's apply queues in all shards, seen as one. */
record QueueSum(List<QueueReport> queues) {
  private static final int PARKED_CHAINS = 20;

  /** The first that any shard reports is the database's. */
  private static final List<QueueReport.State> WORST_FIRST =
      List.of(QueueReport.State.PAUSED, QueueReport.State.DOWN, QueueReport.State.CATCHING_UP);

  ClusterStatus.Database status(String name, boolean everyShardAnswered, KeptSum kept) {
    boolean complete = everyShardAnswered && queues.stream().noneMatch(QueueReport::getCounting);
    long pending = sum(QueueReport::getPending);
    long peak = Math.max(pending, sum(QueueReport::getPeakPending));
    double drainRate = queues.stream().mapToDouble(QueueReport::getDrainRate).sum();
    double arrivalRate = queues.stream().mapToDouble(QueueReport::getArrivalRate).sum();
    return new ClusterStatus.Database(
        name,
        state(complete),
        complete,
        pending,
        sum(QueueReport::getPendingBytes),
        queues.stream().mapToLong(QueueReport::getOldestMs).max().orElse(0),
        sum(QueueReport::getParked),
        parkedChains(),
        holdingUpdates(),
        restoreAlarms(),
        queues.stream().anyMatch(QueueReport::getHasLosses),
        Math.round(drainRate * 10) / 10.0,
        Math.round(arrivalRate * 10) / 10.0,
        complete ? secondsToGo(pending, drainRate - arrivalRate) : null,
        peak == 0 ? 1 : 1 - (double) pending / peak,
        sum(QueueReport::getBudgetBytes),
        queues.stream().mapToDouble(QueueSum::budgetUsed).max().orElse(0),
        sum(QueueReport::getCatchUpCap),
        kept.windowMillis(),
        kept.bytes(),
        anyText(QueueReport::getLastError),
        anyText(QueueReport::getOrderedBecause));
  }

  /** The one that has held others longest comes first. */
  private List<ClusterStatus.HoldingUpdate> holdingUpdates() {
    return queues.stream()
        .flatMap(queue -> queue.getHoldingUpdatesList().stream())
        .sorted(Comparator.comparingLong(HoldingUpdate::getForMs).reversed())
        .limit(PARKED_CHAINS)
        .map(
            it ->
                new ClusterStatus.HoldingUpdate(
                    it.getEntity(),
                    it.getToken(),
                    it.getDatabaseToken(),
                    it.getForMs(),
                    it.getMessage(),
                    it.getHoldsList()))
        .toList();
  }

  private @Nullable String anyText(Function<QueueReport, String> field) {
    return queues.stream().map(field).filter(text -> !text.isEmpty()).findFirst().orElse(null);
  }

  private String state(boolean complete) {
    return WORST_FIRST.stream()
        .filter(state -> queues.stream().anyMatch(queue -> queue.getState() == state))
        .findFirst()
        .map(StatusSummary::word)
        .orElse(complete ? "up" : "unknown");
  }

  /** One of each reason, since alarms are raised from these. Rejections and failures come last. */
  private List<ClusterStatus.ParkedChain> parkedChains() {
    List<ParkedChain> all =
        queues.stream()
            .flatMap(queue -> queue.getParkedChainsList().stream())
            .sorted(Comparator.comparing(ApplyQueue::mayBeGivenUp))
            .toList();
    Map<ParkedChain.Reason, ParkedChain> oneOfEach = new LinkedHashMap<>();
    all.forEach(chain -> oneOfEach.putIfAbsent(chain.getReason(), chain));
    return Stream.concat(oneOfEach.values().stream(), all.stream())
        .distinct()
        .limit(PARKED_CHAINS)
        .map(
            chain ->
                new ClusterStatus.ParkedChain(
                    chain.getEntity(),
                    chain.getToken(),
                    chain.getReason().name(),
                    chain.getDatabaseToken()))
        .toList();
  }

  /** Both sides of a split inherit the same alarm. */
  private List<ClusterStatus.RestoreAlarm> restoreAlarms() {
    return queues.stream()
        .filter(QueueReport::hasAlarm)
        .map(QueueReport::getAlarm)
        .distinct()
        .map(
            alarm ->
                new ClusterStatus.RestoreAlarm(
                    alarm.getLost().getEntity(),
                    alarm.getLost().getToken(),
                    alarm.getLost().getSlot(),
                    alarm.getDatabaseToken(),
                    alarm.getNoticedMs()))
        .toList();
  }

  private static @Nullable Long secondsToGo(long pending, double shrinkRate) {
    if (pending == 0) {
      return 0L;
    }
    return shrinkRate >= 1 ? Long.valueOf((long) Math.ceil(pending / shrinkRate)) : null;
  }

  private static double budgetUsed(QueueReport queue) {
    return queue.getBudgetBytes() == 0
        ? 0
        : (double) queue.getPendingBytes() / queue.getBudgetBytes();
  }

  private long sum(ToLongFunction<QueueReport> figure) {
    return queues.stream().mapToLong(figure).sum();
  }
}
