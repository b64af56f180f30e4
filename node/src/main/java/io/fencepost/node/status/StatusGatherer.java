package io.fencepost.node.status;

import io.fencepost.node.routing.Router;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.PlacementView;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Asks every node for its report, for one request. */
public final class StatusGatherer {
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);

  /** A shard without a leader leaves out its share of the lag, so an election is waited for. */
  private static final Duration PATIENCE = Duration.ofMillis(1500);

  private static final long PAUSE_MILLIS = 150;

  private final Router router;
  private final Executor afterAPause;
  private final long giveUpAtNanos = System.nanoTime() + PATIENCE.toNanos();

  public StatusGatherer(Router router, Executor loop) {
    this.router = router;
    this.afterAPause = CompletableFuture.delayedExecutor(PAUSE_MILLIS, TimeUnit.MILLISECONDS, loop);
  }

  public CompletableFuture<ClusterStatus> gather() {
    Charter charter = router.charter();
    return placement(charter)
        .thenCombineAsync(
            reports(router, charter),
            (placement, reports) -> summarize(charter, placement, reports),
            Reporting.THREAD)
        .thenCompose(
            status ->
                status.complete() || System.nanoTime() - giveUpAtNanos > 0
                    ? CompletableFuture.completedFuture(status)
                    : CompletableFuture.supplyAsync(this::gather, afterAPause)
                        .thenCompose(later -> later));
  }

  /** A node that has joined since the others were asked would seem silent, so it is left out. */
  private ClusterStatus summarize(
      Charter asked, PlacementView placement, List<NodeReport> reports) {
    PlacementView.Builder view = placement.toBuilder();
    view.getCharterBuilder()
        .clearMembers()
        .addAllMembers(
            placement.getCharter().getMembersList().stream()
                .filter(asked.getMembersList()::contains)
                .toList());
    ClusterStatus status = StatusSummary.of(view.build(), reports);
    status
        .warnings()
        .addAll(
            FitnessAdvice.ofUnanswered(status.unanswered(), router.shards().health().condition()));
    return status;
  }

  private CompletableFuture<PlacementView> placement(Charter charter) {
    return router
        .placementView(REPORT_TIMEOUT)
        .exceptionally(noLeader -> PlacementSummary.viewOf(charter));
  }

  /** Whether each of the charter's shards has a leader that serves just the range listed there. */
  public static CompletableFuture<Boolean> isServedAsListed(Router router, Charter charter) {
    return reports(router, charter)
        .thenApplyAsync(
            answers -> new ShardReports(charter, answers).serve(charter.getShardsList()),
            Reporting.THREAD);
  }

  static CompletableFuture<List<NodeReport>> reports(Router router, Charter charter) {
    List<CompletableFuture<Optional<NodeReport>>> answers =
        charter.getMembersList().stream()
            .map(member -> router.reportOf(member.getName(), REPORT_TIMEOUT))
            .map(answer -> answer.handle((report, silent) -> Optional.ofNullable(report)))
            .toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .thenApply(done -> answers.stream().flatMap(answer -> answer.join().stream()).toList());
  }
}
