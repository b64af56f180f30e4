package io.fencepost.core.rewind;

import io.fencepost.core.compare.Expected;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Fates;
import io.fencepost.core.state.Resumptions;
import io.fencepost.protocol.LackingEntity;
import io.fencepost.protocol.StoredQueueEntry;
import java.util.Optional;

/**
 * One entity's chain, from the queue's oldest update back to the database's token. It takes only
 * the update that directly precedes what it has, so the queue still holds the end of the chain with
 * nothing missing.
 */
final class Link {
  private final ApplyQueue queue;
  private final String entity;
  private final long held;
  private final long through;

  /** A repair has set the row up to here, so what it went past must not run after all. */
  private final long repairedThrough;

  private final boolean hasLostOrGivenUp;
  private long reached;
  private long updates;
  private long events;

  /** For a worker, since it reads the queue's notes. */
  Link(ApplyQueue queue, Expected expected, long held) {
    this.queue = queue;
    this.held = held;
    entity = expected.entity();
    through = expected.confirmed();
    reached = through;
    long resumed = queue.resumptions().above(entity, held).map(Resumptions::endOf).orElse(0L);
    repairedThrough =
        queue.repairNotes().decisions(entity, held).stream().reduce(resumed, Math::max);
    hasLostOrGivenUp = queue.fates().hasRunsOf(entity);
  }

  /** Whether the queue has all that the database lacks. */
  boolean isClosed() {
    return reached <= held;
  }

  /** Otherwise the queue has that update already. */
  boolean awaits(long token) {
    return token <= reached;
  }

  /** What to queue for that kept update, if it comes next. */
  Optional<StoredQueueEntry> take(StoredQueueEntry kept) {
    long token = kept.getToken();
    boolean isGivenUp = hasLostOrGivenUp && queue.givenUp().contains(entity, token);
    if (token != reached
        || kept.getPrevious() < held
        || token <= repairedThrough
        || queue.predatesMapping(token)
        || !isGivenUp && isListedAsLost(token)) {
      return Optional.empty();
    }
    reached = kept.getPrevious();
    updates++;
    events += isGivenUp ? 0 : kept.getEventsCount();
    return Optional.of(
        isGivenUp ? kept.toBuilder().clearValue().clearEvents().setKeepsValue(true).build() : kept);
  }

  boolean hasTakenAny() {
    return updates > 0;
  }

  LackingEntity report() {
    return LackingEntity.newBuilder()
        .setEntity(entity)
        .setDatabaseToken(held)
        .setAfter(reached)
        .setThrough(through)
        .setUpdates(updates)
        .setEvents(events)
        .build();
  }

  /** The department may have been told so, and have entered it again. */
  private boolean isListedAsLost(long token) {
    return hasLostOrGivenUp
        && queue.fates().of(entity, Fates.Span.exactly(token)) != Fates.Fate.CONFIRMED;
  }
}
