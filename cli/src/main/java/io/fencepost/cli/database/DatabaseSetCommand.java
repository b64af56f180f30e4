package io.fencepost.cli.database;

import io.fencepost.cli.calls.DatabaseList;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.repair.ComparisonCalls;
import io.fencepost.cli.text.TextTable;
import io.fencepost.client.Fencepost;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.DatabaseCheckRequest;
import io.fencepost.protocol.MappedColumns;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.jdbc.AdoptedColumns;
import io.fencepost.targets.jdbc.RenamedColumns;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "set",
    description = {
      "Changes a database's address or options, once every node has checked them.",
      "Its queue, its parts and their tokens are kept. Grants that are held just then are void."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Every shard has the change.",
      "1:It was refused, some shard is still to take it up, or some entity's columns were not adopted."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost database set lab jdbc:postgresql://new-lab-db/lab",
      "  fencepost database set lab --connections 8",
      "  fencepost database set lab --options with-allergy.json --adopt-columns allergy"
    })
final class DatabaseSetCommand implements Callable<Integer> {
  @Mixin private Endpoints endpoints;
  @Mixin private DatabaseOptions options;
  @Mixin private DatabaseChecks checks;
  @Mixin private FenceMove move;

  @Parameters(index = "0", paramLabel = "NAME")
  private String name;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "ADDRESS",
      description = "Default: as it is.")
  private @Nullable String address;

  @Option(
      names = "--reopen",
      description = "Lets updates name it again, after a `remove` that was cut short.")
  private boolean reopen;

  // It lets an urgent change through. It is off because the database may then take no updates. Give
  // it if you know the problem to be harmless or passing. No gain was measured. See
  // journal/database-list.md.
  @Option(names = "--force", description = "Changes it even if the check finds a problem.")
  private boolean force;

  @Option(
      names = "--adopt-columns",
      paramLabel = "COLUMN",
      split = ",",
      description =
          "Brings the values of these mapped columns into the parts, while updates go on.")
  private List<String> adoptColumns = List.of();

  // It lets a column in use be mapped. It is off because updates are then parked wherever that
  // column holds what the part lacks. Give
  // it if the column was renamed, or its values are in the parts. No gain was measured. See
  // journal/bugs/D2-new-mapped-column-is-erased.md.
  @Option(
      names = "--overwrite-columns",
      description =
          "Maps columns that hold values without adopting them. `resync --replace-changed` then erases what the parts lack. --force does not.")
  private boolean overwriteColumns;

  // It lets a move go ahead beside a silent server. It is off because only that server can show the
  // tables to be two. Give it if you know so, and cannot wait. No gain was measured. See
  // journal/bugs/N461-set-beside-a-silent-database.md.
  @Option(
      names = "--separate-table",
      description =
          "Vouches that its mapped table is not that of a database which does not answer. If it is, each erases the other's rows.")
  private boolean separateTable;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    try (DatabaseList list = new DatabaseList(endpoints)) {
      Charter charter = charterOf(list);
      Database before = DatabaseList.named(name, charter);
      Database after = changed(before);
      after = RenamedColumns.notedBesideEmpty(before, after, mustBeEmpty(before, after));
      if (DatabaseSpec.mapsOtherRows(before, after)) {
        // Without that option, the check passes only a table that is empty.
        boolean isEmpty = after.getJdbc().hasColumns() && !overwriteColumns;
        after = after.toBuilder().setMovedToEmptyTable(isEmpty).build();
      }
      AdoptedColumns adopted =
          new AdoptedColumns(after.getJdbc().getColumns(), after.getAdoptingColumnsList());
      PlacementChange.Builder wish = PlacementChange.newBuilder().setReplaceDatabase(after);
      DatabaseList.foresee(charter, wish);
      boolean connectsAnew =
          !after.getAddress().equals(before.getAddress())
              || !after.getJdbc().equals(before.getJdbc());
      if (connectsAnew) {
        move.requireNothingHidden(charter, before, after);
        check(charter, before, after);
      }
      list.change(wish);
      System.err.println(
          name + (after.equals(before) ? " is already listed just so." : " has been changed."));
      if (!DatabaseSpec.fences(after).equals(DatabaseSpec.fences(before))) {
        System.err.printf(
            "Its tokens must have moved with it. `fencepost database verify %s` tells.%n", name);
      }
      if (!after
          .getJdbc()
          .getEventsMap()
          .keySet()
          .containsAll(before.getJdbc().getEventsMap().keySet())) {
        System.err.println(
            "A type of event is gone. Any update that is still queued with one is parked until the type is back.");
      }
      if (!adoptColumns.isEmpty()) {
        adopt(list, adopted);
      }
    }
    return ExitCode.OK;
  }

  private Charter charterOf(DatabaseList list) throws InterruptedException {
    try (MovedMarks marks = new MovedMarks()) {
      marks.offerUntilClosed(endpoints.addresses(), name, this::changed);
      return list.charter();
    }
  }

  private Database changed(Database before) throws IOException {
    Database after =
        options.appliedTo(
            before.toBuilder()
                .setAddress(address == null ? before.getAddress() : address)
                .setClosed(before.getClosed() && !reopen)
                .clearAdoptingColumns());
    return after.toBuilder()
        .addAllAdoptingColumns(MappedColumns.named(after.getJdbc().getColumns(), adoptColumns))
        .build();
  }

  private void adopt(DatabaseList list, AdoptedColumns columns)
      throws InterruptedException, ExecutionException {
    ColumnAdoption.Result result;
    try (Fencepost client = Fencepost.connect(String.join(",", endpoints.addresses()));
        ComparisonCalls calls = new ComparisonCalls(endpoints)) {
      result = new ColumnAdoption(client, calls, name, columns).run();
    }
    list.update(name, Database.Builder::clearAdoptingColumns);
    System.err.printf("Parts that have taken their rows' values: %d.%n", result.adopted());
    if (!result.left().isEmpty()) {
      TextTable table = new TextTable("ENTITY", "WHY IT WAS LEFT");
      result.left().forEach(table::add);
      System.out.print(table);
      throw new IllegalStateException(
          "%d entities were left as they are. Run this again, or see `fencepost database reconcile --help`."
              .formatted(result.left().size()));
    }
  }

  /** The columns that the check passes only if they are NULL in every row. */
  private List<String> mustBeEmpty(Database before, Database after) {
    List<String> atRisk =
        new ArrayList<>(overwriteColumns ? List.of() : DatabaseSpec.newlyMapped(before, after));
    // An update would take a column that only gets another field for its own, and clear it.
    Set<String> mapped = MappedColumns.fieldsOf(before.getJdbc().getColumns()).keySet();
    atRisk.removeIf(it -> after.getAdoptingColumnsList().contains(it) && !mapped.contains(it));
    return atRisk;
  }

  private void check(Charter charter, Database before, Database after) throws InterruptedException {
    List<String> atRisk = mustBeEmpty(before, after);
    DatabaseCheckRequest request =
        DatabaseCheckRequest.newBuilder().setDatabase(after).addAllNewlyMapped(atRisk).build();
    boolean passed = checks.pass(charter, request);
    if (!passed && !(force && atRisk.isEmpty())) {
      throw new IllegalStateException(
          atRisk.isEmpty()
              ? "Nothing was changed. Put the problems right, or give --force."
              : "Nothing was changed. Put the problems right. --force does not pass a change of mapping, which may erase data.");
    }
    // Another account, or a parameter of the URL, may find another table under the same name.
    if (!after.getAddress().equals(before.getAddress())
        || !after.getJdbc().getColumns().getTable().equals(before.getJdbc().getColumns().getTable())
        || !after.getJdbc().getUser().equals(before.getJdbc().getUser())) {
      checks.requireUnsharedTable();
      if (!separateTable && !checks.hasToldTablesApart(charter, after)) {
        throw new IllegalStateException(
            DatabaseChecks.NOT_TOLD_APART
                + " If that cannot wait, and you know them to be two, give --separate-table.");
      }
    }
  }
}
