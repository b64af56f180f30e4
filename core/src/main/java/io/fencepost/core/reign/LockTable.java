package io.fencepost.core.reign;

import com.google.common.collect.Comparators;
import io.fencepost.core.base.Failures;
import io.fencepost.core.base.Settings;
import io.fencepost.core.port.Commons.Share;
import io.fencepost.core.request.Call;
import io.fencepost.protocol.BusyEntity;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who has each entity's lock, and who is next: first come, first served. It lives in the leader's
 * memory only, so a new reign voids every grant. Waiting costs a place in a list and a timer.
 */
final class LockTable {
  /** For {@link #passOn} when the turn ends without a commit. */
  static final long NO_ENTRY = -1;

  /** A queue this short is let in even when long ones have nearly filled the shard. */
  private static final int SHORT_QUEUE = 16;

  private static final long MAX_WAITING_BYTES = 128 << 20;

  private static final int LEAST_LOCKS = 10_000;
  private static final int BUSIEST_SHOWN = 10;
  static final Failure GONE =
      Failures.ofThisCopy(Code.BUSY, "The connection closed while the request waited.");

  private static final Failure SILENT =
      Failures.ofThisCopy(Code.BUSY, "Another lease of this client has run out. Ask again.");

  private record Ended(EntityLock lock, long entry) {}

  private final Map<String, EntityLock> locks = new HashMap<>();
  private final ArrayDeque<Ended> ended = new ArrayDeque<>();
  private final Settings settings;
  private final Share share;
  private final Timers timers;
  private final Function<Waiter, Turns> turnsFor;
  private final Consumer<Grant> previewIsWaitedFor;
  private int waiters;
  private long waitingBytes;

  LockTable(
      Settings settings,
      Share share,
      Timers timers,
      Function<Waiter, Turns> turnsFor,
      Consumer<Grant> previewIsWaitedFor) {
    this.previewIsWaitedFor = previewIsWaitedFor;
    this.settings = settings;
    this.share = share;
    this.timers = timers;
    this.turnsFor = turnsFor;
  }

  @Nullable EntityLock lockOf(String entity) {
    return locks.get(entity);
  }

  /** The entity's grant or preview with this token, if that is open or its commit in flight. */
  @Nullable Grant grant(String entity, long token) {
    EntityLock lock = locks.get(entity);
    if (lock == null) {
      return null;
    }
    Grant open = lock.grant;
    return open != null && open.token == token ? open : lock.accepted.grantOf(token);
  }

  void join(Waiter waiter) {
    EntityLock lock = locks.get(waiter.call.entity());
    if (lock == null) {
      takeFree(waiter);
    } else if (waiter.waitMillis() == 0) {
      turnsFor.apply(waiter).timedOut(waiter);
    } else if (hasRoomBehind(lock)) {
      lock.waiters.add(waiter);
      waiters++;
      waitingBytes += waiter.bytes();
      waiter.patience = timers.after(waiter.waitMillis(), () -> giveUp(lock, waiter));
      if (lock.grant != null && lock.grant.isPreview) {
        previewIsWaitedFor.accept(lock.grant);
      } else if (lock.grant == null && !lock.accepted.isEmpty()) {
        passOn(lock, NO_ENTRY);
      }
    } else {
      drop(waiter, Failures.busy("Too many requests wait for this entity or its shard."));
    }
  }

  /** A turn for the leader itself, until {@link #passOn}. Null unless the lock is free. */
  @Nullable EntityLock takeIfFree(String entity, String holder) {
    if (locks.containsKey(entity) || locks.size() >= share.of(settings.maxLocks(), LEAST_LOCKS)) {
      return null;
    }
    EntityLock lock = new EntityLock(entity);
    lock.holder = holder;
    locks.put(entity, lock);
    return lock;
  }

  /**
   * The same for a lock that is taken: calls back when the present turn ends. False if it is free.
   */
  boolean takeNext(String entity, String holder, Consumer<EntityLock> turn) {
    EntityLock lock = locks.get(entity);
    if (lock != null) {
      Consumer<EntityLock> named = taken -> taken.holder = holder;
      lock.ownTurns =
          Stream.concat(lock.ownTurns.stream(), Stream.of(named.andThen(turn))).toList();
    }
    return lock != null;
  }

  /** Drops the caller's waiting lock request that has the same id as this one. */
  void cancel(Call cancel) {
    EntityLock lock = locks.get(cancel.entity());
    if (lock == null) {
      return;
    }
    for (Waiter waiter : lock.waiters) {
      if (waiter.call.request().getId() == cancel.request().getId()
          && waiter.call.caller().equals(cancel.caller())
          && !waiter.isPatch()) {
        giveUp(lock, waiter);
        return;
      }
    }
  }

  /**
   * Ends the open grant or the turn, and wakes exactly one waiter. While commits are accepted and
   * not yet durable they keep the lock, and only a waiter that works ahead is woken.
   *
   * @param entry the sequence number of the log entry that has just saved the turn. Its majority
   *     confirms the leader to anyone who was waiting when it was proposed.
   */
  void passOn(EntityLock lock, long entry) {
    lock.grant = null;
    ended.add(new Ended(lock, entry));
    // A turn may end as it begins, thousands of times in a row. The outermost call does them all.
    if (ended.size() == 1) {
      for (; !ended.isEmpty(); ended.removeFirst()) {
        wakeNext(ended.getFirst().lock(), ended.getFirst().entry());
      }
    }
  }

