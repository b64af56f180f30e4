package io.fencepost.node.status;

import io.fencepost.node.routing.Router;
import io.fencepost.protocol.NodeReport;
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
    return reports()
        .thenApply(reports -> StatusSummary.of(router.charter(), reports))
        .thenCompose(
            status ->
                status.complete() || System.nanoTime() - giveUpAtNanos > 0
                    ? CompletableFuture.completedFuture(status)
                    : CompletableFuture.supplyAsync(this::gather, afterAPause)
                        .thenCompose(later -> later));
  }

  private CompletableFuture<List<NodeReport>> reports() {
    List<CompletableFuture<Optional<NodeReport>>> answers =
        router.charter().getMembersList().stream()
            .map(member -> router.reportOf(member.getName(), REPORT_TIMEOUT))
            .map(answer -> answer.handle((report, silent) -> Optional.ofNullable(report)))
            .toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .thenApply(done -> answers.stream().flatMap(answer -> answer.join().stream()).toList());
  }
}
