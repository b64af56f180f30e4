package io.fencepost.core.reign;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.fencepost.core.base.Failures;
import io.fencepost.core.courier.Courier;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueControl;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for databases. Each is looked at again only when replay has changed
 * something for its entity, so thousands may wait through an outage at no cost.
 */
final class DeliveryWatches {
  /** For each database, so that one which is down leaves room to wait for the others. */
  private static final double SHARE_OF_WAITERS = 0.1;

  private final Context reign;
  private final Function<ApplyQueue, Courier> couriers;
  private final Inquiries inquiries;
  private final SetMultimap<String, DeliveryWatch> byEntity = LinkedHashMultimap.create();
  private final AwaitedChains chains = new AwaitedChains();
  private final Multiset<ApplyQueue> awaited = HashMultiset.create();

  /** A wait for several databases counts only against those that it still waits for. */
  private final Multiset<ApplyQueue> outstanding = HashMultiset.create();

  DeliveryWatches(Context reign, Function<ApplyQueue, Courier> couriers) {
    this.reign = reign;
    this.couriers = couriers;
    inquiries = new Inquiries(reign, couriers, chains);
  }

  Inquiries inquiries() {
    return inquiries;
  }

  AwaitedChains chains() {
    return chains;
  }

  /** Null if a request may wait for those databases. */
  @Nullable Failure refusalOf(List<String> databases) {
    Failure flaw = flawOf(databases, reign);
    return flaw == null ? lackOfRoomFor(databases) : flaw;
  }

  /** Why no request could wait for those databases, if none could. */
  static @Nullable Failure flawOf(List<String> databases, Context reign) {
    for (String database : databases) {
      if (reign.state().queues().named(database) == null) {
        return Failures.unknownDatabase(database);
      }
    }
    return null;
  }

  /** It needs no round and no read, so that callers who ask again and again cost little. */
  @Nullable Failure lackOfRoomFor(List<String> databases) {
    for (String database : databases) {
      ApplyQueue queue = reign.state().queues().named(database);
      if (outstanding.count(queue) > SHARE_OF_WAITERS * reign.settings().maxWaiters()) {
        return Failures.busy("Too many requests wait for '" + database + "'.");
      }
    }
    return null;
  }

  ApplyQueue queueOf(String database) {
    return requireNonNull(reign.state().queues().named(database));
  }

  /** It is looked at once before this returns. */
  void begin(DeliveryWatch watch, long waitMillis) {
    byEntity.put(watch.call.entity(), watch);
    for (ApplyQueue queue : watch.updates.keySet()) {
      chains.join(queue, watch);
      if (awaited.add(queue, 1) == 0) {
        couriers.apply(queue).setAwaited(true);
      }
    }
    watch.deadline = reign.timers().after(waitMillis, () -> runOut(watch, waitMillis));
    look(watch);
  }

  /** A request that only looks, or hardly waits, still needs the time to ask the databases. */
  private void runOut(DeliveryWatch watch, long waitedMillis) {
    long leftMillis = Inquiries.PROMPT_MILLIS - waitedMillis;
    if (leftMillis > 0 && watch.expectsAnswer()) {
      watch.overdue = true;
      watch.deadline = reign.timers().after(leftMillis, () -> timeOut(watch));
    } else {
      timeOut(watch);
    }
  }

  void timeOut(DeliveryWatch watch) {
    stop(watch);
    watch.timedOut();
  }

  void stop(DeliveryWatch watch) {
    reign.timers().cancel(requireNonNull(watch.deadline));
    watch.deadline = null;
    watch.stopAsking();
    byEntity.remove(watch.call.entity(), watch);
    forEachOutstanding(watch, outstanding::remove);
    for (ApplyQueue queue : watch.updates.keySet()) {
      chains.leave(queue, watch);
      if (awaited.remove(queue, 1) == 1) {
        couriers.apply(queue).setAwaited(false);
      }
    }
  }

  List<DeliveryWatch> of(String entity) {
    return List.copyOf(byEntity.get(entity));
  }

  void replayed(LogEntry entry) {
    if (byEntity.isEmpty()) {
      return;
    }
    Set<DeliveryWatch> touched = new LinkedHashSet<>();
    entry.getProgressList().forEach(progress -> collect(progress, touched));
    entry.getControlsList().forEach(control -> collect(control, touched));
    touched.forEach(this::look);
  }

  void dropGone() {
    for (DeliveryWatch watch : List.copyOf(byEntity.values())) {
      if (watch.deadline != null && watch.call.caller().isGone()) {
        timeOut(watch);
      }
    }
  }

  void end() {
    byEntity.values().forEach(watch -> watch.call.fail(Failures.NOT_LEADER));
  }

  private void collect(Progress progress, Set<DeliveryWatch> touched) {
    ApplyQueue queue = reign.state().queues().withId(progress.getDatabase());
    if (queue != null && awaited.contains(queue)) {
      touched.addAll(chains.movedBy(queue, progress));
    }
  }

  private void collect(QueueControl control, Set<DeliveryWatch> touched) {
    ApplyQueue queue = reign.state().queues().named(control.getDatabase());
    if (queue == null || !awaited.contains(queue)) {
      return;
    }
    Set<DeliveryWatch> concerned = new LinkedHashSet<>();
    if (control.hasPaused() || control.getRetryParked() || control.getClearAlarmsCount() > 0) {
      concerned.addAll(byEntity.values());
    }
    collect(control.getRetryEntity(), concerned);
    collect(control.getGiveUp().getEntity(), concerned);
    Iterables.concat(
            control.getLossesList(),
            control.getAcceptedLossesList(),
            control.getWithdrawnLossesList())
        .forEach(it -> collect(it.getEntity(), concerned));
    for (DeliveryWatch watch : concerned) {
      chains.of(queue, watch.call.entity()).forgetIfParked();
      watch.forgetAnswerOf(queue);
    }
    touched.addAll(concerned);
  }

  private void collect(String entity, Set<DeliveryWatch> touched) {
    if (byEntity.containsKey(entity)) {
      touched.addAll(byEntity.get(entity));
    }
  }

  private void look(DeliveryWatch watch) {
    if (watch.deadline != null) {
      forEachOutstanding(watch, outstanding::remove);
      watch.look(() -> look(watch));
      forEachOutstanding(watch, outstanding::add);
      watch.looked();
    }
    if (watch.deadline != null && watch.overdue && !watch.expectsAnswer()) {
      timeOut(watch);
    }
  }

  private static void forEachOutstanding(DeliveryWatch watch, Consumer<ApplyQueue> action) {
    watch.arrivals().stream().filter(Arrival::isOnItsWay).map(Arrival::queue).forEach(action);
  }
}
