package io.fencepost.core.reign;

import io.fencepost.core.base.Failures;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.ApplyQueues;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.HistoryEvents;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Divides a shard's disk among its apply queues. An equal split would waste nearly all of it, since
 * usually one database is down; a common pool would let that one take the room of the healthy. So
 * each has a share of its own, and draws on the pool beyond that.
 *
 * <p>A parked chain only grows, however well its database is. So parked entities are refused before
 * the budget is full: first those that have much waiting, and then all. Where they have filled it
 * all the same, the others get some extra room, of which each may take only a little, since it may
 * be the next to be parked.
 */
final class Budgets {
  private static final double POOLED = 0.8;
  private static final double FOR_LONG_PARKED_CHAINS = 0.5;
  private static final double FOR_PARKED_CHAINS = 0.75;
  private static final int ENTITIES_IN_EXTRA_ROOM = 16;
  private static final int LONG_CHAIN_ENTRIES = 32;
  private static final int LONG_CHAIN_BYTES = 1 << 20;

  private final ApplyQueues queues;
  private final LongSupplier totalBytes;
  private final ToLongFunction<ApplyQueue> usedBytes;
  private final Predicate<ApplyQueue> isDelivering;
  private final Ports ports;
  private final Map<ApplyQueue, ParkedExcess> excesses = new HashMap<>();

  /**
   * @param usedBytes of a queue, without what a split has left there for another shard
   */
  Budgets(
      ApplyQueues queues,
      Ports ports,
      LongSupplier totalBytes,
      ToLongFunction<ApplyQueue> usedBytes,
      Predicate<ApplyQueue> isDelivering) {
    this.isDelivering = isDelivering;
    this.usedBytes = usedBytes;
    this.queues = queues;
    this.ports = ports;
    this.totalBytes = totalBytes;
  }

  /** Null if the queue has room for an update of that entity. */
  @Nullable Failure refusalOf(ApplyQueue queue, String entity) {
    long used = usedBytes.applyAsLong(queue);
    long ownBytes = ownBytes(totalBytes.getAsLong());
    if (used < ownBytes * FOR_LONG_PARKED_CHAINS) {
      excesses.remove(queue);
      return null;
    }
    long budget = bytesFor(queue);
    if (used < budget) {
      excesses.remove(queue);
    }
    if (used >= budget * FOR_LONG_PARKED_CHAINS && queue.isParked(entity)) {
      return used >= budget * FOR_PARKED_CHAINS || isLong(startOfChain(queue, entity))
          ? parked(queue)
          : null;
    }
    if (used < budget) {
      return null;
    }
    if (!isDelivering.test(queue)) {
      return full(queue);
    }
    // Others' backlogs have taken disk, of which an update on its usual way needs none.
    if (used - queue.line().bytes() < budget
        && used < ownBytes + poolBytes(totalBytes.getAsLong())) {
      return null;
    }
    if (queue.parked() == 0) {
      return full(queue);
    }
    // A chain may have grown before it was parked, or the budget have shrunk since.
    long parkedBytes =
        excesses.computeIfAbsent(queue, it -> new ParkedExcess(it.backlog(), ports)).bytes(used);
    double most = Math.max(budget + ownBytes / 2, parkedBytes + budget * (1 - FOR_PARKED_CHAINS));
    double share = budget * (1 - FOR_PARKED_CHAINS) / ENTITIES_IN_EXTRA_ROOM;
    return used >= most || hasQueued(queue, entity, share) ? full(queue) : null;
  }

  /** Or a long chain in the backlog, which is not read to its end. */
  private static boolean hasQueued(ApplyQueue queue, String entity, double bytes) {
    LongSummaryStatistics shelved = startOfChain(queue, entity);
    long inLine =
        shelved.getSum() + queue.line().bytes() < bytes
            ? 0
            : queue.line().between(0, queue.line().end()).stream()
                .filter(it -> it.entity().equals(entity))
                .mapToLong(QueueEntry::bytes)
                .sum();
    return isLong(shelved) || shelved.getSum() + inLine >= bytes;
  }

  private static LongSummaryStatistics startOfChain(ApplyQueue queue, String entity) {
    LongSummaryStatistics seen = new LongSummaryStatistics();
    queue
        .backlog()
        .readChain(
            entity,
            0,
            entry -> {
              seen.accept(entry.bytes());
              return !isLong(seen);
            });
    return seen;
  }

  private static boolean isLong(LongSummaryStatistics entries) {
    return entries.getCount() >= LONG_CHAIN_ENTRIES || entries.getSum() >= LONG_CHAIN_BYTES;
  }

  private static Failure parked(ApplyQueue queue) {
    return Failures.forGood(
        Code.BACKLOG_FULL,
        "This entity is parked for '%s', whose backlog has used up the disk budget for parked entities, so nothing was written. An operator finds the reason with 'fencepost database parked'."
            .formatted(queue.database().getName()));
  }

  private static Failure full(ApplyQueue queue) {
    return Failures.forGood(
        Code.BACKLOG_FULL,
        "The backlog for '"
            + queue.database().getName()
            + "' has used up its disk budget, so nothing was written. Bring that database back,"
            + (HistoryEvents.goTo(queue.database())
                ? " or remove it, since it receives every update."
                : " or leave it out of the update."));
  }

  long bytesFor(ApplyQueue queue) {
    long total = totalBytes.getAsLong();
    long ownBytes = ownBytes(total);
    long free = poolBytes(total);
    for (ApplyQueue other : queues.all()) {
      if (other != queue) {
        free -= Math.max(0, usedBytes.applyAsLong(other) - ownBytes);
      }
    }
    return ownBytes + Math.max(0, free);
  }

  private long ownBytes(long total) {
    return Math.max(1, (total - poolBytes(total)) / Math.max(1, queues.all().size()));
  }

  private static long poolBytes(long total) {
    return (long) (total * POOLED);
  }
}
