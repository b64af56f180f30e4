package io.fencepost.cli;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "list",
    description = "Shows each database's state, lag and address.",
    footerHeading = "%nExample:%n",
    footer = "  fencepost database list")
final class DatabaseListCommand implements Callable<Integer> {
  @Mixin private Endpoints endpoints;

  @Override
  public Integer call() throws InterruptedException {
    System.out.print(StatusText.databases(new StatusSource(endpoints).fetch()));
    TextTable addresses = new TextTable("DATABASE", "ADDRESS", "UPDATES");
    try (NodeLinks links = new NodeLinks()) {
      links
          .newestCharter(endpoints.addresses())
          .getDatabasesList()
          .forEach(it -> addresses.add(it.getName(), it.getAddress(), DatabaseList.standingOf(it)));
    }
    System.out.print("\n" + addresses);
    return ExitCode.OK;
  }
}
