package io.fencepost.cli.cluster;

import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.PlacementCalls;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.node.status.PlacementSummary;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.PlacementView;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the commands that change nodes and shards have in common. */
final class Rearrangement {
  private static final long POLL_MILLIS = 500;

  @Mixin private Endpoints endpoints;

  @Option(
      names = "--wait",
      description = "Shows the steps, and returns once the cluster is balanced.")
  private boolean untilBalanced;

  @Option(
      names = "--timeout-minutes",
      paramLabel = "N",
      defaultValue = "120",
      description = "When --wait gives up. The steps go on. Default: ${DEFAULT-VALUE}.")
  private long timeoutMinutes;

  @Option(names = "--json", description = "Prints the `placement` of /v1/status, on one line.")
  private boolean json;

  PlacementView describe() throws InterruptedException {
    try (PlacementCalls calls = new PlacementCalls(endpoints)) {
      return calls.describe();
    }
  }

  /** One wish, and what to tell the operator once it is recorded. */
  record Wish(PlacementChange.Builder change, String recorded) {}

  void request(Wish wish) throws InterruptedException {
    request(List.of(wish));
  }

  void request(List<Wish> wishes) throws InterruptedException {
    try (PlacementCalls calls = new PlacementCalls(endpoints)) {
      PlacementView view = PlacementView.getDefaultInstance();
      for (Wish wish : wishes) {
        view = calls.change(wish.change.build());
        System.err.println(wish.recorded);
      }
      if (untilBalanced) {
        view = awaitBalance(calls, view);
      } else if (!view.getBalanced()) {
        System.err.println("The cluster goes on by itself. See `fencepost status --watch`.");
      }
      ClusterStatus.Placement placement = PlacementSummary.of(view);
      System.out.print(json ? ClusterStatus.toJson(placement) : StatusText.placement(placement));
    }
  }

  private PlacementView awaitBalance(PlacementCalls calls, PlacementView first)
      throws InterruptedException {
    long startedNanos = System.nanoTime();
    List<String> shown = List.of();
    Optional<PlacementView> view = Optional.of(first);
    while (view.filter(PlacementView::getBalanced).isEmpty()) {
      long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startedNanos);
      List<String> lines = view.map(Rearrangement::steps).orElse(List.of(calls.silence()));
      for (String line : lines) {
        if (!shown.contains(line)) {
          System.err.printf("%4d s  %s%n", seconds, line);
        }
      }
      shown = lines;
      if (seconds >= TimeUnit.MINUTES.toSeconds(timeoutMinutes)) {
        throw new IllegalStateException(
            "The cluster is not balanced yet, and goes on by itself. See `fencepost status`.");
      }
      Thread.sleep(POLL_MILLIS);
      view = calls.tryDescribe();
    }
    return view.orElseThrow();
  }

  private static List<String> steps(PlacementView view) {
    return PlacementSummary.of(view).steps().stream().map(StatusText::step).toList();
  }
}
