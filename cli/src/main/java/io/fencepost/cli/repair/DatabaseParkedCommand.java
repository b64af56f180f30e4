package io.fencepost.cli.repair;

import com.google.common.base.CharMatcher;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.text.TextTable;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.node.status.ClusterStatus.HoldingUpdate;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.ParkedPage;
import io.fencepost.protocol.Stake;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "parked",
    description = {
      "Lists every entity whose updates are held back from a database, and why. One that is HOLDING also holds back other entities.",
      "The messages are the database's own, and may quote patients' data. It exits with 1 if a shard has no leader, after listing what it has."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost database parked pharmacy",
      "  fencepost database parked pharmacy --given-up --json"
    })
public final class DatabaseParkedCommand implements Callable<Integer> {
  private static final String HOLDING = "HOLDING";

  /** A message must neither break the table nor steer the terminal. */
  private static final CharMatcher UNPRINTABLE =
      CharMatcher.javaIsoControl().or(CharMatcher.whitespace());

  /**
   * @param events those of the parked update itself
   */
  record Parked(
      String entity,
      String reason,
      long token,
      long databaseToken,
      long events,
      long laterUpdates,
      long laterEvents,
      String message) {
    static Parked of(ParkedChain chain, ParkedPage page) {
      Stake stake = page.getStakesOrDefault(chain.getEntity(), Stake.getDefaultInstance());
      return new Parked(
          chain.getEntity(),
          chain.getReason().name(),
          chain.getToken(),
          chain.getDatabaseToken(),
          stake.getEvents(),
          stake.getLaterUpdates(),
          stake.getLaterEvents(),
          chain.getMessage());
    }
  }

  record Holding(
      String entity,
      String reason,
      long token,
      long databaseToken,
      String message,
      List<String> holds) {
    static Holding of(HoldingUpdate it) {
      return new Holding(
          it.entity(), HOLDING, it.token(), it.databaseToken(), it.message(), it.holds());
    }
  }

  record GivenUp(String entity, long token, String at, String by, String reason, String message) {}

  @Mixin private Endpoints endpoints;

  @Parameters(paramLabel = "NAME")
  private String name;

  @Option(names = "--given-up", description = "Lists the updates that operators gave up instead.")
  private boolean givenUp;

  @Option(names = "--json", description = "Prints one JSON object on each line.")
  private boolean json;

  @Override
  public Integer call() throws InterruptedException {
    ParkedPage.Builder all = ParkedPage.newBuilder();
    try (ParkingCalls calls = new ParkingCalls(endpoints, name)) {
      List<HoldingUpdate> holding = givenUp ? List.of() : calls.holdingUpdates();
      try {
        calls.list(givenUp, all::mergeFrom);
      } finally {
        if (givenUp) {
          printGivenUp(all.getGivenUpList());
        } else {
          printParked(all.build(), holding);
        }
      }
    }
    return ExitCode.OK;
  }

