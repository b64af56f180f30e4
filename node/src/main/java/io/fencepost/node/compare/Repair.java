package io.fencepost.node.compare;

import io.fencepost.core.compare.Expected;
import io.fencepost.core.compare.NextUpdate;
import io.fencepost.core.compare.NextUpdate.Passed;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.CompareRequest.Deletions;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Write;
import io.fencepost.targets.SeenRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One write that puts an entity's row right, and the acknowledged updates that the database will
 * never get once it has taken that write. Every repair is made here, so that none leaves those out.
 *
 * <p>The write is a committed value under its own token, and holds only for the row that was read.
 * It carries the events of the queued updates that it goes past.
 */
record Repair(Pair pair, Write write, List<Loss> losses) {
  Repair {
    write = write.toBuilder().setSeen(SeenRows.of(pair.row)).build();
  }

  /**
   * Sets the state that the oldest queued update began from, and leaves all that is queued to its
   * courier. Empty if that state is no longer known.
   */
  static Optional<Repair> resuming(
      Pair pair, NextUpdate queued, Database database, CompareRequest word) {
    Expected expected = pair.expected.withReached(pair.row.getToken());
    boolean rightlyHasNoRow =
        queued.oldest().filter(QueueEntry::first).isPresent()
            && pair.row.getValue().isEmpty()
            && (pair.row.hasValue() || pair.row.getToken() == 0);
    if (!expected.hasQueuedPart() || hasLostOnlyItsToken(pair, word) || rightlyHasNoRow) {
      return Optional.of(setting(expected.asConfirmed(), pair, queued, database, word));
    }
    return queued
        .replacedPart()
        .map(
            part ->
                pair.holds(part) && pair.row.getSince() == HeldRow.Since.UNCHANGED
                    ? expected.asConfirmed()
                    : expected.asConfirmed(part))
        .map(state -> setting(state, pair, queued, database, word));
  }

  /**
   * Has the queued updates go on from the row as it is. The oldest must write all of it, and will
   * not take what it finds for someone else's change.
   */
  static Repair resumingFromRow(Pair pair, Database database, CompareRequest word) {
    Expected state =
        pair.row.getSince() == HeldRow.Since.CHANGED
            ? pair.expected.asConfirmed(pair.row.getValue())
            : pair.expected.asConfirmed();
    return setting(state, pair, NextUpdate.NONE, database, word);
  }

  private static Repair setting(
      Expected state, Pair pair, NextUpdate queued, Database database, CompareRequest word) {
    Repair repair = of(state, pair, NextUpdate.NONE, /* asEvent= */ false, database, word);
    Write.Builder write = repair.write.toBuilder();
    if (write.getKind() == Write.Kind.TOKEN_ONLY) {
      queued.replacedPart().ifPresent(write::setReplaces);
    }
    return new Repair(pair, write.build(), repair.losses);
  }

  /**
   * Writes that queued update, which leaves the later ones to their courier, or else the part.
   *
   * @param asEvent whether a queued update is to take effect as such, rather than only set the
   *     state
   * @param word what the operator has said of the database
   */
  static Repair restoring(
      Pair pair, NextUpdate next, boolean asEvent, Database database, CompareRequest word) {
    return of(pair.expected, pair, next, asEvent, database, word);
  }

  private static Repair of(
      Expected expected,
      Pair pair,
      NextUpdate next,
      boolean asEvent,
      Database database,
      CompareRequest word) {
    HeldRow row = pair.row;
    Write.Builder write = expected.toRestore().toBuilder();
    next.carried().forEach(update -> write.setToken(update.token()));
    next.update().ifPresent(update -> write.setToken(update.token()).setValue(update.value()));
    // If there was no row, one that is inserted before the write arrives must not be replaced.
    write.setFirst(!expected.adopted() && row.getToken() == 0 && row.getValue().isEmpty());
    next.update().filter(it -> !write.getFirst()).ifPresent(it -> write.setPrevious(it.previous()));
    write.setMayBeHeld(
        write.getValue().isEmpty()
            && row.getToken() == 0
            && (!row.getValue().isEmpty()
                || word.getDeletions() == Deletions.RUN
                || (word.getOnlyFenceLost() && next.update().isPresent())));
    if (next.update().isEmpty() && bringsNoValue(expected, pair, write.getToken())) {
      write.setKind(Write.Kind.TOKEN_ONLY).setRepair(true).clearValue().clearMayBeHeld();
      write.setPrevious(row.getToken());
    }
    if (next.carried().isEmpty()) {
      next.update().ifPresent(update -> write.addAllEvents(update.events()));
    } else {
      write.setPrevious(row.getToken());
      next.carried().forEach(update -> carry(update, write));
      next.update().ifPresent(update -> carry(update, write));
    }
    Passed passed = next.before();
    if (next.update().isPresent() && !next.isDecision()) {
      if (asEvent && !skipsDeletion(write.build(), row, database)) {
        write.setQueued(true);
      } else {
        passed = passed.and(next.update().get());
      }
    }
    return new Repair(pair, write.build(), lossesOf(pair, passed, word));
  }

