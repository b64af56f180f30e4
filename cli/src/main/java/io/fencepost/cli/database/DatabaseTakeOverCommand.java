package io.fencepost.cli.database;

import io.fencepost.cli.calls.DatabaseList;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.text.Question;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.DatabaseCheckRequest;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "take-over",
    description = {
      "Makes another database's or cluster's fence this database's own, and checks it."
          + " Stop the other one first: it can never write there again.",
      "Two departments that share one database need no take-over. Give each its own fence_table.",
      "A fence that holds tokens is taken over only for a database that is importing and"
          + " has no backlog. Each entity's tokens then go on above the one in the fence.",
      "Afterwards run `fencepost import`. See \"A fence is another's\" in docs/recovery.md."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:The fence is this database's.",
      "1:It was refused, or the check found a problem."
    },
    footerHeading = "%nExamples:%n",
    footer = "  fencepost database take-over pharmacy")
final class DatabaseTakeOverCommand implements Callable<Integer> {
  @Mixin private Endpoints endpoints;
  @Mixin private DatabaseChecks checks;
  @Mixin private Question question;

  @Parameters(paramLabel = "NAME")
  private String name;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Charter charter;
    try (NodeLinks links = new NodeLinks()) {
      charter = links.newestCharter(endpoints.addresses());
    }
    DatabaseCheckRequest request =
        DatabaseCheckRequest.newBuilder()
            .setDatabase(DatabaseList.named(name, charter))
            .setTakeOver(true)
            .build();
    question.confirm("Whoever has used the fence of %s will be shut out of it.".formatted(name));
    if (!checks.pass(charter, request)) {
      throw new IllegalStateException("The check of " + name + " found a problem.");
    }
    System.err.printf("The fence of %s is its own.%n", name);
    return ExitCode.OK;
  }
}