  private void printParked(ParkedPage all, List<HoldingUpdate> holding) {
    List<ParkedChain> chains = all.getParkedList();
    List<Parked> rows =
        chains.stream()
            .map(it -> Parked.of(it, all))
            .sorted(Comparator.comparing(Parked::entity))
            .toList();
    TextTable table = new TextTable("ENTITY", "REASON", "TOKEN>", "DATABASE'S TOKEN>", "MESSAGE");
    for (HoldingUpdate it : holding) {
      table.add(
          it.entity(),
          HOLDING,
          Long.toString(it.token()),
          Long.toString(it.databaseToken()),
          oneLine(it.message()));
    }
    for (Parked row : rows) {
      table.add(
          row.entity(),
          row.reason(),
          Long.toString(row.token()),
          Long.toString(row.databaseToken()),
          oneLine(row.message()));
    }
    print(Stream.concat(holding.stream().map(Holding::of), rows.stream()).toList(), table);
    System.err.printf("Parked entities: %d.%n", chains.size());
    for (HoldingUpdate it : holding) {
      System.err.printf(
          "The update of %2$s has held back %3$s, for %4$d s. They go on once it passes. If it never will, run `fencepost database let-by %1$s %2$s`.%n",
          name, oneLine(it.entity()), oneLine(it.whatWaits()), it.forMs() / 1_000);
    }
    printEvents(rows);
    if (chains.stream().anyMatch(it -> it.getReason() == ParkedChain.Reason.REJECTED)) {
      System.err.printf(
          "If a rejected part is wrong, commit the correction, and run `fencepost database reconcile %s ENTITY` to see it and keep it. Its events then run.%n",
          name);
    }
    if (chains.stream().anyMatch(it -> it.getReason() == ParkedChain.Reason.UNADOPTED_ROW)) {
      System.err.printf(
          "To see a row that was never adopted, and decide, run `fencepost database reconcile %s ENTITY`.%n",
          name);
    }
    if (chains.stream().anyMatch(it -> it.getReason() == ParkedChain.Reason.ROW_CHANGED)) {
      System.err.printf(
          "To see a row that someone else changed, and decide, run `fencepost database reconcile %1$s ENTITY`. To keep whole columns, run `fencepost database set %1$s --adopt-columns A,B`.%n",
          name);
    }
    if (chains.stream().anyMatch(it -> it.getReason() == ParkedChain.Reason.UNDECIDED)) {
      System.err.printf(
          "Look in the database for the effect of each undecided update. If it is there, keep it from running again with `fencepost database give-up %1$s ENTITY`. If not, run `fencepost database retry %1$s ENTITY --undecided`. If the whole database went back, rewind it first, and `fencepost database resync %1$s --data-went-back` runs them all.%n",
          name);
    }
    if (chains.stream().anyMatch(it -> it.getReason() == ParkedChain.Reason.CONFLICT)) {
      System.err.printf(
          "A conflict is tried again every few seconds, and passes once the other row has changed. To write those entities' newest parts instead, run `fencepost database reconcile %s --all --keep part --reason conflict`.%n",
          name);
    }
    if (chains.stream().anyMatch(it -> it.getReason() == ParkedChain.Reason.DATABASE_BEHIND)) {
      System.err.printf(
          "For what the database has lost, begin with `fencepost database rewind %s`.%n", name);
    } else if (!chains.isEmpty()
        && chains.stream().allMatch(it -> it.getReason() == ParkedChain.Reason.FAILING)) {
      System.err.println(
          "These are tried again every few seconds, and go on by themselves once the database takes them. For an update that it never will, see `fencepost database give-up --help`.");
    } else if (chains.stream().anyMatch(it -> it.getReason() != ParkedChain.Reason.CONFLICT)) {
      System.err.printf(
          "Once the database is put right, run `fencepost database retry %s`. For an update that it must never take, see `fencepost database give-up --help`.%n",
          name);
    }
  }

  private static void printEvents(List<Parked> rows) {
    List<Parked> some = rows.stream().filter(it -> it.events() + it.laterEvents() > 0).toList();
    if (!some.isEmpty()) {
      TextTable table =
          new TextTable("ENTITY", "EVENTS OF THE PARKED UPDATE>", "EVENTS BEHIND IT>");
      some.forEach(
          it ->
              table.add(it.entity(), Long.toString(it.events()), Long.toString(it.laterEvents())));
      System.err.printf(
          "These have events that wait. `reconcile` lets them run, and `give-up` drops those of its update.%n%s",
          table);
    }
  }

  private void printGivenUp(List<GiveUp> decisions) {
    List<GivenUp> rows =
        decisions.stream()
            .sorted(Comparator.comparing(GiveUp::getAtMs))
            .map(
                it ->
                    new GivenUp(
                        it.getEntity(),
                        it.getToken(),
                        Instant.ofEpochMilli(it.getAtMs()).toString(),
                        it.getBy(),
                        it.getReason(),
                        it.getMessage()))
            .toList();
    TextTable table = new TextTable("ENTITY", "TOKEN>", "WHEN", "WHO", "WHY", "MESSAGE");
    for (GivenUp row : rows) {
      table.add(
          row.entity(),
          Long.toString(row.token()),
          row.at(),
          oneLine(row.by()),
          oneLine(row.reason()),
          oneLine(row.message()));
    }
    print(rows, table);
    System.err.printf("Updates given up: %d.%n", rows.size());
  }

  private void print(List<?> rows, TextTable table) {
    if (json) {
      rows.forEach(row -> System.out.print(ClusterStatus.toJson(row)));
    } else {
      System.out.print(table);
    }
  }

  private static String oneLine(String text) {
    return UNPRINTABLE.trimAndCollapseFrom(text, ' ');
  }
}
