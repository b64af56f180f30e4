package io.fencepost.cli.repair;

import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "verify",
    description = {
      "Compares a database with the coordinator, entity by entity, while updates go on.",
      "It changes no data. An entity whose updates are still on their way is no difference. If"
          + " nothing differs, it clears the alarm that the database went back in time."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:The database agrees with the coordinator.",
      "1:The comparison could not be finished.",
      "2:The command line is wrong.",
      "3:Some entities are behind, different, unchecked, ahead, unadopted or unknown.",
      "4:Nothing else is wrong, but the database lacks updates that are parked.",
      "5:Nothing else is wrong, but it has lost updates for good. See `database lost`."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  fencepost database verify pharmacy",
      "  fencepost database verify pharmacy --rate 20000 --show 100 --json"
    })
public final class DatabaseVerifyCommand implements Callable<Integer> {
  @Mixin private Verification verification;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    return verification.verify();
  }
}
