package io.fencepost.cli.database;

import io.fencepost.cli.calls.DatabaseList;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.calls.StatusSource;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.PlacementChange;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    description = {
      "Has every node test a database's connection, rights, mapping and durable commits.",
      "It may be a listed one, with or without changes, or one that is yet to be added. Nothing is changed."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:No problem was found. There may be warnings.",
      "1:There is a problem, or deliveries to it are failing."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost database check pharmacy",
      "  fencepost database check lab jdbc:postgresql://lab-db/lab --options lab.json"
    })
final class DatabaseCheckCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final long PAUSE_MILLIS = 250;

  @Mixin private Endpoints endpoints;
  @Mixin private DatabaseOptions options;
  @Mixin private DatabaseChecks checks;

  @Parameters(index = "0", paramLabel = "NAME")
  private String name;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "ADDRESS",
      description = "Default: the listed one.")
  private @Nullable String address;

  @Option(names = "--import", description = "As for `add`: a new one may hold rows already.")
  private boolean importing;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Charter charter = charter();
    boolean isNew =
        address != null
            && charter.getDatabasesList().stream().noneMatch(it -> it.getName().equals(name));
    Database.Builder proposed =
        isNew ? Database.newBuilder().setName(name) : DatabaseList.named(name, charter).toBuilder();
    Optional.ofNullable(address).ifPresent(proposed::setAddress);
    Database database = options.appliedTo(proposed);
    PlacementChange.Builder wish = PlacementChange.newBuilder();
    DatabaseList.foresee(
        charter, isNew ? wish.setAddDatabase(database) : wish.setReplaceDatabase(database));
    var request = DatabaseChecks.requestFor(charter, database, isNew && !importing);
    if (!checks.pass(charter, request.setChangesNothing(true).build())) {
      throw new IllegalStateException("The check of " + name + " found a problem.");
    }
    if (charter.getDatabasesList().contains(database)) {
      requireDeliveries();
    }
    return ExitCode.OK;
  }

  /**
   * A check runs none of a department's code, so only deliveries can tell whether that works. One
   * that has just been mended is given time for its next try.
   */
  private void requireDeliveries() throws InterruptedException {
    StatusSource status = new StatusSource(endpoints);
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    for (Optional<String> failure; (failure = failureIn(status.fetch())).isPresent(); ) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException("Deliveries to " + name + " are failing: " + failure.get());
      }
      Thread.sleep(PAUSE_MILLIS);
    }
  }

  private Optional<String> failureIn(ClusterStatus status) {
    return status.databases().stream()
        .filter(it -> it.name().equals(name) && !it.state().equals("paused"))
        .findAny()
        .map(
            it ->
                it.parkedChains().stream()
                            .anyMatch(
                                chain -> chain.reason().equals(ParkedChain.Reason.FAILING.name()))
                        && it.lastError() == null
                    ? "Updates are parked because they kept failing. See `fencepost status`."
                    : it.lastError());
  }

  private Charter charter() {
    try (NodeLinks links = new NodeLinks()) {
      return links.newestCharter(endpoints.addresses());
    }
  }
}
