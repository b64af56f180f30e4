package io.fencepost.cli.database;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.text.TextTable;
import io.fencepost.protocol.Database;
import io.fencepost.targets.DatabaseSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * A new cluster's records are empty, which is the truth only about a database that is empty too. So
 * any other begins as importing, and its parts are unknown until they are adopted.
 */
public record FirstLook(NodeLinks links, String node, List<String> vouchedEmpty) {
  /** Well below the checks that a node takes at once. */
  private static final int AT_ONCE = 6;

  public List<Database> marked(List<Database> databases)
      throws InterruptedException, ExecutionException {
    ExecutorService threads =
        Executors.newFixedThreadPool(AT_ONCE, new ThreadFactoryBuilder().setDaemon(true).build());
    try {
      List<Future<Database>> looks = new ArrayList<>();
      EarlierTokens tokens = new EarlierTokens(links, List.of(node));
      databases.forEach(it -> looks.add(threads.submit(() -> tokens.notedIn(marked(it)))));
      List<Database> marked = new ArrayList<>();
      for (Future<Database> look : looks) {
        marked.add(look.get());
      }
      return marked;
    } finally {
      threads.shutdownNow();
    }
  }

  private Database marked(Database database) throws InterruptedException {
    if (vouchedEmpty.contains(database.getName())
        || (database.getImporting() && !DatabaseSpec.givesOnlyTokens(database))) {
      return database;
    }
    Contents found =
        Contents.of(
            database.toBuilder().clearId().build(),
            links,
            node,
            why -> System.err.println(database.getName() + ": " + TextTable.printable(why)));
    if (database.getImporting()) {
      if (found == Contents.NOTHING) {
        throw new IllegalArgumentException(DatabaseSpec.whyNotImportable(database));
      }
      return database;
    }
    if (found == Contents.NOTHING) {
      return database;
    }
    System.err.printf(
        "%s %s, so it begins as importing. Run `fencepost import %1$s`, after `fencepost database take-over %1$s` if another cluster has written to it.%n",
        database.getName(),
        found == Contents.UNKNOWN ? "could not be looked at" : "holds rows or tokens");
    return database.toBuilder().setImporting(true).build();
  }
}
