package io.fencepost.core.compare;

import com.google.protobuf.ByteString;
import io.fencepost.core.compare.NextUpdate.Passed;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.CompareRequest.Deletions;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.HeldRow.Since;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.Resumption;
import io.fencepost.protocol.Resumption.Manner;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Makes every {@link Repair}, so that none leaves a loss out.
 *
 * @param word what the operator has said of the database
 */
record RepairPlan(Pair pair, NextUpdate next, Database database, CompareRequest word) {
  /**
   * Lets all the queued updates arrive that the database can take. Empty if they begin with events,
   * and the row that those should find can no longer be made.
   */
  Optional<Repair> resuming() {
    Optional<QueueEntry> first = next.firstEvents().or(this::deletionOfLostRow);
    if (first.isEmpty() || (hasLostOnlyItsToken() && next.update().isPresent())) {
      return Optional.of(resumingFromRow());
    }
    QueueEntry events = first.get();
    // Without values, a database takes no second write under one token.
    boolean needsNewToken = pair.is(Standing.AHEAD) && !pair.hasValue();
    long token = Math.max(pair.held() + (needsNewToken ? 1 : 0), events.previous());
    if (token == events.token()) {
      return Optional.empty();
    }
    Resumption note = noteFor(events).setFollows(token).build();
    return stateOf(events).map(state -> setting(state, token, Optional.of(note), next.before()));
  }

  /**
   * Has the queued updates go on from the row as it is, until the first with a part sets the whole
   * state. Without any, it writes the part. Events must have a part behind them.
   */
  Repair resumingFromRow() {
    if (next.update().isEmpty()) {
      Expected expected = pair.expected;
      return setting(expected.value(), expected.token(), Optional.empty(), next.before());
    }
    QueueEntry update = next.update().get();
    if (!skipsDeletion(update.value(), /* isQueued= */ true)) {
      return leavingTo(update, Manner.RESTORES, next.before());
    }
    return hasEvents()
        ? leavingTo(update, Manner.SKIPS, next.before().and(update))
        : setting(update.value(), update.token(), Optional.empty(), next.before().and(update));
  }

  /**
   * Makes the value of the update that was found the state, and goes past all parts before it. For
   * a table that is all that the update would do. A department's {@code write} never gets it,
   * unless it has events.
   */
  Repair deciding() {
    QueueEntry update = next.update().orElseThrow();
    boolean isOnlyRestored = !next.isDecision() && update.events().isEmpty();
    Passed passed = isOnlyRestored ? next.before().andRestored(update, database) : next.before();
    return hasEvents()
        ? leavingTo(update, Manner.DECIDES, passed)
        : setting(update.value(), update.token(), Optional.empty(), passed);
  }

  /** Its events run before it, and so need the row that it deletes. */
  private Optional<QueueEntry> deletionOfLostRow() {
    return next.update()
        .filter(it -> wentBack() && it.value().isEmpty() && !it.events().isEmpty())
        .filter(it -> next.before().updates() == 0);
  }

  private boolean hasEvents() {
    return next.oldest().filter(it -> !it.events().isEmpty()).isPresent();
  }

  /** Only a digest, or a deleted part, shows that an update has deleted a row that is there. */
  private Optional<ByteString> stateOf(QueueEntry events) {
    if (pair.expected.valueToken() < events.token()) {
      return Optional.of(pair.expected.value());
    }
    Since since = pair.row.getSince();
    boolean mayBeDeleted =
        (pair.hasValue() ? pair.holds(ByteString.EMPTY) : pair.held() == 0)
            || since == Since.UNCHANGED
            || (since == Since.SINCE_UNSPECIFIED && pair.hasValue() && pair.is(Standing.BEHIND));
    return next.replacedPart().filter(part -> !part.isEmpty() || mayBeDeleted);
  }

  private Repair setting(ByteString state, long token, Optional<Resumption> note, Passed passed) {
    boolean isQueued = note.isEmpty() && next.update().isPresent();
    Write.Builder write = tokenOnly(token);
    if (isQueued) {
      next.update().map(QueueEntry::key).ifPresent(write::setKey);
    }
    boolean bringsValue = isQueued || !lacksOnlyEvents(state, token);
    if (bringsValue) {
      write.setKind(Write.Kind.RESTORE).clearRepair().setValue(state);
      write.setPrevious(isQueued && !write.getFirst() ? next.update().orElseThrow().previous() : 0);
      write.setMayBeHeld(state.isEmpty() && pair.held() == 0 && mayBeHeld(isQueued));
    }
    boolean isSet = note.isPresent() && token == pair.held() && pair.holds(state);
    return new Repair(
        pair,
        isSet ? Optional.empty() : Optional.of(write.build()),
        note,
        state,
        losses(passed),
        bringsValue && skipsDeletion(state, isQueued));
  }

