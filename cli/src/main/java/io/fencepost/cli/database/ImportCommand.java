package io.fencepost.cli.database;

import io.fencepost.cli.calls.DatabaseList;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.repair.Listing;
import io.fencepost.protocol.AdoptRequest;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.targets.DatabaseSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = {
      "Adopts the rows that a database already holds, without delivering them back.",
      "",
      "The cluster goes on serving. Until the import has ended, a request for an entity first"
          + " adopts its row, or is refused. If the command is interrupted, run it again: it goes"
          + " on where it was. Stop all writers that bypass Fencepost first."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Every row is adopted, and the import has ended.",
      "1:The import has not ended. Rows that need repair are listed on standard output."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  fencepost import pharmacy", "  fencepost import records --rate 20000"})
public final class ImportCommand implements Callable<Integer> {
  @Mixin private Endpoints endpoints;

  @Parameters(paramLabel = "DATABASE")
  private String name;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "At most this many rows a second. Default: as fast as it goes.")
  private double rowsPerSecond = Double.POSITIVE_INFINITY;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for a node or the database that is away. Default: 120.")
  private int waitSeconds = 120;

  @Option(
      names = "--keep-part",
      paramLabel = "ENTITY",
      description =
          "For an entity that is listed because its part was given up: the part is newer.")
  private List<String> keepsParts = new ArrayList<>();

  @Option(names = "--keep-row", paramLabel = "ENTITY", description = "Likewise: the row is newer.")
  private List<String> keepsRows = new ArrayList<>();

  public static ImportCommand of(Endpoints endpoints, String database) {
    ImportCommand command = new ImportCommand();
    command.endpoints = endpoints;
    command.name = database;
    return command;
  }

  public ImportCommand waitingAtMost(Duration patience) {
    waitSeconds = (int) patience.toSeconds();
    return this;
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (!(rowsPerSecond >= 1) || waitSeconds < 0) {
      throw new IllegalArgumentException("--rate must be at least 1, and --wait at least 0.");
    }
    if (!Collections.disjoint(keepsParts, keepsRows)) {
      throw new IllegalArgumentException("Give an entity either --keep-part or --keep-row.");
    }
    try (DatabaseList list = new DatabaseList(endpoints)) {
      Database listed = DatabaseList.named(name, list.charter());
      if (DatabaseSpec.givesOnlyTokens(listed) && !listed.getImporting()) {
        throw new IllegalArgumentException(DatabaseSpec.whyNotImportable(listed));
      }
      Database database = list.update(name, it -> it.setImporting(true));
      try {
        return run(list, database);
      } catch (IllegalStateException | IllegalArgumentException | ExecutionException failed) {
        // Another run may have come to the end first.
        Optional<Charter> ended = list.tryCharter().filter(it -> hasEnded(database, it));
        if (ended.isEmpty()
            || !list.await(ended.get(), Duration.ofSeconds(waitSeconds), any -> true)) {
          throw failed;
        }
        System.err.println("The import of " + name + " has ended: every row is adopted.");
        return ExitCode.OK;
      }
    }
  }

  private static boolean hasEnded(Database database, Charter charter) {
    return charter.getDatabasesList().stream()
        .anyMatch(it -> it.getId() == database.getId() && !it.getImporting());
  }

  private int run(DatabaseList list, Database database)
      throws InterruptedException, ExecutionException {
    ImportProgress progress = new ImportProgress(name);
    AdoptRequest choices =
        AdoptRequest.newBuilder().addAllKeepsParts(keepsParts).addAllKeepsRows(keepsRows).build();
    try (ImportCalls calls =
            new ImportCalls(
                endpoints, list, database, Duration.ofSeconds(waitSeconds), progress, choices);
        progress) {
      new ImportRun(calls, Listing.allOf(database), progress, rowsPerSecond).toTheEnd();
    }
    if (progress.unfit() > 0) {
      System.err.printf(
          "The import of %s has not ended: %,d rows cannot be adopted. Requests for those entities"
              + " are refused. %s, and run this again.%n",
          name,
          progress.unfit(),
          DatabaseSpec.givesOnlyTokens(database)
              ? "Add the statements read and keys with `fencepost database set`"
              : "Each is listed with its reason, which may lie in the row or in the options. Put that right");
      return ExitCode.SOFTWARE;
    }
    // Refused if the database was described anew meanwhile, since its rows may then be others.
    list.change(
        PlacementChange.newBuilder()
            .setReplaceDatabase(database.toBuilder().setImporting(false).clearRestoreStage()));
    System.err.println("The import of " + name + " has ended: every row is adopted.");
    return ExitCode.OK;
  }
}
