package io.fencepost.cli;

import io.fencepost.node.status.ClusterStatus;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "parked",
    description = "Lists entities whose updates are held back from a database, and why.",
    footerHeading = "%nExample:%n",
    footer = "  fencepost database parked pharmacy")
final class DatabaseParkedCommand implements Callable<Integer> {
  @Mixin private Endpoints endpoints;

  @Parameters(paramLabel = "NAME")
  private String name;

  @Override
  public Integer call() throws InterruptedException {
    List<ClusterStatus.Database> databases = new StatusSource(endpoints).fetch().databases();
    ClusterStatus.Database database =
        databases.get(
            QueueControls.indexOf(
                name, databases.stream().map(ClusterStatus.Database::name).toList()));
    TextTable table = new TextTable("ENTITY", "REASON", "TOKEN>", "DATABASE'S TOKEN>", "MESSAGE");
    for (ClusterStatus.ParkedChain chain : database.parkedChains()) {
      table.add(
          chain.entity(),
          chain.reason(),
          Long.toString(chain.token()),
          Long.toString(chain.databaseToken()),
          chain.message());
    }
    System.out.print(table);
    System.err.printf(
        "%d of %d parked entities shown.%n", database.parkedChains().size(), database.parked());
    if (database.parked() > 0) {
      System.err.printf(
          "Once the database is put right, run `fencepost database retry %s`.%n", name);
    }
    if (!database.complete()) {
      throw new IllegalStateException("Some shards have no leader, so there may be more.");
    }
    return ExitCode.OK;
  }
}
