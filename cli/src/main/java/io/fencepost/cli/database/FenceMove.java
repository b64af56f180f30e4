package io.fencepost.cli.database;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.DatabaseSpec;
import picocli.CommandLine.Option;

/**
 * Of a database that cannot be read, only the fence tells which entities it holds. With an empty
 * one in its place, their parts would pass for absent, and old orders would be placed again.
 */
final class FenceMove {
  // It lets two databases that share a fence by mistake be parted. It is off because only an
  // operator can know whose the tokens are. Give it if none is about this database's tables. No
  // gain was measured. See journal/reading-statements.md.
  @Option(
      names = "--empty",
      description =
          "Vouches that no cluster has ever written this database's tables, so that it may leave another's fence for an empty one.")
  private boolean empty;

  void requireNothingHidden(Charter charter, Database before, Database after)
      throws InterruptedException {
    boolean leavesItsRows =
        DatabaseSpec.mapsOtherRows(before, after)
            && (after.getMovedToEmptyTable()
                || after.getJdbc().getWayCase() == JdbcOptions.WayCase.WAY_NOT_SET);
    if (!empty
        && before.getImporting()
        && leavesItsRows
        && Contents.of(before, charter) != Contents.NOTHING) {
      throw new IllegalStateException(
          "Nothing was changed. With another table, the rows that are not adopted yet would pass for absent. Let `fencepost import` end first. If the present table was named by mistake, give --empty.");
    }
    if (empty || !DatabaseSpec.givesOnlyTokens(after)) {
      return;
    }
    if (before.getImporting() && !DatabaseSpec.givesOnlyTokens(before)) {
      throw new IllegalStateException(
          "Nothing was changed. Without read and keys, the rows that are not adopted yet would pass for absent. Let `fencepost import` end first.");
    }
    if (DatabaseSpec.fences(after).equals(DatabaseSpec.fences(before))) {
      return;
    }
    Contents left = Contents.of(before, charter);
    boolean mayHide =
        left == Contents.ANOTHERS || (before.getImporting() && left != Contents.NOTHING);
    if (mayHide && Contents.of(after.toBuilder().clearId().build(), charter) != Contents.SOME) {
      throw new IllegalStateException(
          "Nothing was changed. Only its present fence tells which entities it holds, so with an empty one their parts would pass for absent. See \"A fence is another's\" in docs/recovery.md. If no cluster has ever written its tables, give --empty.");
    }
  }
}
