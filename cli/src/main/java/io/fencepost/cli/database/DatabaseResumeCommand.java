package io.fencepost.cli.database;

import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.QueueControls;
import io.fencepost.protocol.QueueControl;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "resume",
    description = "Lets deliveries to a paused database go on.",
    footerHeading = "%nExample:%n",
    footer = "  fencepost database resume pharmacy")
final class DatabaseResumeCommand implements Callable<Integer> {
  @Mixin private Endpoints endpoints;

  @Parameters(paramLabel = "NAME")
  private String name;

  @Override
  public Integer call() throws InterruptedException {
    QueueControls.send(endpoints, name, shard -> QueueControl.newBuilder().setPaused(false));
    System.err.println(name + " is no longer paused.");
    return ExitCode.OK;
  }
}
