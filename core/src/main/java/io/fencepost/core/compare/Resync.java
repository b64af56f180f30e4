package io.fencepost.core.compare;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.CompareRequest.Deletions;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.MappedColumns;
import java.util.List;
import java.util.Optional;

/** Decides what a resync does for each entity of a page, and which it leaves to an operator. */
public record Resync(CompareRequest request, Database database) {
  private static final String RECONCILE = "`database reconcile --all --reason behind`";

  private static final String MAY_BE_CHANGED =
      "Its row may hold what someone else wrote. See "
          + RECONCILE
          + ", or resync with --replace-changed.";

  private static final String PART_IS_GONE =
      "The part that its queued events should find is lost, and a later one is queued. Decide with "
          + RECONCILE
          + ": after `--keep part` they find the row as it is.";

  private static final String ROW_IS_GONE =
      "Its row is missing, and the part that its queued events should find is no longer known. Insert the row by hand, or they will find none.";

  /** For one that {@link #isWrong}, with its oldest queued part. */
  public Optional<Repair> plan(Pair pair, NextUpdate next) {
    if (pair.mayHaveRowWithoutPart()) {
      return pair.leave(Pair.NO_PART);
    }
    return repairOf(pair, next).flatMap(repair -> ifAllowed(repair, next));
  }

  public boolean isWrong(Pair pair) {
    return pair.is(Standing.BEHIND)
        || lagsWithoutItsRow(pair)
        || (pair.is(Standing.DIFFERENT) && !pair.isSparedItsPart())
        || (pair.is(Standing.UNADOPTED) && (request.getReplaceUnadopted() || isOwn(pair)));
  }

  /** Only an operator can tell whose a row is. What the database says may come from a backup. */
  private boolean isOwn(Pair pair) {
    return request.getOnlyFenceLost()
        && pair.held() < pair.expected.confirmed()
        && pair.expected.isOwnAndOutdated();
  }

  /** Its token is right, but its oldest queued update began from a row that is not there. */
  private static boolean lagsWithoutItsRow(Pair pair) {
    return (pair.is(Standing.LAGGING) || pair.is(Standing.PARKED))
        && pair.row.getToken() == pair.expected.confirmed()
        && pair.resumption().isEmpty()
        && pair.expected.awaitsChange()
        && pair.expected.hasQueuedPart()
        && pair.holds(ByteString.EMPTY)
        && pair.row.getSince() != HeldRow.Since.UNCHANGED;
  }

  private Optional<Repair> repairOf(Pair pair, NextUpdate next) {
    RepairPlan plan = new RepairPlan(pair, next, database, request);
    // An imported row never had a token, so it seems only to lag. Any other is its courier's.
    boolean isImported = pair.held() == 0 && pair.expected.adopted();
    if (lagsWithoutItsRow(pair) && next.firstEvents().isEmpty() && !isImported) {
      return Optional.empty();
    }
    String whyLeft = lagsWithoutItsRow(pair) ? ROW_IS_GONE : PART_IS_GONE;
    return next.isDecision()
        ? Optional.of(plan.deciding())
        : plan.resuming().or(() -> pair.leave(whyLeft));
  }

  private Optional<Repair> ifAllowed(Repair repair, NextUpdate next) {
    Pair pair = repair.pair();
    if (!mayReplace(repair, next)) {
      return pair.is(Standing.DIFFERENT) ? Optional.empty() : pair.leave(MAY_BE_CHANGED);
    }
    // Where no row shows whether the database has a deleted entity, the operator must say.
    boolean isDecided =
        pair.row.hasValue()
            || request.getOnlyFenceLost()
            || request.getDeletions() == Deletions.SKIP;
    if (repair.skipsDeletion() && !isDecided) {
      pair.standAs(Standing.UNDECIDED);
      return Optional.empty();
    }
    return Optional.of(repair);
  }

  /**
   * A backup may be from before a column was mapped and adopted. If only such columns lack a
   * digest, and they hold what the part has, nothing of another's is replaced.
   */
  private boolean agreesInNewColumns(Pair pair, ByteString part) {
    HeldRow row = pair.row;
    if (row.getUnwrittenColumnsCount() == 0 || row.getChangedColumnsCount() > 0 || part.isEmpty()) {
      return false;
    }
    Database.Builder earlier = database.toBuilder();
    earlier
        .getJdbcBuilder()
        .setColumns(
            MappedColumns.without(database.getJdbc().getColumns(), row.getUnwrittenColumnsList()));
    try {
      return pair.holds(
          RowOverlay.of(
              earlier.build(), part, pair.rowSpelledAs(part), List.of(), Optional.empty()));
    } catch (IllegalArgumentException unreadable) {
      return false;
    }
  }

  private boolean mayReplace(Repair repair, NextUpdate next) {
    Pair pair = repair.pair();
    return !pair.mayHoldAnothersValues()
        || pair.holds(repair.value())
        || agreesInNewColumns(pair, repair.value())
        || next.replacedPart().filter(pair::holds).isPresent()
        || isOwn(pair)
        || (pair.is(Standing.UNADOPTED)
            ? request.getReplaceUnadopted()
            : request.getReplaceChanged());
  }
}
