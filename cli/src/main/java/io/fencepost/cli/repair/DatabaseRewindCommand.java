package io.fencepost.cli.repair;

import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.text.TextTable;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.Lack;
import io.fencepost.protocol.LackingEntity;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Rewind;
import io.fencepost.protocol.RewindPreview;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "rewind",
    description = {
      "Gives a database back the updates that it has confirmed and then lost, while they are kept.",
      "By itself it only lists them. With --data-went-back they are queued again, and each is then"
          + " delivered once and in order. Meanwhile the database's deliveries rest, and updates"
          + " go on. What was given up, or is listed as lost, stays so.",
      "It is safe to interrupt, and to run again. A rewind that has begun goes on by itself."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:All that the database lacks is kept, or it lacks nothing.",
      "1:It could not be finished.",
      "2:The command line is wrong.",
      "5:It lacks more, or may lack more, than can be queued again. See `database resync`."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost database rewind pharmacy",
      "  fencepost database rewind pharmacy --data-went-back"
    })
public final class DatabaseRewindCommand implements Callable<Integer> {
  private static final int INCOMPLETE = 5;
  private static final long POLL_MILLIS = 200;
  private static final SecureRandom IDS = new SecureRandom();

  @Mixin private Endpoints endpoints;

  @Parameters(paramLabel = "NAME")
  private String name;

  // It brings the lost updates back. It is off because a fence that went back alone looks the same,
  // and a trial then booked 516 charges for 276. Give it after a restore or a fail-over of the
  // whole
  // database. See journal/rewind.md.
  @Option(
      names = "--data-went-back",
      description =
          "Says that the database's data went back together with its fence, as in a restore or a"
              + " fail-over, and queues the updates again. IF ONLY THE FENCE WENT BACK, OR SOMEONE"
              + " HAS ENTERED THEM AGAIN, THEY TAKE EFFECT TWICE.")
  private boolean dataWentBack;

  @Option(
      names = "--cancel",
      description = "Ends a rewind that is under way. What it has queued so far stays queued.")
  private boolean cancel;

  private String lastTrouble = "";

  @Override
  public Integer call() throws InterruptedException {
    if (dataWentBack && cancel) {
      throw new IllegalArgumentException("Give either --data-went-back or --cancel.");
    }
    try (ComparisonCalls calls = new ComparisonCalls(endpoints)) {
      calls.requireListed(name);
      if (cancel) {
        return cancel(calls);
      }
      return dataWentBack ? rewind(calls) : list(calls);
    }
  }

  private int list(ComparisonCalls calls) throws InterruptedException {
    List<RewindPreview> previews = new RewindPreviews(calls, name).ofAllShards(this::waitFor);
    print(previews);
    boolean isComplete = previews.stream().allMatch(it -> it.getLack().getComplete());
    if (!isComplete) {
      System.out.printf(
          "It lacks more, or may lack more, than can be queued again. After the rewind, `fencepost database resync %s --data-went-back` restores the state and lists the rest as lost.%n",
          name);
      previews.stream()
          .flatMap(it -> it.getSilentList().stream())
          .distinct()
          .forEach(node -> System.out.printf("%s did not answer, and may keep more.%n", node));
    }
    return isComplete ? ExitCode.OK : INCOMPLETE;
  }

  private void print(List<RewindPreview> previews) {
    List<LackingEntity> entities =
        previews.stream().flatMap(it -> it.getEntitiesList().stream()).toList();
    TextTable table =
        new TextTable(
            "ENTITY",
            "DATABASE'S TOKEN>",
            "TOKENS ABOVE>",
            "UP TO>",
            "UPDATES>",
            "EVENTS>",
            "NOTE");
    for (LackingEntity entity : entities) {
      table.add(
          entity.getEntity(),
          Long.toString(entity.getDatabaseToken()),
          Long.toString(entity.getAfter()),
          Long.toString(entity.getThrough()),
          entity.getUpdates(),
          entity.getEvents(),
          entity.getAfter() > entity.getDatabaseToken() ? "also lacks earlier ones" : "");
    }
    System.out.print(entities.isEmpty() ? "" : table);
    List<Lack> lacks =
        previews.stream().map(RewindPreview::getLack).filter(it -> it.getUpdates() > 0).toList();
    if (lacks.isEmpty()) {
      System.out.printf("A rewind would send %s nothing.%n", name);
      return;
    }
    long lackingEntities = sum(lacks, Lack::getEntities);
    System.out.printf(
        "A rewind would send %s %,d updates with %,d events, of %,d entities%s. It had confirmed them from %s to %s.%n",
        name,
        sum(lacks, Lack::getUpdates),
        sum(lacks, Lack::getEvents),
        lackingEntities,
        lackingEntities > entities.size() ? ", of which the first are listed" : "",
        Instant.ofEpochMilli(lacks.stream().mapToLong(Lack::getOldestMs).min().orElseThrow()),
        Instant.ofEpochMilli(lacks.stream().mapToLong(Lack::getNewestMs).max().orElseThrow()));
    System.out.println(
        "Nothing was changed. If its data went back together with its fence, add --data-went-back.");
  }

  private static long sum(List<Lack> lacks, ToLongFunction<Lack> figure) {
    return lacks.stream().mapToLong(figure).sum();
  }

  private int rewind(ComparisonCalls calls) throws InterruptedException {
    tell(calls, Rewind.newBuilder().setId(IDS.nextLong()));
    ClusterStatus.Database database = calls.queue(name);
    while (isUnderWay(database)) {
      waitFor(Objects.toString(database.lastError(), ""));
      database = calls.queue(name);
    }
    ClusterStatus.Rewind rewind = Objects.requireNonNull(database.rewind());
    if (!rewind.state().equals("complete") && !rewind.state().equals("incomplete")) {
      throw new IllegalStateException("The rewind was " + rewind.state() + ".");
    }
    System.out.printf(
        "Updates queued again for %s: %,d. %s%n",
        name,
        rewind.updates(),
        database.state().equals("paused")
            ? "They are delivered once you resume it."
            : "`fencepost status` shows their delivery.");
    if (rewind.state().equals("complete")) {
      return ExitCode.OK;
    }
    System.out.printf(
        "It lacks more, or may lack more, than could be queued again. `fencepost database resync %s --data-went-back` restores the state and lists the rest as lost. Tied updates wait for that.%n",
        name);
    return INCOMPLETE;
  }

  /** A shard that it has not yet reached may begin only now, at another's word. */
  private int cancel(ComparisonCalls calls) throws InterruptedException {
    do {
      tell(calls, Rewind.newBuilder().setStage(Rewind.Stage.CANCELLED));
    } while (isUnderWay(calls.queue(name)));
    System.out.printf("No rewind of %s is under way.%n", name);
    return ExitCode.OK;
  }

  private void tell(ComparisonCalls calls, Rewind.Builder wish) throws InterruptedException {
    calls.control(name, QueueControl.newBuilder().setRewind(wish).build());
  }

  private static boolean isUnderWay(ClusterStatus.Database database) {
    return database.rewind() != null && database.rewind().isUnderWay();
  }

  private void waitFor(String trouble) throws InterruptedException {
    if (!trouble.isEmpty() && !trouble.equals(lastTrouble)) {
      lastTrouble = trouble;
      System.err.println("Waiting: " + trouble);
    }
    Thread.sleep(POLL_MILLIS);
  }
}
