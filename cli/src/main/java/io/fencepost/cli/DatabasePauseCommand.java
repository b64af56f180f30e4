package io.fencepost.cli;

import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.DatabaseCheckRequest;
import io.fencepost.protocol.DatabaseCheckResponse;
import io.fencepost.protocol.Finding;
import io.fencepost.targets.Findings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "pause",
    description =
        "Holds all deliveries to a database, and waits for those under way. Its updates are kept.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:It is paused.",
      "1:Some shard has no leader, or a transaction is still open in the database."
    },
    footerHeading = "%nExample:%n",
    footer = "  fencepost database pause pharmacy")
final class DatabasePauseCommand implements Callable<Integer> {
  @Mixin private Endpoints endpoints;

  @Parameters(paramLabel = "NAME")
  private String name;

  @Override
  public Integer call() throws InterruptedException {
    QueueControls.pause(endpoints, name);
    List<Finding> outcomes = markPause();
    if (outcomes.stream().noneMatch(it -> it.getLevel() == Finding.Level.GOOD)) {
      Optional<Finding> worst = outcomes.stream().max(Comparator.comparing(Finding::getLevel));
      if (worst.filter(it -> it.getLevel() == Finding.Level.PROBLEM).isPresent()) {
        throw new IllegalStateException(
            "%s is paused, but not yet at rest. %s".formatted(name, worst.get().getDetail()));
      }
      System.err.printf(
          "Its fence was not reached, so a deposed leader is not shut out. Run this again once it answers. %s%n",
          worst
              .map(Finding::getDetail)
              .map(TextTable::printable)
              .orElse("No node of this version has answered."));
    }
    System.err.println(name + " is paused.");
    return ExitCode.OK;
  }

  /** A deposed leader hears nothing from the log, so the database itself has to refuse it. */
  private List<Finding> markPause() throws InterruptedException {
    List<ClusterStatus.Node> nodes = new StatusSource(endpoints).fetch().nodes();
    List<String> addresses =
        nodes.stream()
            .filter(it -> !it.state().equals("unreachable"))
            .map(ClusterStatus.Node::address)
            .toList();
    try (NodeLinks links = new NodeLinks()) {
      Charter charter = links.newestCharter(addresses);
      DatabaseCheckRequest request =
          DatabaseCheckRequest.newBuilder()
              .setDatabase(DatabaseList.named(name, charter))
              .setMarkPause(true)
              .build();
      var calls = addresses.stream().map(it -> links.databaseCheck(it).check(request)).toList();
      List<Finding> outcomes = new ArrayList<>();
      // Each is awaited, or its mark could be written in the middle of a restore.
      for (Future<DatabaseCheckResponse> call : calls) {
        try {
          outcomes.addAll(call.get().getFindingsList());
        } catch (ExecutionException silent) {
          // One node's mark is enough.
        }
      }
      return outcomes.stream().filter(it -> it.getSubject().equals(Findings.PAUSE)).toList();
    }
  }
}
