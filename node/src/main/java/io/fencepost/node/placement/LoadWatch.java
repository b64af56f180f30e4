package io.fencepost.node.placement;

import io.fencepost.node.routing.Router;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.NodeReport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Asks the nodes for their {@link Loads}, and acts only on an imbalance that lasts. */
final class LoadWatch {
  private static final int LOOKS_FOR_A_SURVEY = 10;
  private static final int SURVEYS_TO_ACT = 3;
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Router router;
  private final AtomicInteger looks = new AtomicInteger();
  private final AtomicInteger unevenSurveys = new AtomicInteger();

  LoadWatch(Router router) {
    this.router = router;
  }

  void look(Consumer<UnaryOperator<Charter>> change) {
    if (looks.incrementAndGet() % LOOKS_FOR_A_SURVEY != 0) {
      return;
    }
    Charter seen = router.charter();
    List<CompletableFuture<NodeReport>> reports =
        Layouts.activeNodes(seen).stream()
            .filter(router::reaches)
            .map(node -> router.reportOf(node, PATIENCE))
            .toList();
    CompletableFuture.allOf(reports.toArray(CompletableFuture[]::new))
        .thenRun(
            () -> {
              Loads loads = Loads.of(seen, reports.stream().map(CompletableFuture::join).toList());
              if (!loads.isUneven()) {
                unevenSurveys.set(0);
              } else if (unevenSurveys.incrementAndGet() >= SURVEYS_TO_ACT) {
                loads
                    .relief()
                    .ifPresent(next -> change.accept(now -> now.equals(seen) ? next : now));
              }
            });
  }
}
