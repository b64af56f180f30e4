package io.fencepost.cli.database;

import io.fencepost.cli.calls.DatabaseList;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.PlacementChange;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "add",
    description = {
      "Adds a database to the running cluster, once every node has checked it.",
      "It returns when updates of any entity may name it. Grants that are held just then are void."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Every shard has it.",
      "1:It was refused, or some shard is still to take it up."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost database add lab jdbc:postgresql://lab-db/lab \\",
      "    --user fencepost --password-file /etc/fencepost/passwords/lab",
      "  fencepost database add billing jdbc:mariadb://billing-db/billing \\",
      "    --options billing.json --import"
    })
final class DatabaseAddCommand implements Callable<Integer> {
  @Mixin private Endpoints endpoints;
  @Mixin private DatabaseOptions options;
  @Mixin private DatabaseChecks checks;

  @Parameters(index = "0", paramLabel = "NAME", description = "What updates call it.")
  private String name;

  @Parameters(
      index = "1",
      paramLabel = "ADDRESS",
      description = "A JDBC URL without a password, or a stand-in store's host:port.")
  private String address;

  // It keeps the rows that the table holds. It is off because requests wait for their rows until
  // the import has ended. Give it for every table that is not empty. No gain was measured. See
  // journal/import.md.
  @Option(
      names = "--import",
      description = "It holds rows already. Adopt them with `fencepost import` afterwards.")
  private boolean importing;

  // It lists a database that is not ready. It is off because its updates may then only queue. Give
  // it if you know the problem to be harmless or passing. No gain was measured. See
  // journal/database-list.md.
  @Option(names = "--force", description = "Adds it even if the check finds a problem.")
  private boolean force;

  // It lets --force list a new database that is not up yet. It is off because only an operator can
  // know what a silent database holds. Give it if you do. No gain was measured. See
  // journal/bugs/N960-hidden-rows-pass-for-absent.md.
  @Option(
      names = "--empty",
      description =
          "With --force, vouches that it holds nothing. If it does, its parts pass for absent.")
  private boolean empty;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Database database =
        options.appliedTo(
            Database.newBuilder().setName(name).setAddress(address).setImporting(importing));
    PlacementChange.Builder wish = PlacementChange.newBuilder().setAddDatabase(database);
    try (DatabaseList list = new DatabaseList(endpoints)) {
      Charter charter = list.charter();
      boolean isNew = !DatabaseList.foresee(charter, wish).equals(charter);
      boolean hasProblem =
          isNew
              && !checks.pass(
                  charter, DatabaseChecks.requestFor(charter, database, !importing).build());
      if (hasProblem && !force) {
        throw new IllegalStateException(
            "Nothing was changed. Put the problems right, or give --force.");
      }
      if (isNew) {
        checks.requireOwnTable(charter, database);
      }
      if (hasProblem && !importing && !empty) {
        requireEmpty(database, charter);
      }
      list.change(isNew ? wish.setAddDatabase(withEarlierTokens(database, charter)) : wish);
      System.err.println(name + (isNew ? " has been added." : " is already listed just so."));
    }
    if (importing) {
      System.err.println("Adopt its rows with `fencepost import`.");
    }
    return ExitCode.OK;
  }

  private static Database withEarlierTokens(Database database, Charter charter)
      throws InterruptedException {
    try (NodeLinks links = new NodeLinks()) {
      links.expect(charter);
      List<String> nodes = charter.getMembersList().stream().map(Member::getAddress).toList();
      return new EarlierTokens(links, nodes).notedIn(database);
    }
  }

  private static void requireEmpty(Database database, Charter charter) throws InterruptedException {
    Contents found = Contents.of(database, charter);
    if (found != Contents.NOTHING) {
      throw new IllegalStateException(
          "Nothing was changed. %s, whose parts would pass for absent. Give --import as well, or --empty if you know that it holds nothing."
              .formatted(
                  found == Contents.UNKNOWN
                      ? "It could not be looked at, and may hold rows"
                      : "It holds rows or tokens"));
    }
  }
}
