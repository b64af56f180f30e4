package io.fencepost.cli.database;

import com.google.common.base.Throwables;
import io.fencepost.cli.calls.DatabaseList;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.StatusSource;
import io.fencepost.cli.repair.ComparisonCalls;
import io.fencepost.cli.repair.Losses;
import io.fencepost.cli.repair.Sweep;
import io.fencepost.cli.repair.Tally;
import io.fencepost.cli.text.Question;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HistoryEvents;
import io.fencepost.protocol.PlacementChange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove",
    description = {
      "Takes a database off the list. Its parts leave every record; its own tables stay as they are.",
      "Updates that name it are refused first, and it goes only once all earlier ones have been delivered, and a comparison has found them there."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:No shard has it any more.",
      "1:It was refused, or some shard is still to drop it."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost database remove lab",
      "  fencepost database remove lab --discard-backlog"
    })
final class DatabaseRemoveCommand implements Callable<Integer> {
  private static final String LACKS =
      "%1$s lacks updates whose only copy is in the records. %2$s First run `fencepost database rewind %1$s` and then `fencepost database resync %1$s`, or give --discard-backlog to lose them.";
  private static final String AHEAD =
      "%1$s has tokens that were never committed, so it may not hold what the records do. %2$s Look at what `fencepost database verify %1$s` lists as ahead, and give --discard-backlog to lose the records' side.";
  private static final String GIVEN_UP =
      "%1$s lacks parts whose latest updates were given up, and nothing tells whether it still has what came before them. %2$s Commit a part that it accepts for each entity that `fencepost database verify %1$s` lists as given_up, or stop the writers and give --discard-backlog to lose the records' side.";
  private static final String LOST =
      "%1$s has lost updates for good, and their list would go with it. %2$s Save and accept that with `fencepost database lost %1$s --json --accept`, or give --discard-backlog.";
  private static final String KEPT = "It was not removed, and is listed as before.";
  private static final String ENDED =
      "It is still listed, but its history has ended: it gets no further updates.";

  @Mixin private Endpoints endpoints;
  @Mixin private Question question;

  @Parameters(paramLabel = "NAME")
  private String name;

  // It ends a removal that would wait for ever. It is off because saved updates then never arrive.
  // Give it if the database is gone for good. No gain was measured. See journal/database-list.md.
  @Option(
      names = "--discard-backlog",
      description =
          "Consents to the loss of every update that it has not got. --yes alone does not.")
  private boolean discardBacklog;

  @Option(
      names = "--wait-seconds",
      paramLabel = "N",
      defaultValue = "10",
      description = "How long its last updates may take. Default: ${DEFAULT-VALUE}.")
  private int waitSeconds;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (DatabaseList list = new DatabaseList(endpoints)) {
      Charter charter = list.charter();
      Database database = DatabaseList.named(name, charter);
      DatabaseList.foresee(charter, PlacementChange.newBuilder().setRemoveDatabase(database));
      ClusterStatus status = new StatusSource(endpoints).fetch();
      if (!discardBacklog && !mayDrain(status)) {
        throw refusal(status, "Nothing was changed.");
      }
      question.confirm(
          "The parts of %s will leave every record, for good.%s"
              .formatted(
                  name,
                  discardBacklog
                      ? " " + backlogIn(status) + " Whatever is pending will be lost."
                      : ""));
      Database removed = discardBacklog ? database : closeAndDrain(list, database);
      list.change(PlacementChange.newBuilder().setRemoveDatabase(removed));
    }
    System.err.println(name + " has been removed.");
    return ExitCode.OK;
  }

  /**
   * A queue that is seen empty may fill again, unless its shard already refuses updates. And
   * placement removes only that very listing, so not one that was opened again meanwhile.
   *
   * <p>Updates go on without a closed history database, so that one never opens again. Whatever can
   * be found against its removal is therefore looked for first.
   */
  private Database closeAndDrain(DatabaseList list, Database database) throws InterruptedException {
    boolean isFinal = HistoryEvents.goTo(database);
    if (isFinal && !database.getClosed()) {
      requireEveryPart(KEPT);
    }
    String outcome = isFinal ? ENDED : KEPT;
    Charter charter =
        list.record(
            PlacementChange.newBuilder().setReplaceDatabase(database.toBuilder().setClosed(true)));
    Database closed = DatabaseList.named(name, charter);
    try {
      if (!list.await(charter, Duration.ofSeconds(waitSeconds), this::isDrained)) {
        throw refusal(new StatusSource(endpoints).fetch(), outcome);
      }
      requireEveryPart(outcome);
      return closed;
    } catch (IllegalStateException refused) {
      list.record(
          PlacementChange.newBuilder()
              .setReplaceDatabase(closed.toBuilder().setClosed(isFinal || database.getClosed())));
      throw refused;
    }
  }

  /** An empty queue and no alarm do not tell: it may have been restored while nobody looked. */
  private void requireEveryPart(String outcome) throws InterruptedException {
    Tally tally = new Tally(0);
    List<Losses.Line> lost;
    try (ComparisonCalls calls = new ComparisonCalls(endpoints);
        Sweep sweep = new Sweep(calls, name, 0)) {
      sweep.records(CompareRequest.getDefaultInstance(), tally);
      lost = new Losses(calls, name).lines(loss -> true);
    } catch (ExecutionException failed) {
      throw new IllegalStateException(
          "%s could not be compared with the records, so it may lack updates. %s Mend it, or give --discard-backlog to lose whatever it lacks. %s"
              .formatted(name, outcome, Throwables.getRootCause(failed).getMessage()),
          failed);
    }
    if (tally.count(Standing.AHEAD) > 0) {
      throw new IllegalStateException(AHEAD.formatted(name, outcome));
    }
    if (tally.count(Standing.BEHIND, Standing.DIFFERENT, Standing.UNADOPTED) > 0) {
      throw new IllegalStateException(LACKS.formatted(name, outcome));
    }
    if (tally.count(Standing.GIVEN_UP, Standing.UNCHECKED) > 0) {
      throw new IllegalStateException(GIVEN_UP.formatted(name, outcome));
    }
    if (!lost.isEmpty()) {
      throw new IllegalStateException(LOST.formatted(name, outcome));
    }
  }

  private boolean isDrained(ClusterStatus status) {
    return queueIn(status).filter(queue -> queue.pending() == 0 && !queue.wentBack()).isPresent();
  }

  /** If it cannot, its applications are spared the refusals. */
  private boolean mayDrain(ClusterStatus status) {
    return status.complete()
        && (isDrained(status)
            || queueIn(status)
                .filter(it -> it.state().equals("up") && it.parked() == 0 && !it.wentBack())
                .isPresent());
  }

  private IllegalStateException refusal(ClusterStatus status, String outcome) {
    if (queueIn(status).filter(ClusterStatus.Database::wentBack).isPresent()) {
      return new IllegalStateException(LACKS.formatted(name, outcome));
    }
    return new IllegalStateException(
        "%s %s Let its backlog drain, or give --discard-backlog to lose it."
            .formatted(backlogIn(status), outcome));
  }

  private String backlogIn(ClusterStatus status) {
    return String.format(
        Locale.ROOT,
        "%s has a backlog of %,d%s.",
        name,
        queueIn(status).map(ClusterStatus.Database::pending).orElse(0L),
        status.complete() ? "" : ", and whatever the shards without a leader hold");
  }

  private Optional<ClusterStatus.Database> queueIn(ClusterStatus status) {
    return status.databases().stream().filter(it -> it.name().equals(name)).findAny();
  }
}
