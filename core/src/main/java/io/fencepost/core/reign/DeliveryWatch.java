package io.fencepost.core.reign;

import io.fencepost.core.request.Call;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.core.state.Records;
import io.fencepost.protocol.DatabaseDelivery.State;
import io.fencepost.protocol.HeldRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One request's wait for some databases. {@link DeliveryWatches} says when to look again. */
abstract class DeliveryWatch {
  private static final long RETRY_MILLIS = 1_000;

  final Call call;

  /** For each database, the token that is waited for, or {@link Arrival#ALL}. */
  final Map<ApplyQueue, Long> tokens;

  /** Null once it has ended. */
  Timers.@Nullable Timer deadline;

  private final Context reign;

  /** What the databases that had to be asked have said, or {@code TIMED_OUT} until they have. */
  private final Map<ApplyQueue, State> asked = new HashMap<>();

  private List<Arrival> arrivals = List.of();

  DeliveryWatch(Context reign, Call call, Map<ApplyQueue, Long> tokens) {
    this.reign = reign;
    this.call = call;
    this.tokens = tokens;
  }

  /** After each look. */
  abstract void looked();

  /** It has been ended, and must be answered. */
  abstract void timedOut();

  /** As of the last look. */
  final List<Arrival> arrivals() {
    return arrivals;
  }

  /**
   * @param again runs when a database that it has asked answers
   */
  final void look(Runnable again) {
    List<Arrival> found = new ArrayList<>();
    tokens.forEach((queue, token) -> found.add(lookAt(queue, token, again)));
    arrivals = found;
  }

  /** The entity or the database has changed since that was asked. */
  final void forgetAnswerOf(ApplyQueue queue) {
    asked.computeIfPresent(queue, (it, state) -> state == State.TIMED_OUT ? state : null);
  }

  /** A database that has gone back in time may lack anything that it confirmed, so it is asked. */
  private Arrival lookAt(ApplyQueue queue, long token, Runnable again) {
    Arrival arrival = Arrival.of(queue, call.entity(), token);
    if (!arrival.isApplied() || !queue.mayHaveGoneBack()) {
      return arrival;
    }
    if (!queue.isPaused() && asked.putIfAbsent(queue, State.TIMED_OUT) == null) {
      Records records = reign.state().records();
      reign
          .ports()
          .workers()
          .run(
              () -> new PartTokens(records.read(call.entity())).of(queue.database().getId()),
              latest -> ask(queue, Math.min(token, latest), again));
    }
    return Arrival.unqueued(queue, asked.getOrDefault(queue, State.TIMED_OUT));
  }

  /** The token may be of an update that did not name this database, and lie before a queued one. */
  private void ask(ApplyQueue queue, long token, Runnable again) {
    QueueEntry oldest = Arrival.oldestOf(queue, call.entity());
    long confirmed = oldest == null ? token : Math.min(token, oldest.previous());
    reign
        .ports()
        .databases()
        .read(
            queue.database(),
            List.of(call.entity()),
            /* withValues= */ false,
            rows -> {
              boolean hasIt =
                  rows.stream().mapToLong(HeldRow::getToken).anyMatch(held -> held >= confirmed);
              asked.put(queue, hasIt ? State.APPLIED : State.LOST);
              again.run();
            },
            why ->
                reign
                    .timers()
                    .after(
                        RETRY_MILLIS,
                        () -> {
                          asked.remove(queue);
                          again.run();
                        }));
  }
}
