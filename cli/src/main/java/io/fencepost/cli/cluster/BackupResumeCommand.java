package io.fencepost.cli.cluster;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.cli.calls.DatabaseList;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.database.EarlierTokens;
import io.fencepost.cli.database.ImportCommand;
import io.fencepost.cli.text.Question;
import io.fencepost.cli.text.TextTable;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Database.RestoreStage;
import io.fencepost.protocol.DatabaseCheckRequest;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.targets.DatabaseSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "resume",
    description = {
      "Lets a restored cluster serve, and shuts the old one out of every database.",
      "",
      "The cluster serves as soon as all databases bear its stamp. The command then goes through"
          + " their rows, and adopts those that are ahead of the backup. Until it is through, a"
          + " request first does so for its own entity. If it is interrupted, run it again."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:The cluster serves, and has caught up with every database that was not left out.",
      "1:Something is left to do, as the last lines say."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  fencepost backup resume", "  fencepost backup resume --without-database lab"})
final class BackupResumeCommand implements Callable<Integer> {
  /** Well below the checks that a node takes at once. */
  private static final int AT_ONCE = 6;

  @Mixin private Endpoints endpoints;
  @Mixin private Question question;

  // It lets the cluster serve while a database is down. It is off because that database's parts are
  // then unknown. Give it if you cannot wait. No gain was measured. See journal/backup.md.
  @Option(
      names = "--without-database",
      paramLabel = "NAME",
      description =
          "Goes on without it. Its parts are unknown until you run this again without this option.")
  private List<String> without = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Database> databases;
    try (DatabaseList list = new DatabaseList(endpoints)) {
      Charter charter = list.charter();
      checkState(charter.getRestoredFrom() != 0, "This cluster was not restored from a backup.");
      checkState(
          charter.getDatabases(0).getRestoreStage() != RestoreStage.DRILL,
          "A drill cannot be resumed. Restore the backup with `fencepost init --restore`.");
      without.forEach(name -> DatabaseList.named(name, charter));
      letServe(list, charter);
      databases = list.charter().getDatabasesList();
    }
    System.err.println("The cluster serves.");
    List<String> unfinished = new ArrayList<>();
    for (Database database : databases) {
      if (database.getRestoreStage() == RestoreStage.COMPARING
          && !without.contains(database.getName())
          && !catchUpWith(database.getName())) {
        unfinished.add(database.getName());
      }
    }
    checkState(
        unfinished.isEmpty(),
        "The cluster serves, but has not caught up with %s. Put that right, and run this again.",
        String.join(" and ", unfinished));
    return ExitCode.OK;
  }

  private void letServe(DatabaseList list, Charter charter)
      throws IOException, InterruptedException {
    List<Database> held =
        charter.getDatabasesList().stream().filter(DatabaseSpec::awaitsResuming).toList();
    List<Database> wanted = held.stream().filter(it -> !without.contains(it.getName())).toList();
    if (!wanted.isEmpty()) {
      question.confirm(
          "Any other cluster is shut out of %s for good, with whatever it has yet to deliver."
              .formatted(String.join(", ", Lists.transform(wanted, Database::getName))));
    }
    List<String> troubles = stampAll(wanted, charter, list);
    troubles.forEach(trouble -> System.err.println(TextTable.printable(trouble)));
    checkState(
        troubles.isEmpty(),
        "Put that right, and run this again. If you cannot wait for a database, add --without-database=NAME.");
    for (Database database : held) {
      if (without.contains(database.getName())) {
        record(list, database.toBuilder().setRestoreStage(RestoreStage.LEFT_OUT).build());
      }
    }
    list.awaitEveryShard(list.charter());
  }

  /** Returns what has kept some from being stamped. */
  private static List<String> stampAll(List<Database> databases, Charter charter, DatabaseList list)
      throws InterruptedException {
    ExecutorService threads =
        Executors.newFixedThreadPool(AT_ONCE, new ThreadFactoryBuilder().setDaemon(true).build());
    try (NodeLinks links = new NodeLinks()) {
      links.expect(charter);
      String node =
          charter.getMembersList().stream()
              .map(Member::getAddress)
              .filter(address -> links.identify(address).isPresent())
              .findFirst()
              .orElseThrow(() -> new IllegalStateException("No member answers at its address."));
      Map<Database, Future<Database>> stamped =
          Maps.toMap(databases, it -> threads.submit(() -> stamp(it, links, node)));
      List<String> troubles = new ArrayList<>();
      for (Map.Entry<Database, Future<Database>> each : stamped.entrySet()) {
        try {
          record(list, each.getValue().get());
        } catch (ExecutionException failed) {
          troubles.add(
              each.getKey().getName() + ": " + Throwables.getRootCause(failed).getMessage());
        }
      }
      return troubles;
    } finally {
      threads.shutdownNow();
    }
  }

  /** Its tokens are read only once no other cluster can add to them. */
  private static Database stamp(Database database, NodeLinks links, String node)
      throws InterruptedException, ExecutionException {
    DatabaseCheckRequest takeOver =
        DatabaseCheckRequest.newBuilder().setDatabase(database).setTakeOver(true).build();
    for (Finding finding : links.databaseCheck(node).check(takeOver).get().getFindingsList()) {
      checkState(finding.getLevel() != Finding.Level.PROBLEM, "%s", finding.getDetail());
    }
    return new EarlierTokens(links, List.of(node))
        .notedIn(database).toBuilder().setRestoreStage(RestoreStage.COMPARING).build();
  }

  private static void record(DatabaseList list, Database changed) throws InterruptedException {
    list.record(PlacementChange.newBuilder().setReplaceDatabase(changed));
  }

  private boolean catchUpWith(String database) throws InterruptedException {
    try {
      return ImportCommand.of(endpoints, database).call() == ExitCode.OK;
    } catch (IllegalStateException | ExecutionException failed) {
      System.err.println(
          TextTable.printable(database + ": " + Throwables.getRootCause(failed).getMessage()));
      return false;
    }
  }
}
