package io.fencepost.cli.cluster;

import com.google.common.base.Throwables;
import io.fencepost.cli.calls.DatabaseList;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.database.ImportCommand;
import io.fencepost.cli.text.TextTable;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.targets.DatabaseSpec;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Ends the imports that an override begins, during which every request asks the databases. */
public record OverrideImports(Endpoints endpoints) {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final String LEFT =
      "Once every shard serves and the database answers, run `fencepost import` for %s. Until then, its earlier parts are unknown whenever it cannot be read.%n";

  /** The override has succeeded, so whatever fails here is only left to the operator. */
  void runAllBut(List<String> silent) throws InterruptedException {
    try (DatabaseList list = new DatabaseList(endpoints)) {
      if (!list.await(Charter.getDefaultInstance(), PATIENCE, any -> true)) {
        System.err.printf(LEFT, "each database");
        return;
      }
      for (Database database : list.charter().getDatabasesList()) {
        String name = database.getName();
        if (silent.contains(name) || !imports(name)) {
          System.err.printf(LEFT, name);
        }
      }
    } catch (RuntimeException unplaced) {
      System.err.printf(LEFT, "each database");
    }
  }

  /** A row that cannot be read cannot be adopted, so only an operator's word ends that doubt. */
  public void keepAllPartsOf(String name) throws InterruptedException {
    try (DatabaseList list = new DatabaseList(endpoints)) {
      Database database = DatabaseList.named(name, list.charter());
      if (DatabaseSpec.givesOnlyTokens(database) && database.getOverriddenThrough() > 0) {
        list.update(name, Database.Builder::clearOverriddenThrough);
      }
    }
  }

  private boolean imports(String name) throws InterruptedException {
    try {
      return ImportCommand.of(endpoints, name).waitingAtMost(PATIENCE).call() == 0;
    } catch (RuntimeException | ExecutionException failed) {
      System.err.println(
          TextTable.printable(name + ": " + Throwables.getRootCause(failed).getMessage()));
      return false;
    }
  }
}
