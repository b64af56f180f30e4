package io.fencepost.cli.repair;

import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.QueueControls;
import io.fencepost.protocol.QueueControl;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "retry",
    description = {
      "Offers a database its parked updates again.",
      "One that it still refuses is parked again within seconds."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost database retry pharmacy",
      "  fencepost database retry pharmacy patient-17"
    })
public final class DatabaseRetryCommand implements Callable<Integer> {
  @Mixin private Endpoints endpoints;

  @Parameters(index = "0", paramLabel = "NAME")
  private String name;

  @Parameters(index = "1", arity = "0..1", paramLabel = "ENTITY", description = "Default: all.")
  private @Nullable String entity;

  @Option(
      names = "--undecided",
      description =
          "Also runs updates that may have arrived before the fence lost tokens, whether or not they"
              + " are parked yet. Give those that the database has up first, or they take effect twice.")
  private boolean undecided;

  @Override
  public Integer call() throws InterruptedException {
    if (entity == null) {
      QueueControls.send(
          endpoints,
          name,
          shard -> QueueControl.newBuilder().setRetryParked(true).setRunUndecided(undecided));
      System.err.println("The parked updates of " + name + " are offered again.");
    } else {
      try (ParkingCalls calls = new ParkingCalls(endpoints, name)) {
        calls.tellOwner(
            entity, QueueControl.newBuilder().setRetryEntity(entity).setRunUndecided(undecided));
      }
      System.err.printf("Whatever was parked of %s is offered to %s again.%n", entity, name);
    }
    return ExitCode.OK;
  }
}