  /**
   * Whether only events lie between the database and that token, or the value that goes with it is
   * no longer known. A row that can be read is written only if it differs. But an absent part is
   * not restored without need, since a department's {@code delete} may take the events' rows with
   * it.
   */
  private static boolean bringsNoValue(Expected expected, Pair pair, long token) {
    HeldRow row = pair.row;
    boolean hasHadValue =
        expected.hasNeverHadValue()
            || row.getToken() >= expected.valueToken()
                && row.getToken() > 0
                && !pair.is(Standing.AHEAD);
    boolean showsNoOther = !row.hasValue() || row.getValue().equals(expected.value());
    return token < expected.valueToken() || token > row.getToken() && hasHadValue && showsNoOther;
  }

  private static boolean hasLostOnlyItsToken(Pair pair, CompareRequest word) {
    return pair.row.getToken() == 0 && pair.expected.confirmed() > 0 && !hasLostUpdates(pair, word);
  }

  private static void carry(QueueEntry update, Write.Builder write) {
    for (QueuedEvent event : update.events()) {
      write.addEvents(event.toBuilder().setToken(update.token()).setPrevious(update.previous()));
    }
  }

  /** The database takes it only if it still holds the token that was read, so at most once. */
  static Repair bridging(Pair pair, QueueEntry update) {
    Write write = update.toWrite().toBuilder().setPrevious(pair.row.getToken()).build();
    return new Repair(pair, write, List.of());
  }

  /**
   * Whether it would bring a deletion's token without running the department's {@code delete},
   * which need not be right for an entity that the database does not have.
   */
  boolean skipsDeletion(Database database) {
    return skipsDeletion(write, pair.row, database);
  }

  private static boolean skipsDeletion(Write write, HeldRow row, Database database) {
    return write.getKind() == Write.Kind.RESTORE
        && write.getValue().isEmpty()
        && row.getToken() == 0
        && !write.getMayBeHeld()
        && !database.getJdbc().getStatements().getDelete().isBlank();
  }

  private static List<Loss> lossesOf(Pair pair, Passed passed, CompareRequest word) {
    List<Loss> losses = new ArrayList<>();
    if (hasLostUpdates(pair, word)) {
      losses.add(
          loss(pair, Loss.Cause.WENT_BACK, pair.row.getToken(), pair.expected.confirmed()).build());
    }
    for (Passed run : passed.runs().toList()) {
      losses.add(
          loss(pair, Loss.Cause.PASSED_OVER, run.after(), run.through())
              .setUpdates(run.updates())
              .setEvents(run.events())
              .build());
    }
    return losses;
  }

  /** An operator's word that only the fence was lost counts unless the row shows otherwise. */
  private static boolean hasLostUpdates(Pair pair, CompareRequest word) {
    Expected expected = pair.expected;
    boolean hadRow = pair.hasQueued() ? expected.awaitsChange() : !expected.value().isEmpty();
    boolean hasLostRow = hadRow && pair.row.hasValue() && pair.row.getValue().isEmpty();
    return pair.row.getToken() < expected.confirmed()
        && !pair.is(Standing.AHEAD)
        && !(word.getOnlyFenceLost() && pair.row.getToken() == 0 && !hasLostRow);
  }

  private static Loss.Builder loss(Pair pair, Loss.Cause cause, long after, long through) {
    return Loss.newBuilder()
        .setEntity(pair.expected.entity())
        .setCause(cause)
        .setAfter(after)
        .setThrough(through);
  }
}
