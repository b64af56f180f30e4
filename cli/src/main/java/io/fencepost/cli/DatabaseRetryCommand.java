package io.fencepost.cli;

import io.fencepost.protocol.QueueControl;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "retry",
    description = "Offers a database its parked updates again.",
    footerHeading = "%nExample:%n",
    footer = "  fencepost database retry pharmacy")
final class DatabaseRetryCommand implements Callable<Integer> {
  @Mixin private Endpoints endpoints;

  @Parameters(paramLabel = "NAME")
  private String name;

  @Override
  public Integer call() throws InterruptedException {
    QueueControls.send(endpoints, name, shard -> QueueControl.newBuilder().setRetryParked(true));
    System.err.println("The parked updates of " + name + " are offered again.");
    return ExitCode.OK;
  }
}
