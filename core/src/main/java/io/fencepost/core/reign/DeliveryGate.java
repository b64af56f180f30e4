package io.fencepost.core.reign;

import com.google.common.collect.Maps;
import io.fencepost.core.base.Failures;
import io.fencepost.core.request.Call;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Grants a lock only once some databases have applied all of the entity's updates. That is looked
 * at when the caller has the turn, so that no update can come between.
 *
 * <p>The caller keeps the turn while those updates are young and on their way. Otherwise it steps
 * aside, so that a sick database holds up nobody else, and queues again when things have changed.
 */
final class DeliveryGate implements Turns {
  /** Beyond the time that a batch gathers. An older update shows that its database lags. */
  private static final long PATIENCE_MILLIS = 400;

  private final Context reign;
  private final Grants grants;
  private final DeliveryWatches watches;
  private final Predicate<ApplyQueue> isDelivering;

  private final class Watch extends DeliveryWatch {
    private final Waiter waiter;

    /** Null once it has stepped aside. */
    private @Nullable EntityLock turn;

    private Timers.@Nullable Timer patience;

    Watch(EntityLock turn, Waiter waiter) {
      super(watches, waiter.call, Maps.toMap(queuesOf(waiter.call), queue -> Arrival.ALL));
      this.turn = turn;
      this.waiter = waiter;
      takeOver(waiter.inquiries);
    }

    @Override
    void looked() {
      stopPatience();
      long millis = arrivals().stream().mapToLong(this::patienceWith).min().orElseThrow();
      if (millis <= 0) {
        stepAside();
      } else if (turn == null) {
        queueAgain();
      } else if (arrivals().stream().allMatch(Arrival::isApplied)) {
        watches.stop(this);
        grants.begin(turn, waiter, /* confirmed= */ false);
      } else {
        patience = reign.timers().after(millis, this::stepAside);
      }
    }

    @Override
    void timedOut() {
      Arrival missing =
          arrivals().stream().filter(it -> !it.isApplied()).findFirst().orElse(arrivals().get(0));
      call.fail(Failures.forGood(Code.LOCK_TIMEOUT, whyNot(missing)));
      stepAside();
    }

    @Override
    boolean heeds(ApplyQueue queue, QueueEntry oldest) {
      return patienceWith(oldest) > 0;
    }

    /** For how much longer others may be kept waiting for it. */
    private long patienceWith(Arrival arrival) {
      if (arrival.isApplied()) {
        return Long.MAX_VALUE;
      }
      QueueEntry oldest = arrival.oldest();
      if (oldest == null) {
        return turn == null ? 0 : answerDueInMillis(arrival.queue());
      }
      if (!arrival.isOnItsWay() || !isDelivering.test(arrival.queue())) {
        return 0;
      }
      return patienceWith(oldest);
    }

    private long patienceWith(QueueEntry oldest) {
      long ageMillis = reign.proposals().queueTimeMillis() - oldest.timeMillis();
      return reign.settings().deliveryMillis() + PATIENCE_MILLIS - ageMillis;
    }

    private void queueAgain() {
      if (overdue) {
        watches.timeOut(this);
        return;
      }
      Waiter again =
          new Waiter(call, reign.proposals().nextSequence(), millisLeft(deadline, waiter));
      // A database that answers slowly would otherwise cost it every turn.
      again.inquiries = handOver(again.waitMillis());
      watches.stop(this);
      reign.locks().join(again);
    }

    private void stepAside() {
      stopPatience();
      EntityLock held = turn;
      turn = null;
      if (held != null) {
        reign.locks().passOn(held, LockTable.NO_ENTRY);
      }
    }

    private void stopPatience() {
      if (patience != null) {
        reign.timers().cancel(patience);
        patience = null;
      }
    }
  }

  DeliveryGate(
      Context reign, Grants grants, DeliveryWatches watches, Predicate<ApplyQueue> isDelivering) {
    this.reign = reign;
    this.grants = grants;
    this.watches = watches;
    this.isDelivering = isDelivering;
  }

  /** Takes any request for a lock. */
  void lock(Call call) {
    List<String> databases = call.request().getLock().getWaitForList();
    Failure refusal = databases.isEmpty() ? null : watches.refusalOf(databases);
    if (refusal == null) {
      grants.lock(call);
    } else {
      call.fail(refusal);
    }
  }

  /** As {@link LockTable#cancel}, for a request that has left the lock's queue. */
  void cancel(Call cancel) {
    watches.of(cancel.entity()).stream()
        .filter(
            it ->
                it.call.request().getId() == cancel.request().getId()
                    && it.call.caller().equals(cancel.caller()))
        .findFirst()
        .ifPresent(watches::timeOut);
  }

  @Override
  public void begin(EntityLock lock, Waiter waiter, boolean confirmed) {
    watches.begin(new Watch(lock, waiter), millisLeft(waiter.patience, waiter));
  }

  @Override
  public void timedOut(Waiter waiter) {
    grants.timedOut(waiter);
  }

  private List<ApplyQueue> queuesOf(Call call) {
    return call.request().getLock().getWaitForList().stream().map(watches::queueOf).toList();
  }

  private int millisLeft(Timers.@Nullable Timer running, Waiter waiter) {
    return running == null
        ? waiter.waitMillis()
        : (int) Math.max(0, reign.timers().millisUntil(running));
  }

  private static String whyNot(Arrival missing) {
    String why =
        switch (missing.state()) {
          case PARKED ->
              "They are parked as %s. An operator finds them with `fencepost database parked`."
                  .formatted(missing.report().getReason());
          case GIVEN_UP, LOST ->
              "Something was given up or lost. An operator finds it with `fencepost database verify`, and accepts it with `fencepost database lost`.";
          default ->
              "Try again, or wait longer. If it is up and has no lag, `fencepost database verify` shows what it lacks.";
        };
    return "'%s' had not applied all of this entity's updates within wait_ms. %s"
        .formatted(missing.queue().database().getName(), why);
  }
}
