package io.fencepost.cli.cluster;

import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.StatusSource;
import io.fencepost.node.status.ClusterStatus;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description =
        "Shows the nodes, the shards' leaders, each database's lag, and the busiest entities.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost status --watch",
      "  fencepost status --json | jq '.databases[] | {name, pending}'"
    })
public final class StatusCommand implements Callable<Integer> {
  private static final long WATCH_MILLIS = 1000;
  private static final String CLEAR_SCREEN = "\033[H\033[J";

  @Mixin private Endpoints endpoints;

  @Option(names = "--watch", description = "Shows it anew every second, until interrupted.")
  private boolean watch;

  @Option(names = "--json", description = "Prints /v1/status, on one line.")
  private boolean json;

  @Override
  public Integer call() throws InterruptedException {
    StatusSource source = new StatusSource(endpoints);
    if (!watch) {
      System.out.print(render(source.fetch()));
      return ExitCode.OK;
    }
    String between = json ? "" : System.console() == null ? "\n" : CLEAR_SCREEN;
    // The error is a closed pipe, as after `| head`.
    while (!System.out.checkError()) {
      Optional<ClusterStatus> status = source.tryFetch();
      System.out.print(between + status.map(this::render).orElse(""));
      if (status.isEmpty()) {
        System.err.println(source.silence());
      }
      Thread.sleep(WATCH_MILLIS);
    }
    return ExitCode.OK;
  }

  private String render(ClusterStatus status) {
    return json ? status.toJson() : StatusText.of(status);
  }
}
