package io.fencepost.cli;

import io.fencepost.harness.Words;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.DatabaseCheckRequest;
import io.fencepost.protocol.DatabaseCheckResponse;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeStanding;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.Findings;
import io.grpc.StatusRuntimeException;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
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
    line("Updates", standingOf(database));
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

  private static String standingOf(Database database) {
    if (database.getClosed()) {
      return "refused, since it is being removed";
    }
    return database.getImporting() ? "taken, while its rows are imported" : "taken";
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