  /** The first waiter, once those who have gone are dropped. It stays in the queue. */
  @Nullable Waiter peek(EntityLock lock) {
    Waiter first = lock.firstWaiter();
    while (first != null && first.call.caller().isGone()) {
      leave(lock, first);
      drop(first, GONE);
      first = lock.firstWaiter();
    }
    return first;
  }

  void leave(EntityLock lock, Waiter waiter) {
    lock.waiters.remove(waiter);
    waiters--;
    waitingBytes -= waiter.bytes();
    if (waiter.patience != null) {
      timers.cancel(waiter.patience);
    }
  }

  /** Drops the other waiters of the silent client. If it lives, it asks again. */
  void leaseRanOut(Grant grant) {
    if (grant.client == 0) {
      return;
    }
    for (Waiter waiter : new ArrayList<>(grant.lock.waiters)) {
      if (waiter.client() == grant.client) {
        leave(grant.lock, waiter);
        drop(waiter, SILENT);
      }
    }
  }

  /** Frees the places of all waiters who have gone, wherever they stand. */
  void dropGone() {
    for (EntityLock lock : contended()) {
      for (Waiter waiter : new ArrayList<>(lock.waiters)) {
        if (waiter.call.caller().isGone()) {
          leave(lock, waiter);
          drop(waiter, GONE);
        }
      }
    }
  }

  void end() {
    for (EntityLock lock : locks.values()) {
      lock.waiters.forEach(waiter -> waiter.call.fail(Failures.NOT_LEADER));
    }
  }

  int lockedEntities() {
    return locks.size();
  }

  int waiters() {
    return waiters;
  }

  long longestWaitMillis() {
    long longest = 0;
    for (EntityLock lock : contended()) {
      Waiter first = lock.firstWaiter();
      if (first != null && first.patience != null) {
        longest = Math.max(longest, first.waitMillis() - timers.millisUntil(first.patience));
      }
    }
    return longest;
  }

  List<BusyEntity> busiest() {
    Comparator<EntityLock> byWaiters = Comparator.comparingInt(lock -> lock.waiters.size());
    return contended().stream().collect(Comparators.greatest(BUSIEST_SHOWN, byWaiters)).stream()
        .map(LockTable::describe)
        .toList();
  }

  private List<EntityLock> contended() {
    return waiters == 0
        ? List.of()
        : locks.values().stream().filter(lock -> !lock.waiters.isEmpty()).toList();
  }

  private void takeFree(Waiter waiter) {
    if (locks.size() >= share.of(settings.maxLocks(), LEAST_LOCKS)) {
      drop(waiter, Failures.busy("Too many entities of this shard are locked."));
      return;
    }
    EntityLock lock = new EntityLock(waiter.call.entity());
    locks.put(lock.entity, lock);
    begin(turnsFor.apply(waiter), lock, waiter, false);
  }

  private boolean hasRoomBehind(EntityLock lock) {
    double share = lock.waiters.size() < SHORT_QUEUE ? 1 : 0.75;
    return lock.waiters.size() < settings.maxWaitersPerEntity()
        && waiters < share * settings.maxWaiters()
        && waitingBytes < share * MAX_WAITING_BYTES;
  }

  private void wakeNext(EntityLock lock, long entry) {
    if (!lock.ownTurns.isEmpty()) {
      if (lock.accepted.isEmpty()) {
        Consumer<EntityLock> own = lock.ownTurns.get(0);
        lock.ownTurns = lock.ownTurns.subList(1, lock.ownTurns.size());
        own.accept(lock);
      }
      return;
    }
    Waiter next = peek(lock);
    if (next == null) {
      if (lock.accepted.isEmpty()) {
        locks.remove(lock.entity);
      }
      return;
    }
    Turns turns = turnsFor.apply(next);
    if (lock.accepted.isEmpty() || (turns.worksAhead() && lock.accepted.hasRoom())) {
      leave(lock, next);
      begin(turns, lock, next, entry >= next.firstLaterEntry);
    }
  }

  private static void begin(Turns turns, EntityLock lock, Waiter waiter, boolean confirmed) {
    lock.holder = waiter.call.origin();
    turns.begin(lock, waiter, confirmed);
  }

  private void giveUp(EntityLock lock, Waiter waiter) {
    leave(lock, waiter);
    turnsFor.apply(waiter).timedOut(waiter);
  }

  private void drop(Waiter waiter, Failure failure) {
    waiter.call.fail(failure);
    turnsFor.apply(waiter).dropped(waiter);
  }

  private static BusyEntity describe(EntityLock lock) {
    return BusyEntity.newBuilder()
        .setEntity(lock.entity)
        .setHolder(lock.holder)
        .setToken(lock.grant == null || lock.grant.isPreview ? 0 : lock.grant.token)
        .setWaiters(lock.waiters.size())
        .build();
  }
}
