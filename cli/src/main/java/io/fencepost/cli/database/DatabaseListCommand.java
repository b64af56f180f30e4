package io.fencepost.cli.database;

import io.fencepost.cli.calls.DatabaseList;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.calls.StatusSource;
import io.fencepost.cli.cluster.StatusText;
import io.fencepost.cli.text.TextTable;
import io.fencepost.node.status.ClusterStatus;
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
    ClusterStatus status = new StatusSource(endpoints).fetch();
    System.out.print(StatusText.databases(status));
    TextTable addresses = new TextTable("DATABASE", "ADDRESS", "UPDATES");
    try (NodeLinks links = new NodeLinks()) {
      links
          .newestCharter(endpoints.addresses())
          .getDatabasesList()
          .forEach(it -> addresses.add(it.getName(), it.getAddress(), DatabaseList.standingOf(it)));
    }
    System.out.print("\n" + addresses);
    for (ClusterStatus.Database database : status.databases()) {
      if (database.wentBack()) {
        System.out.printf(
            "%n%1$s lacks updates that it once confirmed. Begin with `fencepost database rewind %1$s`, and then run `fencepost database resync %1$s`.%n",
            database.name());
      }
    }
    return ExitCode.OK;
  }
}
