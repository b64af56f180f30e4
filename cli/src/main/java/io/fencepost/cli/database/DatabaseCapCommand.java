package io.fencepost.cli.database;

import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.QueueControls;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.QueueControl;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "cap",
    description = "Limits how fast a database's backlog is delivered.",
    footerHeading = "%nExample:%n",
    footer = "  fencepost database cap pharmacy 20000")
final class DatabaseCapCommand implements Callable<Integer> {
  @Mixin private Endpoints endpoints;

  @Parameters(index = "0", paramLabel = "NAME")
  private String name;

  @Parameters(
      index = "1",
      paramLabel = "RATE",
      description =
          "Updates a second, shared by the shards, each of which gets at least 1. 0 lifts the cap.")
  private int rate;

  @Override
  public Integer call() throws InterruptedException {
    if (rate < 0) {
      throw new IllegalArgumentException("The rate cannot be negative. Give 0 to lift the cap.");
    }
    QueueControls.send(
        endpoints,
        name,
        shard ->
            QueueControl.newBuilder()
                .setCatchUpCap(
                    rate == 0 ? 0 : shareOf(rate, shard.range().from(), shard.range().until())));
    System.err.println(
        name + (rate == 0 ? " has no cap." : " is capped at " + rate + " a second."));
    return ExitCode.OK;
  }

  /** Both ends are rounded, and not the width, so that the shares add up to the rate. */
  static int shareOf(int rate, long fromHash, long untilHash) {
    return (int) Math.max(1, rate * untilHash / KeyHash.SPACE - rate * fromHash / KeyHash.SPACE);
  }
}
