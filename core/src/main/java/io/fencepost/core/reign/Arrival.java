package io.fencepost.core.reign;

import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.DatabaseDelivery;
import io.fencepost.protocol.DatabaseDelivery.State;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.ParkedChain;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How one entity's updates stand with one database. It goes by the replayed queue alone, so it is
 * the same under every leader, and never calls an update applied before that is in the log.
 *
 * @param state {@code TIMED_OUT} for as long as there is something to wait for
 * @param oldest the first of those updates that is still queued
 */
record Arrival(
    ApplyQueue queue, State state, @Nullable QueueEntry oldest, Optional<ParkedChain> parked) {
  /** In place of a token: every update, so that any loss counts until it is accepted. */
  static final long ALL = Long.MAX_VALUE;

  /** Of the update with that token, which the database gets only after the earlier ones. */
  static Arrival of(ApplyQueue queue, String entity, long token) {
    if (token != ALL && queue.givenUp().contains(entity, token)) {
      return unqueued(queue, State.GIVEN_UP);
    }
    QueueEntry oldest = oldestOf(queue, entity);
    if (oldest != null && oldest.token() <= token) {
      Optional<ParkedChain> parked =
          queue.parked() == 0
              ? Optional.empty()
              : queue.backlog().parkedChain(entity).filter(it -> it.getToken() <= token);
      return new Arrival(
          queue, parked.isPresent() ? State.PARKED : State.TIMED_OUT, oldest, parked);
    }
    return unqueued(
        queue,
        queue.repairNotes().lossesOf(entity).stream()
            .filter(loss -> token == ALL || (loss.getAfter() < token && token <= loss.getThrough()))
            .findFirst()
            .map(loss -> loss.getCause() == Loss.Cause.GIVEN_UP ? State.GIVEN_UP : State.LOST)
            .orElse(State.APPLIED));
  }

  static @Nullable QueueEntry oldestOf(ApplyQueue queue, String entity) {
    QueueEntry shelved = queue.backlogCount() == 0 ? null : queue.backlog().oldestOf(entity);
    return shelved == null ? queue.line().oldestOf(entity) : shelved;
  }

  static Arrival unqueued(ApplyQueue queue, State state) {
    return new Arrival(queue, state, null, Optional.empty());
  }

  boolean isApplied() {
    return state == State.APPLIED;
  }

  boolean isOnItsWay() {
    return state == State.TIMED_OUT;
  }

  DatabaseDelivery report() {
    DatabaseDelivery.Builder report =
        DatabaseDelivery.newBuilder().setDatabase(queue.database().getName()).setState(state);
    parked.ifPresent(it -> report.setReason(it.getReason().name()).setParkedToken(it.getToken()));
    return report.build();
  }
}
