package io.fencepost.core.compare;

import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.ParkedChain.Reason;
import io.fencepost.protocol.Resumption;
import io.fencepost.protocol.SeenRow;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Decides what each step of {@code database reconcile} does for an entity.
 *
 * @param shown the row that the operator has seen. No step replaces another value
 */
public record Reconciling(Database database, Function<Pair, SeenRow> shown) {
  private static final String NO_STATE =
      "The row that its queued events should find cannot be made. Decide with --value.";

  private static final String ONLY_EVENTS =
      "Only events are queued, and no part can stand for the one that is refused. Mend the database and retry it, or give it up.";

  /** The token above which {@link #passOver} needs the next part to be looked for. */
  public static long belowLatestPart(Pair pair) {
    return Math.max(pair.held(), pair.expected.valueToken() - 1);
  }

  public Optional<Repair> keepPart(Pair pair, NextUpdate next) {
    if (pair.mayHaveRowWithoutPart()) {
      return pair.leave(Pair.NO_PART);
    }
    // A row that is ahead of all that was committed can take nothing but a decision.
    if (pair.is(Standing.AHEAD)
        && next.oldest().isEmpty()
        && pair.expected.token() <= pair.held()) {
      return Optional.empty();
    }
    RepairPlan plan = planFor(pair, next);
    if (next.isDecision()) {
      return ifShown(plan.deciding());
    }
    return plan.resuming()
        .or(() -> next.update().map(later -> plan.resumingFromRow()))
        .or(() -> pair.leave(NO_STATE))
        .flatMap(this::ifShown);
  }

  public Optional<Repair> passOver(Pair pair, NextUpdate next) {
    if (next.update().isPresent()) {
      return ifShown(planFor(pair, next).deciding());
    }
    boolean isRefused = pair.hasAnyOf(List.of(Reason.CONFLICT, Reason.REJECTED));
    return isRefused && next.firstEvents().isPresent()
        ? pair.leave(ONLY_EVENTS)
        : keepPart(pair, next);
  }

  /** Where the updates before a decision are free to arrive, they are left to do so. */
  public Optional<Repair> finish(Pair pair, NextUpdate next) {
    boolean isBlocked = pair.reason() != Reason.REASON_UNSPECIFIED;
    return next.isDecision() && (isBlocked || next.before().updates() == 0)
        ? ifShown(planFor(pair, next).deciding())
        : Optional.empty();
  }

  /** The database takes the oldest only if it still holds the token that was read. */
  public Optional<Repair> bridge(Pair pair, NextUpdate next) {
    boolean losesNothing = !next.isDecision() && next.before().updates() == 0;
    return next.oldest()
        .filter(oldest -> pair.hasAnyOf(List.of(Reason.DATABASE_AHEAD)) && losesNothing)
        .flatMap(oldest -> ifShown(bridging(pair, oldest)));
  }

  private static Repair bridging(Pair pair, QueueEntry oldest) {
    Resumption note =
        Resumption.newBuilder()
            .setEntity(pair.entity())
            .setToken(oldest.token())
            .setFollows(pair.held())
            .setRowHash(pair.seen().getValueHash())
            .setReason(Reason.DATABASE_AHEAD)
            .build();
    return new Repair(pair, Optional.empty(), Optional.of(note), oldest.value(), List.of(), false);
  }

  private RepairPlan planFor(Pair pair, NextUpdate next) {
    return new RepairPlan(pair, next, database, CompareRequest.getDefaultInstance());
  }

  private Optional<Repair> ifShown(Repair repair) {
    Pair pair = repair.pair();
    if (shown.apply(pair).getValueHash().equals(pair.seen().getValueHash())
        || pair.holds(repair.value())) {
      return Optional.of(repair);
    }
    pair.noteOvertaken("Someone else has changed the row since it was shown.");
    return Optional.empty();
  }
}
