package io.fencepost.cli.database;

import io.fencepost.cli.calls.DatabaseList;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.calls.QueueControls;
import io.fencepost.cli.text.Question;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.DatabaseCheckRequest;
import io.fencepost.protocol.QueueControl;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "create-tables",
    description = {
      "Makes Fencepost's own tables anew, empty, in a database that has lost them, and checks it."
          + " Tables that exist are left as they are.",
      "A fence table that was only renamed, or can be restored together with its data, should be"
          + " put back instead: deliveries then go on by themselves, and nothing is skipped.",
      "Otherwise pause the database, run this, give the new table its triggers and rights again,"
          + " run `fencepost database resync --only-fence-lost`, and resume it. If the database has"
          + " lost data too, run `rewind` and then `resync` instead, both with --data-went-back."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {"0:The tables are there.", "1:The check found a problem."},
    footerHeading = "%nExamples:%n",
    footer = "  fencepost database create-tables pharmacy")
final class DatabaseCreateTablesCommand implements Callable<Integer> {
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
            .setCreateTables(true)
            .build();

    question.confirm(
        "With an empty fence table, %s counts as never having had any update. One that it took but never confirmed will wait for your decision."
            .formatted(name));
    QueueControls.send(endpoints, name, shard -> QueueControl.newBuilder().setFenceWentBack(true));
    if (!checks.pass(charter, request)) {
      throw new IllegalStateException("The check of " + name + " found a problem.");
    }
    System.err.printf(
        "%1$s has its tables. If it has lost none of its data, now run `fencepost database resync %1$s --only-fence-lost`. Otherwise run `fencepost database rewind %1$s` and then the resync, both with --data-went-back.%n",
        name);
    return ExitCode.OK;
  }
}
