package io.fencepost.cli.repair;

import io.fencepost.cli.calls.Endpoints;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Stake;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "give-up",
    description = {
      "Gives up one update that a database rejected or keeps failing at, so that the entity's later updates go on.",
      "The database gets that update's token without its part or its events. To keep the events, use `database reconcile` instead. The coordinator's record keeps the value, so the two differ until the entity's next update for this database. Who gave it up, when and why stay listed in `database parked --given-up`.",
      "It cannot be undone, and running it twice does no more than once. It exits with 1 if that update is not parked as REJECTED, CONFLICT, UNDECIDED or FAILING, or if no leader answered."
    },
    footerHeading = "%nExample:%n",
    footer =
        "  fencepost database give-up pharmacy patient-17 --token 1042 --reason 'Dose entered in the wrong unit' --yes")
public final class DatabaseGiveUpCommand implements Callable<Integer> {
  private static final String AT_STAKE =
      " EVENTS THAT WOULD NEVER RUN: %d. If only its part is wrong, correct that and run `fencepost database reconcile %s ENTITY`, which keeps them.";

  @Mixin private Endpoints endpoints;

  @Parameters(index = "0", paramLabel = "NAME")
  private String name;

  @Parameters(index = "1", paramLabel = "ENTITY")
  private String entity;

  @Option(
      names = "--token",
      required = true,
      paramLabel = "T",
      description = "Of the parked update, as `database parked` shows it.")
  private long token;

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "Why. It is kept.")
  private String reason;

  @Option(
      names = "--by",
      paramLabel = "WHO",
      defaultValue = "${sys:user.name}",
      description = "Who decided. Default: your login name.")
  private String by;

  // It frees the updates behind this one. It is off because the database never gets this one. Give
  // it if the cause cannot be repaired. No gain was measured. See journal/witness.md.
  @Option(names = "--yes", description = "Confirms that the database is to go without this update.")
  private boolean yes;

  @Override
  public Integer call() throws InterruptedException {
    GiveUp.Builder wish =
        GiveUp.newBuilder().setEntity(entity).setToken(token).setBy(by).setReason(reason);
    try (ParkingCalls calls = new ParkingCalls(endpoints, name)) {
      long events = calls.stakeOf(entity, token).map(Stake::getEvents).orElse(0L);
      if (!yes) {
        throw new IllegalArgumentException(
            "%1$s would never get the data of update %2$d of %3$s.%4$s To deliver it after all, repair the database and run `fencepost database retry %1$s`. To give it up, add --yes."
                .formatted(
                    name, token, entity, events == 0 ? "" : AT_STAKE.formatted(events, name)));
      }
      calls.tellOwner(entity, QueueControl.newBuilder().setGiveUp(wish));
      if (events > 0) {
        System.err.printf(
            "EVENTS THAT NEVER RUN: %d. Send again those that are still wanted.%n", events);
      }
    }
    System.err.printf(
        "Update %d of %s is given up: %s gets its token without its data. The coordinator's record keeps the value, and later updates build on it, so correct it there if it is wrong.%n",
        token, entity, name);
    return ExitCode.OK;
  }
}
