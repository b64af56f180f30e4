package io.fencepost.cli.database;

import io.fencepost.cli.calls.DatabaseList;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.calls.StatusSource;
import io.fencepost.cli.text.TextTable;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.DatabaseSpec;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "describe",
    description = "Shows a database's address, options, state and lag.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost database describe pharmacy",
      "  fencepost database describe pharmacy --options-only > pharmacy.json"
    })
final class DatabaseDescribeCommand implements Callable<Integer> {
  @Mixin private Endpoints endpoints;

  @Parameters(paramLabel = "NAME")
  private String name;

  @Option(names = "--options-only", description = "Prints only what `set --options` would read.")
  private boolean optionsOnly;

  @Override
  public Integer call() throws InterruptedException {
    Database database;
    try (NodeLinks links = new NodeLinks()) {
      database = DatabaseList.named(name, links.newestCharter(endpoints.addresses()));
    }
    if (optionsOnly) {
      System.out.println(DatabaseSpec.toJson(database.getJdbc()));
      return ExitCode.OK;
    }
    line("Name", "%s (id %d)".formatted(name, database.getId()));
    line("Address", database.getAddress());
    line("Updates", DatabaseList.standingOf(database));
    new StatusSource(endpoints)
        .fetch().databases().stream()
            .filter(it -> it.name().equals(name))
            .forEach(DatabaseDescribeCommand::printQueue);
    if (DatabaseSpec.isJdbc(database.getAddress())) {
      line("Writes", wayOf(database.getJdbc()));
      line("Tokens", "in " + DatabaseSpec.fenceTable(database.getJdbc()));
      System.out.println("Options  " + DatabaseSpec.toJson(database.getJdbc()));
    }
    return ExitCode.OK;
  }

  private static void printQueue(ClusterStatus.Database queue) {
    line("State", queue.state());
    line(
        "Backlog",
        String.format(
            Locale.ROOT,
            "%s%,d pending, the oldest for %,d ms; %,d parked",
            queue.complete() ? "" : "at least ",
            queue.pending(),
            queue.oldestMs(),
            queue.parked()));
    Optional.ofNullable(queue.lastError()).ifPresent(error -> line("Error", error));
  }

  private static String wayOf(JdbcOptions options) {
    return switch (options.getWayCase()) {
      case COLUMNS -> "fields to the columns of " + options.getColumns().getTable();
      case STATEMENTS -> "by its own statements";
      case WAY_NOT_SET -> "whole parts, as JSON";
    };
  }

  private static void line(String label, String text) {
    System.out.printf("%-8s %s%n", label, TextTable.printable(text));
  }
}