  private Repair leavingTo(QueueEntry update, Manner manner, Passed passed) {
    Resumption.Builder note =
        noteFor(next.oldest().orElseThrow()).setPart(update.token()).setManner(manner);
    if (manner == Manner.DECIDES || mayBeGuarded()) {
      note.setRowHash(pair.seen().getValueHash());
    }
    Write.Builder write = tokenOnly(note.getFollows());
    if (hasLostOnlyItsToken()) {
      // Its digest went with the fence, so the row is compared with that part.
      next.replacedPart().filter(part -> !part.isEmpty()).ifPresent(write::setReplaces);
    }
    return new Repair(
        pair,
        Optional.of(write.build()).filter(it -> it.getToken() > pair.held()),
        Optional.of(note.build()),
        update.value(),
        losses(passed),
        manner == Manner.SKIPS);
  }

  private Resumption.Builder noteFor(QueueEntry oldest) {
    return Resumption.newBuilder()
        .setEntity(pair.entity())
        .setToken(oldest.token())
        .setFollows(Math.max(pair.held(), oldest.previous()))
        .setReason(pair.reason());
  }

  /** If there was no row, one that is inserted before the write arrives must not be replaced. */
  private Write.Builder tokenOnly(long token) {
    return Write.newBuilder()
        .setKind(Write.Kind.TOKEN_ONLY)
        .setRepair(true)
        .setEntity(pair.entity())
        .setToken(token)
        .setPrevious(pair.held())
        .setFirst(!pair.expected.adopted() && pair.held() == 0 && pair.row.getValue().isEmpty())
        .setSeen(pair.seen());
  }

  /** Whether the row may be another's. One that has only gone back is like any that lags. */
  private boolean mayBeGuarded() {
    HeldRow row = pair.row;
    boolean isUnknown = row.getSince() == Since.UNRECORDED && !row.getValue().isEmpty();
    return row.getSince() == Since.CHANGED
        || (!hasLostOnlyItsToken() && (isUnknown || !pair.is(Standing.BEHIND)));
  }

  /**
   * A row that can be read is written only if it differs. But an absent part is not restored
   * without need, since a department's {@code delete} may take the events' rows with it.
   */
  private boolean lacksOnlyEvents(ByteString state, long token) {
    Expected expected = pair.expected;
    boolean isShown = pair.hasValue() && pair.row.getValue().equals(state);
    boolean hasHadState =
        expected.valueToken() > token
            ? isShown
            : expected.hasNeverHadValue()
                || (pair.held() >= expected.valueToken()
                    && pair.held() > 0
                    && !pair.is(Standing.AHEAD));
    return token > pair.held() && hasHadState && (isShown || !pair.hasValue());
  }

  private boolean skipsDeletion(ByteString state, boolean isQueued) {
    return state.isEmpty()
        && pair.held() == 0
        && !mayBeHeld(isQueued)
        && !database.getJdbc().getStatements().getDelete().isBlank();
  }

  /** Whether the database may have an entity for which it has no token. */
  private boolean mayBeHeld(boolean isDeletionQueued) {
    return !pair.row.getValue().isEmpty()
        || word.getDeletions() == Deletions.RUN
        || (word.getOnlyFenceLost() && isDeletionQueued);
  }

  /** An operator's word that only the fence was lost counts unless the row shows otherwise. */
  boolean hasLostOnlyItsToken() {
    return word.getOnlyFenceLost() && wentBack() && !showsThatDataWentBack();
  }

  private boolean showsThatDataWentBack() {
    Expected expected = pair.expected;
    boolean hadRow = pair.hasQueued() ? expected.awaitsChange() : !expected.value().isEmpty();
    Optional<ByteString> part =
        expected.hasQueuedPart() ? next.replacedPart() : Optional.of(expected.value());
    boolean hasOlderRow =
        pair.row.getSince() == Since.UNCHANGED
            && pair.held() < expected.valueToken()
            && part.filter(it -> !pair.holds(it)).isPresent();
    return (hadRow && pair.holds(ByteString.EMPTY)) || hasOlderRow;
  }

  /** A lower token speaks only of the fence, unless a stand-in store keeps that with the data. */
  private boolean isLossCertain() {
    boolean hasFenceApart = database.getAddress().startsWith("jdbc:");
    return word.getDataWentBack() || !hasFenceApart || showsThatDataWentBack();
  }

  private boolean wentBack() {
    return pair.held() < pair.expected.confirmed() && !pair.is(Standing.AHEAD);
  }

  private List<Loss> losses(Passed passed) {
    List<Loss> losses = new ArrayList<>();
    if (wentBack() && !hasLostOnlyItsToken()) {
      losses.add(
          loss(Loss.Cause.WENT_BACK, pair.held(), pair.expected.confirmed())
              .setUnsure(!isLossCertain())
              .build());
    }
    for (Passed run : passed.runs().toList()) {
      losses.add(
          loss(Loss.Cause.PASSED_OVER, run.after(), run.through())
              .setUpdates(run.updates())
              .setEvents(run.events())
              .setPartly(run.partly())
              .setUnsure(run.beginsBelowHeld())
              .build());
    }
    return losses;
  }

  private Loss.Builder loss(Loss.Cause cause, long after, long through) {
    return Loss.newBuilder()
        .setEntity(pair.entity())
        .setCause(cause)
        .setAfter(after)
        .setThrough(through);
  }
}
