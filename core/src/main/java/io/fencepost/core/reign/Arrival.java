package io.fencepost.core.reign;

import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Fates.Span;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.DatabaseDelivery;
import io.fencepost.protocol.DatabaseDelivery.State;
import io.fencepost.protocol.ParkedChain;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How one entity's updates stand with one database. {@link #of} goes by the replayed queue alone,
 * so it is the same under every leader. What it calls applied, the database may have lost since.
 *
 * @param state {@code TIMED_OUT} for as long as there is something to wait for
 * @param oldest the first of those updates that is still queued, without its content
 */
record Arrival(
    ApplyQueue queue, State state, @Nullable QueueEntry oldest, Optional<ParkedChain> parked) {
  /** In place of one update: all of them, so that any loss counts until it is accepted. */
  static final Span ALL = new Span(0, Long.MAX_VALUE);

  /** Of that update, which the database gets only after the earlier ones. */
  static Arrival of(AwaitedChains.Chain chain, Span update) {
    ApplyQueue queue = chain.queue;
    String entity = chain.entity;
    long token = update.most();
    QueueEntry oldest = chain.oldest();
    if (oldest != null && oldest.token() <= token) {
      Optional<ParkedChain> parked = chain.parked().filter(it -> it.getToken() <= token);
      return new Arrival(
          queue, parked.isPresent() ? State.PARKED : State.TIMED_OUT, oldest, parked);
    }
    if (update.equals(ALL)) {
      boolean hasLosses = !queue.repairNotes().lossesOf(entity).isEmpty();
      return unqueued(queue, hasLosses ? State.LOST : State.APPLIED);
    }
    return unqueued(
        queue,
        switch (queue.fates().of(entity, before(oldest, update))) {
          case CONFIRMED -> State.APPLIED;
          case GIVEN_UP -> State.GIVEN_UP;
          case LOST -> State.LOST;
          case UNKNOWN -> State.TIMED_OUT;
        });
  }

  /** That update or, if it is still queued, the last that is not. */
  static Span before(@Nullable QueueEntry oldest, Span update) {
    return oldest == null ? update : update.endingAt(oldest.previous());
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
