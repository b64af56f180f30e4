package io.fencepost.cli;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "list",
    description = "Shows each database's state and lag.",
    footerHeading = "%nExample:%n",
    footer = "  fencepost database list")
final class DatabaseListCommand implements Callable<Integer> {
  @Mixin private Endpoints endpoints;

  @Override
  public Integer call() throws InterruptedException {
    System.out.print(StatusText.databases(new StatusSource(endpoints).fetch()));
    return ExitCode.OK;
  }
}
