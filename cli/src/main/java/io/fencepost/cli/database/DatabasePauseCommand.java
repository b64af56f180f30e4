package io.fencepost.cli.database;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.fencepost.cli.Main;
import io.fencepost.cli.calls.DatabaseList;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.calls.QueueControls;
import io.fencepost.cli.repair.ComparisonCalls;
import io.fencepost.cli.text.TextTable;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.DatabaseCheckRequest;
import io.fencepost.protocol.DatabaseCheckResponse;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeStanding;
import io.fencepost.targets.Findings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "pause",
    description =
        "Holds all deliveries to a database, and waits for those under way. Its updates are kept.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:It is paused.",
      "1:Some shard has no leader, or a transaction is still open in the database.",
      "3:It is paused, but a delivery may yet take effect, since some node or the database has not answered."
    },
    footerHeading = "%nExample:%n",
    footer = "  fencepost database pause pharmacy")
final class DatabasePauseCommand implements Callable<Integer> {
  private static final String UNCONFIRMED =
      "%s is paused, but do not restore it yet. %s did not confirm the pause, and may be a frozen"
          + " leader that delivers when it wakes. Run this again once every node is up and upgraded."
          + " Or make sure that those are stopped, and add --stopped=%s.%n";

  private static final String UNSETTLED =
      "%s is paused, but it has not confirmed all its updates, and may still be committing one."
          + " Restore it only once this succeeds, or once its server has been stopped.%n";

  @Mixin private Endpoints endpoints;

  @Parameters(paramLabel = "NAME")
  private String name;

  // It lets a pause succeed beside a silent node. It is off because a node that has only frozen may
  // wake and deliver. Give it for one whose process you know to have ended. No gain was measured.
  // See journal/bugs/N420-pause-rested-on-a-clock.md.
  @Option(
      names = "--stopped",
      paramLabel = "NODE",
      description = "You have made sure that this node is stopped, so it need not confirm.")
  private List<String> stopped = new ArrayList<>();

  @Override
  public Integer call() throws InterruptedException {
    QueueControls.pause(endpoints, name);
    Map<String, List<Finding>> answers = markPause();
    List<Finding> outcomes =
        answers.values().stream()
            .flatMap(List::stream)
            .filter(it -> it.getSubject().equals(Findings.PAUSE))
            .toList();
    boolean isMarked = outcomes.stream().anyMatch(it -> it.getLevel() == Finding.Level.GOOD);
    if (!isMarked) {
      Optional<Finding> worst = outcomes.stream().max(Comparator.comparing(Finding::getLevel));
      if (worst.filter(it -> it.getLevel() == Finding.Level.PROBLEM).isPresent()) {
        throw new IllegalStateException(
            "%s is paused, but not yet at rest. %s".formatted(name, worst.get().getDetail()));
      }
      System.err.printf(
          "Its fence was not reached, so what was sent to it before may yet take effect. Run this again once it answers. %s%n",
          worst
              .map(Finding::getDetail)
              .map(TextTable::printable)
              .orElse("No node of this version has answered."));
    }
    Set<String> unsure = Maps.filterValues(answers, it -> !confirmsRest(it)).keySet();
    if (!unsure.isEmpty()) {
      System.err.printf(
          UNCONFIRMED, name, String.join(" and ", unsure), String.join(" --stopped=", unsure));
      return Main.OUTCOME_UNKNOWN;
    }
    if (!isMarked && !hasConfirmedAll()) {
      System.err.printf(UNSETTLED, name);
      return Main.OUTCOME_UNKNOWN;
    }
    System.err.println(name + " is paused.");
    return ExitCode.OK;
  }

  /** Any leader, also an earlier one, may have sent an update that is still queued. */
  private boolean hasConfirmedAll() throws InterruptedException {
    try (ComparisonCalls calls = new ComparisonCalls(endpoints)) {
      return calls.queue(name).pending() == 0;
    }
  }

  private static boolean confirmsRest(List<Finding> answer) {
    return answer.stream()
        .anyMatch(
            it -> it.getSubject().equals(Findings.REST) && it.getLevel() == Finding.Level.GOOD);
  }

  /**
   * A deposed leader hears nothing from the log, so each node is asked, and the database is made to
   * refuse it. Returns the findings of each node that may be running, and none for a silent one.
   */
  private Map<String, List<Finding>> markPause() throws InterruptedException {
    try (NodeLinks links = new NodeLinks()) {
      Map<Member, Boolean> roll = links.roll(endpoints.addresses(), stopped);
      List<Member> answering = roll.keySet().stream().filter(roll::get).toList();
      Charter charter =
          answering.stream()
              .map(it -> links.charter(List.of(it.getAddress())))
              .max(Comparator.comparingLong(Charter::getVersion))
              .orElseGet(() -> links.charter(endpoints.addresses()));
      DatabaseCheckRequest request =
          DatabaseCheckRequest.newBuilder()
              .setDatabase(DatabaseList.named(name, charter))
              .setMarkPause(true)
              .build();
      Map<String, List<Finding>> answers = new TreeMap<>();
      roll.keySet().forEach(node -> answers.put(node.getName(), List.of()));
      stopped.forEach(answers::remove);
      charter.getStandingsList().stream()
          .filter(it -> it.getState() == NodeStanding.State.GONE)
          .forEach(it -> answers.remove(it.getName()));
      Map<Member, Future<DatabaseCheckResponse>> calls =
          Maps.toMap(answering, it -> links.databaseCheck(it.getAddress()).check(request));
      // Each is awaited, or its mark could be written in the middle of a restore.
      for (Member node : answering) {
        try {
          answers.put(node.getName(), requireNonNull(calls.get(node)).get().getFindingsList());
        } catch (ExecutionException silent) {
          answers.put(node.getName(), List.of());
        }
      }
      return answers;
    }
  }
}
