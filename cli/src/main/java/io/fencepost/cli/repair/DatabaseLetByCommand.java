package io.fencepost.cli.repair;

import io.fencepost.cli.calls.Endpoints;
import io.fencepost.node.status.ClusterStatus.HoldingUpdate;
import io.fencepost.protocol.LetBy;
import io.fencepost.protocol.QueueControl;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "let-by",
    description = {
      "Lets other entities' updates pass one that is locked or keeps failing, in a database that"
          + " gets its updates in the order of their commits.",
      "That update is parked as FAILING and still tried, but it may then ARRIVE AFTER LATER ONES. So"
          + " a key may refuse it or them, and a row that entities share may end with an older value."
          + " Mend the cause instead, if you can.",
      "It exits with 1 unless `database parked` lists the entity as HOLDING."
    },
    footerHeading = "%nExample:%n",
    footer = "  fencepost database let-by ward patient-17")
public final class DatabaseLetByCommand implements Callable<Integer> {
  /** It is parked at its next try, and a try may last as long as a call to the database. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final long PAUSE_MILLIS = 200;

  @Mixin private Endpoints endpoints;

  @Parameters(index = "0", paramLabel = "NAME")
  private String name;

  @Parameters(index = "1", paramLabel = "ENTITY")
  private String entity;

  @Override
  public Integer call() throws InterruptedException {
    try (ParkingCalls calls = new ParkingCalls(endpoints, name)) {
      long token =
          holdingToken(calls)
              .orElseThrow(
                  () ->
                      new IllegalStateException(
                          "Nothing was changed: no update of %s holds others back. See `fencepost database parked %s`."
                              .formatted(entity, name)));
      LetBy.Builder word = LetBy.newBuilder().setEntity(entity).setToken(token);
      calls.tellOwner(entity, QueueControl.newBuilder().setLetBy(word));
      long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
      while (holdingToken(calls).equals(Optional.of(token)) && System.nanoTime() < deadlineNanos) {
        Thread.sleep(PAUSE_MILLIS);
      }
      System.err.printf(
          "Others may now pass the update %d of %s. It stays parked until %s takes it, or you give it up.%n",
          token, entity, name);
    }
    return ExitCode.OK;
  }

  private Optional<Long> holdingToken(ParkingCalls calls) throws InterruptedException {
    return calls.holdingUpdates().stream()
        .filter(it -> it.entity().equals(entity))
        .map(HoldingUpdate::token)
        .findAny();
  }
}
