package io.fencepost.core.courier;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Backlog;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.ParkedChain;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sees to the entities whose oldest update has {@code FAILED}. Each is set aside with nothing in
 * hand, and parked if it keeps failing. Either way that one update is offered again now and then,
 * in a batch that no other entity shares or waits for.
 *
 * <p>It confirms nothing. Once the update gets another verdict, its chain goes back to the others,
 * and is offered as usual from that same update on.
 */
final class Retries {
  private static final int MAX_SET_ASIDE = 2_048;
  private static final long LEAST_REST_NANOS = 200_000_000;
  private static final long MOST_REST_NANOS = 2_000_000_000L;

  /** Well beyond what a frozen node's locks last. */
  private static final long PARK_AFTER_NANOS = 10_000_000_000L;

  private final ApplyQueue queue;
  private final Chains chains;
  private final DeliveryProgress deliveryProgress;
  private final DatabaseHealth health;
  private final Ports ports;

  private final BooleanSupplier isOrdered;

  /** The one that was tried longest ago comes first. */
  private final Set<Chain> setAside = new LinkedHashSet<>();

  private String parkedAfter = "";
  private @Nullable Batch ready;
  private boolean busy;
  private long restNanos = LEAST_REST_NANOS;
  private long nextNanos;

  Retries(
      ApplyQueue queue,
      Chains chains,
      DeliveryProgress deliveryProgress,
      DatabaseHealth health,
      Ports ports,
      BooleanSupplier isOrdered) {
    this.isOrdered = isOrdered;
    this.queue = queue;
    this.chains = chains;
    this.deliveryProgress = deliveryProgress;
    this.health = health;
    this.ports = ports;
  }

  /** The entry has failed in an ordinary batch. For an ordered database, see {@link Holders}. */
  void take(Chain chain, QueueEntry entry, Answer answer) {
    if (isOrdered.getAsBoolean()) {
      if (queue.mayBeOvertaken(entry)) {
        park(chain, entry, answer);
      } else {
        chains.leftOpen(chain);
      }
    } else if (setAside.size() < MAX_SET_ASIDE) {
      long sinceNanos = nowNanos() - deliveryProgress.failingForNanos(entry);
      chains.setAside(chain, new Chain.Setback(entry.token(), sinceNanos));
      setAside.add(chain);
      restNanos = LEAST_REST_NANOS;
      nextNanos = Math.min(nextNanos, nowNanos() + restNanos);
    } else if (mayPark()) {
      park(chain, entry, answer);
    } else {
      chains.leftOpen(chain);
    }
  }

  /** One read, and then one batch, is under way at a time. */
  void fetchIfDue(long nowNanos) {
    if (busy || nowNanos < nextNanos || setAside.isEmpty() && queue.parked() == 0) {
      return;
    }
    busy = true;
    RetryFetch fetch = new RetryFetch(queue.parked() > 0 ? parkedAfter : null);
    for (Chain chain : Iterables.limit(setAside, RetryFetch.MAX_OF_A_KIND)) {
      fetch.want(chain.entity, requireNonNull(chain.setback).token());
    }
    Backlog backlog = queue.backlog();
    ports.fetchers().run(() -> fetch.read(backlog), this::fill);
  }

  /** Its chains are in flight already. */
  @Nullable Batch takeBatch() {
    Batch batch = ready;
    ready = null;
    return batch;
  }

  /**
   * Takes the chain out of a batch that has not been sent. The caller must see that it is filed.
   */
  void withdraw(Chain chain) {
    if (ready != null && ready.items.removeIf(item -> item.chain() == chain)) {
      chain.inFlight = false;
      if (ready.items.isEmpty()) {
        ready = null;
        rest();
      }
    }
  }

  void judge(Batch batch, List<Answer> answers) {
    boolean anyPassed = false;
    for (int i = 0; i < answers.size(); i++) {
      Batch.Item item = batch.items.get(i);
      switch (answers.get(i).getVerdict()) {
        case VERDICT_UNSPECIFIED -> {}
        case FAILED -> parkIfOverdue(item.chain(), item.entry(), answers.get(i));
        default -> {
          deliveryProgress.answered(item.entry(), answers.get(i));
          release(item.chain());
          anyPassed = true;
        }
      }
    }
    // What freed these has probably freed more.
    restNanos = anyPassed ? 0 : restNanos;
  }

  /** The batch is back, with answers or without. */
  void rest() {
    busy = false;
    nextNanos = nowNanos() + restNanos;
    restNanos = Math.min(MOST_REST_NANOS, Math.max(LEAST_REST_NANOS, 2 * restNanos));
  }

  private void fill(RetryFetch fetch) {
    parkedAfter = fetch.parkedAfter();
    Batch batch = new Batch(Batch.Kind.RETRY);
    for (RetryFetch.Wanted wanted : fetch.found()) {
      if (!batch.isFull()) {
        addTo(batch, wanted);
      }
    }
    if (batch.items.isEmpty()) {
      rest();
    } else {
      ready = batch;
    }
  }

  /** An operator may have retried it, or given it up, while it was being read. */
  private void addTo(Batch batch, RetryFetch.Wanted wanted) {
    Chain chain =
        queue.failing(wanted.entity(), wanted.token())
            ? chains.parkedChain(wanted.entity())
            : chains.inHand(wanted.entity());
    if (chain == null || !chain.isHeld() || chain.isBusy() || !awaits(chain, wanted)) {
      return;
    }
    if (setAside.remove(chain)) {
      setAside.add(chain);
    }
    QueueEntry entry = wanted.shelved() == null ? chain.fresh.peekFirst() : wanted.shelved();
    if (entry != null && entry.token() == wanted.token()) {
      chain.inFlight = true;
      batch.add(chain, entry);
    } else {
      chains.file(chain);
    }
  }

  private boolean awaits(Chain chain, RetryFetch.Wanted wanted) {
    return chain.setback == null
        ? chain.unreplayed == 0 && queue.failing(chain.entity, wanted.token())
        : chain.setback.token() == wanted.token();
  }

  private void release(Chain chain) {
    if (setAside.remove(chain)) {
      chain.setback = null;
    } else if (chain.parked) {
      deliveryProgress.unpark(chain);
    }
  }

  private void parkIfOverdue(Chain chain, QueueEntry entry, Answer answer) {
    Chain.Setback setback = chain.setback;
    if (setback != null && nowNanos() - setback.sinceNanos() >= PARK_AFTER_NANOS && mayPark()) {
      setAside.remove(chain);
      chain.setback = null;
      park(chain, entry, answer);
    }
  }

  /** An outage parks nothing. */
  private boolean mayPark() {
    return !health.isDown();
  }

  private void park(Chain chain, QueueEntry entry, Answer answer) {
    Answer withToken = answer.toBuilder().setToken(entry.previous()).build();
    deliveryProgress.park(chain, entry, ParkedChain.Reason.FAILING, withToken);
  }

  private long nowNanos() {
    return ports.nanoClock().getAsLong();
  }
}
