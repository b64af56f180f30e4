package io.fencepost.node.compare;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.fencepost.core.compare.NextUpdate;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.CompareRequest.Deletions;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.OwnStatements;
import io.fencepost.targets.Target;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Decides what a resync does for each entity of a page, and which it leaves to an operator. */
record Resync(CompareRequest request, Database database) {
  private static final String RECONCILE = "`database reconcile --all --reason behind`";

  private static final String MAY_BE_CHANGED =
      "Its row may hold what someone else wrote. See "
          + RECONCILE
          + ", or resync with --replace-changed.";

  private static final String PART_IS_GONE =
      "The part that its queued events should find is lost, and a later one is queued. Decide with "
          + RECONCILE
          + ": after `--keep part` they find the later one.";

  private static final String ROW_IS_GONE =
      "Its row is missing, and the part that its queued events should find is no longer known. Insert the row by hand, or they will find none.";

  private static final String OUT_OF_ORDER =
      "Keys tie its queued updates to other entities', and `restore` would have to write one out of their order. Allow that with "
          + RECONCILE
          + " and `--keep part`.";

  /** Does nothing unless the request says so. It answers as {@link Restorer#repair} does. */
  CompletableFuture<List<Pair>> run(List<Pair> pairs, Restorer restorer, Target target) {
    List<Pair> wrong = pairs.stream().filter(it -> request.getRestore() && isWrong(it)).toList();
    CompletableFuture<Boolean> ties =
        wrong.stream().anyMatch(Pair::hasQueued) ? target.isTied() : completedFuture(false);
    return ties.thenCompose(
        isTied ->
            restorer.repair(
                wrong, it -> it.row.getToken(), (pair, next) -> plan(pair, next, isTied)));
  }

  Optional<Repair> plan(Pair pair, NextUpdate next, boolean isTied) {
    if (pair.mayHaveRowWithoutPart()) {
      return pair.leave(Pair.NO_PART);
    }
    return repairOf(pair, next, isTied).flatMap(repair -> ifAllowed(repair, next));
  }

  private boolean isWrong(Pair pair) {
    return pair.is(Standing.BEHIND)
        || lagsWithoutItsRow(pair)
        || (pair.is(Standing.DIFFERENT) && !pair.isSparedItsPart())
        || (pair.is(Standing.UNADOPTED) && (request.getReplaceUnadopted() || isOwn(pair)));
  }

  /** Only an operator can tell whose a row is. What the database says may come from a backup. */
  private boolean isOwn(Pair pair) {
    return request.getOnlyFenceLost()
        && pair.row.getToken() == 0
        && pair.expected.isOwnAndOutdated();
  }

  /** Its token is right, but its oldest queued update began from a row that is not there. */
  private static boolean lagsWithoutItsRow(Pair pair) {
    return (pair.is(Standing.LAGGING) || pair.is(Standing.PARKED))
        && pair.row.getToken() == pair.expected.confirmed()
        && pair.expected.awaitsChange()
        && pair.expected.hasQueuedPart()
        && pair.holds(ByteString.EMPTY)
        && pair.row.getSince() != HeldRow.Since.UNCHANGED;
  }

  private Optional<Repair> repairOf(Pair pair, NextUpdate next, boolean isTied) {
    boolean wentBack = pair.row.getToken() < pair.expected.confirmed();
    if (next.beginsWithEvents() && (wentBack || !pair.is(Standing.UNADOPTED))) {
      return Repair.resuming(pair, next, database, request)
          .or(() -> pair.leave(wentBack ? PART_IS_GONE : ROW_IS_GONE));
    }
    // An imported row never had a token, so it seems only to lag. Any other is its courier's.
    boolean isImported =
        pair.row.getToken() == 0 && pair.expected.adopted() && !database.getJdbc().hasStatements();
    if (lagsWithoutItsRow(pair) && !isImported) {
      return Optional.empty();
    }
    if (isTied && wentBack && next.update().isPresent() && !next.isDecision()) {
      return setsWholeState(next)
          ? Optional.of(Repair.resumingFromRow(pair, database, request))
          : pair.leave(OUT_OF_ORDER);
    }
    return Optional.of(Repair.restoring(pair, next, /* asEvent= */ true, database, request));
  }

  /** Whether that update leaves the right row whatever it finds, when its courier delivers it. */
  private boolean setsWholeState(NextUpdate next) {
    OwnStatements own = database.getJdbc().getStatements();
    boolean runsDelete =
        !own.getDelete().isBlank() && next.update().orElseThrow().value().isEmpty();
    return own.getWrite().equals(own.getRestore()) && !runsDelete;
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
    if (repair.skipsDeletion(database) && !isDecided) {
      pair.standAs(Standing.UNDECIDED);
      return Optional.empty();
    }
    return Optional.of(repair);
  }

  private boolean mayReplace(Repair repair, NextUpdate next) {
    Pair pair = repair.pair();
    return !pair.mayHoldAnothersValues()
        || pair.holds(repair.write().getValue())
        || next.replacedPart().filter(pair::holds).isPresent()
        || isOwn(pair)
        || (pair.is(Standing.UNADOPTED)
            ? request.getReplaceUnadopted()
            : request.getReplaceChanged());
  }
}
