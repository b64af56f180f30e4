package io.fencepost.core.reign;

import io.fencepost.core.reign.Inquiries.Inquiry;
import io.fencepost.core.reign.Inquiries.Sighting;
import io.fencepost.core.request.Call;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Fates.Span;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.DatabaseDelivery.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One request's wait for some databases. {@link DeliveryWatches} says when to look again. */
abstract class DeliveryWatch {
  final Call call;

  /** For each database, the update that is waited for, or {@link Arrival#ALL}. */
  final Map<ApplyQueue, Span> updates;

  /** Null once it has ended. */
  Timers.@Nullable Timer deadline;

  /** Its time is up, and it goes on only to hear what the databases were asked. */
  boolean overdue;

  private final Inquiries inquiries;
  private final AwaitedChains chains;
  private final Map<ApplyQueue, Inquiry> asked = new HashMap<>();
  private final Map<ApplyQueue, Sighting> seenEarlier = new HashMap<>();
  private List<Arrival> arrivals = List.of();

  DeliveryWatch(DeliveryWatches watches, Call call, Map<ApplyQueue, Span> updates) {
    inquiries = watches.inquiries();
    chains = watches.chains();
    this.call = call;
    this.updates = updates;
  }

  /** After each look. */
  abstract void looked();

  /** It has been ended, and must be answered. */
  abstract void timedOut();

  /** Whether it must look again, now that this is the entity's oldest update in that queue. */
  abstract boolean heeds(ApplyQueue queue, QueueEntry oldest);

  /** As of the last look. */
  final List<Arrival> arrivals() {
    return arrivals;
  }

  /**
   * @param again runs when a database that it has asked answers
   */
  final void look(Runnable again) {
    List<Arrival> found = new ArrayList<>();
    updates.forEach((queue, update) -> found.add(lookAt(queue, update, again)));
    arrivals = found;
  }

  /** The entity or the database has changed since that was asked. */
  final void forgetAnswerOf(ApplyQueue queue) {
    seenEarlier.remove(queue);
    Inquiry inquiry = asked.remove(queue);
    if (inquiry != null) {
      inquiry.cancel();
    }
  }

  final void stopAsking() {
    asked.values().forEach(Inquiry::cancel);
  }

  /** Within how long that database should answer it. Not positive if no answer is expected. */
  final long answerDueInMillis(ApplyQueue queue) {
    Inquiry inquiry = asked.get(queue);
    return inquiry == null ? 0 : inquiry.dueInMillis();
  }

  final boolean expectsAnswer() {
    return asked.values().stream().anyMatch(it -> it.dueInMillis() > 0);
  }

  final boolean hasSeenRow() {
    return asked.values().stream().anyMatch(it -> it.sighting() != null);
  }

  /** Its inquiries go on for so long without it, for a later watch of the same request. */
  final Map<ApplyQueue, Inquiry> handOver(long millis) {
    Map<ApplyQueue, Inquiry> running = new HashMap<>(asked);
    running.values().forEach(it -> it.endAfter(millis));
    asked.clear();
    return running;
  }

  final void takeOver(Map<ApplyQueue, Inquiry> running) {
    running.forEach(
        (queue, inquiry) -> seenEarlier.computeIfAbsent(queue, it -> inquiry.sighting()));
    running.values().forEach(Inquiry::cancel);
  }

  /** A paused database may be in the middle of a restore, and is not asked. */
  private Arrival lookAt(ApplyQueue queue, Span update, Runnable again) {
    AwaitedChains.Chain chain = chains.of(queue, call.entity());
    Arrival arrival = Arrival.of(chain, update);
    if (arrival.oldest() == null) {
      chain.heldBack.remove(this);
    } else {
      chain.heldBack.add(this);
    }
    if (!arrival.isApplied() || queue.isPaused()) {
      forgetAnswerOf(queue);
      return arrival.isApplied() ? Arrival.unqueued(queue, State.TIMED_OUT) : arrival;
    }
    Inquiry inquiry =
        asked.computeIfAbsent(
            queue, it -> inquiries.begin(it, call.entity(), update, seenEarlier.get(it), again));
    return Arrival.unqueued(queue, inquiry.state());
  }
}
