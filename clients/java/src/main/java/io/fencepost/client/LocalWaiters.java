package io.fencepost.client;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The callers that wait for a grant, in one line for each entity.
 *
 * <p>A line exists only while someone waits in it, and then has exactly one Lock open. So however
 * many callers a client has, it takes one place in the leader's queue, and after each turn it goes
 * to the back.
 */
final class LocalWaiters {
  private final ShardRouter router;
  private final Map<Key, Line> lines = new HashMap<>();

  /** Orders the callers' beginnings and the Locks' departures, without a clock. */
  private long callersBegun;

  /**
   * Callers can share a grant only if they want the same lease, kind of grant and parts, for one
   * actor.
   */
  private record Key(
      String entity,
      Duration lease,
      boolean autoRenew,
      boolean ahead,
      List<String> afterDelivery,
      @Nullable List<String> only,
      String actor) {
    static Key of(UpdateOperation caller) {
      return new Key(
          caller.entity,
          caller.options.lease(),
          caller.options.autoRenew(),
          caller.worksAhead(),
          caller.options.lockAfterDelivery(),
          caller.options.only(),
          caller.options.actor());
    }
  }

  LocalWaiters(ShardRouter router) {
    this.router = router;
  }

  long nextCallerNumber() {
    return ++callersBegun;
  }

  void join(UpdateOperation caller) {
    Line line = lines.computeIfAbsent(Key.of(caller), Line::new);
    line.waiting.addLast(caller);
    line.requestLock();
  }

  /** Puts callers from one turn back in order, ahead of those who came after them. */
  void rejoin(List<UpdateOperation> callers) {
    Set<Line> joined = new LinkedHashSet<>();
    for (int i = callers.size() - 1; i >= 0; i--) {
      UpdateOperation caller = callers.get(i);
      caller.setStage(null);
      if (caller.isOpen()) {
        Line line = lines.computeIfAbsent(Key.of(caller), Line::new);
        line.waiting.addFirst(caller);
        joined.add(line);
      }
    }
    joined.forEach(Line::requestLock);
  }

  FencepostException leave(UpdateOperation caller) {
    Line line = lines.get(Key.of(caller));
    if (line == null || line.lock == null || !line.waiting.remove(caller)) {
      return Turn.unfinished();
    }
    if (!line.waiting.isEmpty()) {
      return line.lock.outcomeSoFar();
    }
    lines.remove(line.key);
    return line.lock.abandon();
  }

  private final class Line {
    private final Key key;
    private final Deque<UpdateOperation> waiting = new ArrayDeque<>(2);
    private @Nullable RetryingRequest lock;
    private long begunBeforeLock;

    Line(Key key) {
      this.key = key;
    }

    void requestLock() {
      if (waiting.isEmpty()) {
        lines.remove(key);
      } else if (lock == null) {
        begunBeforeLock = callersBegun;
        lock =
            new RetryingRequest(
                    router, key.entity(), route -> nextCopy(), this::granted, this::failed)
                .asNewWork(this::remainingNanos);
        lock.dispatch();
      }
    }

    private Request.Builder nextCopy() {
      // Only the latest copy's answer is ever heard.
      begunBeforeLock = callersBegun;
      Lock.Builder kind =
          Lock.newBuilder()
              .setCallers(Math.min(waiting.size(), Limits.MAX_TURN_UPDATES))
              .setAhead(key.ahead());
      long waitNanos = Math.max(waiting.getFirst().waitNanos(), waiting.getLast().waitNanos());
      return Lease.lock(waiting.getFirst(), waitNanos, kind);
    }

    private long remainingNanos() {
      return Math.max(waiting.getFirst().remainingNanos(), waiting.getLast().remainingNanos());
    }

    private void granted(Response response) {
      lock = null;
      refuseThoseShortOfTime();
      Granted granted = response.getGranted();
      Deque<UpdateOperation> callers = takeTurn(granted.getTokens());
      new Turn(router, LocalWaiters.this, granted, begunBeforeLock, callers).start();
      requestLock();
    }

    /** They cannot go to the back, since an older update would then be saved over a newer one. */
    private void refuseThoseShortOfTime() {
      while (waiting.size() > 1
          && waiting.getFirst().isShortOfTime()
          && !waiting.getLast().isShortOfTime()) {
        waiting.removeFirst().giveUp();
      }
    }

    private Deque<UpdateOperation> takeTurn(int tokens) {
      Deque<UpdateOperation> callers = new ArrayDeque<>(Math.min(tokens, waiting.size()));
      callers.add(waiting.removeFirst());
      if (!callers.getFirst().runsAlone()) {
        while (callers.size() < tokens && !waiting.isEmpty() && !waiting.getFirst().runsAlone()) {
          callers.add(waiting.removeFirst());
        }
      }
      return callers;
    }

    private void failed(FencepostException failure) {
      lock = null;
      // Each caller has a timeout of its own, and those who are still here have time left.
      if (!failure.isRefusal(Code.LOCK_TIMEOUT)) {
        List<UpdateOperation> all = List.copyOf(waiting);
        waiting.clear();
        all.forEach(caller -> refuse(caller, failure));
      }
      requestLock();
    }

    /** Any refusal but BUSY may be about the record, as it was before a late caller began. */
    private void refuse(UpdateOperation caller, FencepostException failure) {
      if (caller.beganAfter(begunBeforeLock) && !failure.isRefusal(Code.BUSY)) {
        waiting.addLast(caller);
      } else {
        caller.fail(failure);
      }
    }
  }
}
