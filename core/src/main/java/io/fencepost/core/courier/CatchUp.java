package io.fencepost.core.courier;

import io.fencepost.core.courier.Turns.Wait;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Backlog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings a backlog into the courier's hands. An entity with a live update has its predecessors read
 * at once; the rest is swept in key order, at the {@link CatchUpRate}. One read is in flight at a
 * time, off the shard's thread.
 */
final class CatchUp {
  private static final int MAX_NAMED_CHAINS = 1_000;
  private static final int MAX_ENTRIES_IN_HAND = 8 * Batch.MAX_ENTRIES;

  /** The sweep leaves room in hand for live updates. */
  private static final int MAX_ENTRIES_IN_HAND_TO_SWEEP = 5 * Batch.MAX_ENTRIES;

  /** Of what a shard reads ahead, however many share its node. */
  private static final int LEAST_SHARE_OF_BATCH = 256;

  /** With those that a slow database has left over. */
  private static final int MAX_READY_TO_SWEEP = 3 * Batch.MAX_ENTRIES / 2;

  private static final long REST_NANOS = 100_000_000;

  /** With parked chains, a sweep can pass over much and find nothing to do. */
  private static final long REST_WITH_PARKED_NANOS = 2_000_000_000L;

  /** However long the first of them takes, the logged cursor trails the sweep by no more. */
  private static final int MAX_SWEPT_CHAINS = 2 * MAX_ENTRIES_IN_HAND;

  /** A chain that the sweep has taken up, and the key from which a sweep would meet it first. */
  private record Swept(String after, Chain chain) {
    boolean isUnderWay() {
      return chain.isBusy() && !chain.isHeld() && (chain.behind || !chain.fetched.isEmpty());
    }
  }

  private final ArrayDeque<Swept> swept = new ArrayDeque<>();
  private final ApplyQueue queue;
  private final Chains chains;
  private final CatchUpRate pace;
  private final Ports ports;
  private final FetchBudget fetchBudget;
  private final Runnable onFetched;
  private String sweptTo;
  private long restUntilNanos;
  private long nextGivingNanos = Long.MIN_VALUE;
  private int bytesBeingRead;

  CatchUp(
      ApplyQueue queue,
      Chains chains,
      CatchUpRate pace,
      Ports ports,
      FetchBudget fetchBudget,
      Runnable onFetched) {
    this.queue = queue;
    this.chains = chains;
    this.pace = pace;
    this.ports = ports;
    this.fetchBudget = fetchBudget;
    this.onFetched = onFetched;
    sweptTo = queue.sweptTo();
  }

  /**
   * Where a successor must resume, which is before what is read and not yet confirmed. The database
   * may have that already, and it would count as pending for a whole lap.
   */
  String sweptTo() {
    forgetFinished();
    return swept.isEmpty() ? sweptTo : swept.getFirst().after();
  }

  private void forgetFinished() {
    while (!swept.isEmpty()
        && (swept.size() > MAX_SWEPT_CHAINS || !swept.getFirst().isUnderWay())) {
      swept.removeFirst();
    }
  }

  /** The sweep stays one batch ahead of the database. A node's shards make that up together. */
  private int shareOfBatch() {
    return fetchBudget.share().of(Batch.MAX_ENTRIES, LEAST_SHARE_OF_BATCH);
  }

  /** With what the read in flight may bring. */
  long bytesInHand() {
    return chains.fetchedBytes() + bytesBeingRead;
  }

  /** For a database that takes nothing at present. */
  void makeRoomForOthers(long nowNanos) {
    if (nowNanos >= nextGivingNanos && chains.fetchedBytes() > Batch.FULL_BYTES) {
      nextGivingNanos = nowNanos + REST_NANOS;
      if (fetchBudget.isScarce()) {
        chains.keepOneBatch();
      }
    }
  }

  /**
   * @param onlyLive whether the rest of the backlog is left to the {@link CommitOrder}
   */
  void fetchIfDue(long nowNanos, boolean mayBeDown, boolean onlyLive) {
    if (chains.isFetching()) {
      return;
    }
    // Beside the order, most of what is in hand may be the merger's.
    boolean hasRoom =
        onlyLive ? !chains.liveFillsBatch() : chains.fetchedEntries() < MAX_ENTRIES_IN_HAND;
    int bytes =
        hasRoom ? fetchBudget.roomToRead(queue.bytes(), chains.fetchedBytes(), mayBeDown) : 0;
    List<Chain> named = new ArrayList<>(chains.nextToRead(Wait.LOOK, MAX_NAMED_CHAINS));
    int onlyAsking = named.size();
    if (bytes == 0) {
      if (onlyAsking > 0) {
        fetch(named, onlyAsking, /* sweepEntries= */ 0, /* bytes= */ 1);
      }
      return;
    }
    boolean wantsBacklog =
        !onlyLive
            && chains.fetchedEntries() < MAX_ENTRIES_IN_HAND_TO_SWEEP
            && chains.readyForUsual() < shareOfBatch()
            && chains.ready() < MAX_READY_TO_SWEEP;
    int allowance = wantsBacklog ? pace.allowance() : 0;
    named.addAll(chains.nextToRead(Wait.LIVE_READ, withinCap(MAX_NAMED_CHAINS, /* sharers= */ 1)));
    named.addAll(chains.nextToRead(Wait.BACKLOG_READ, Math.min(allowance, MAX_NAMED_CHAINS)));
    boolean sweeps =
        queue.backlogCount() > 0 && nowNanos >= restUntilNanos && !chains.hasBacklogToRead();
    int sweepEntries = sweeps ? allowance : 0;
    if (!named.isEmpty() || sweepEntries > 0) {
      fetch(named, onlyAsking, sweepEntries, bytes);
    }
  }

  private int withinCap(int wanted, int sharers) {
    return queue.catchUpCap() == 0 ? wanted : Math.min(wanted, pace.allowance() / sharers);
  }

  /**
   * @param onlyAsking how many of the first chains read nothing, and so cost nothing of the cap
   */
  private void fetch(List<Chain> named, int onlyAsking, int sweepEntries, int bytes) {
    Fetch fetch = new Fetch(bytes);
    bytesBeingRead = (int) Math.min(bytes, queue.bytes());
    for (Chain chain : named) {
      int most =
          fetch.named.size() < onlyAsking
              ? 0
              : Math.max(1, withinCap(chain.fetchEntries, named.size() - onlyAsking));
      fetch.named.add(new Fetch.Found(chain.entity, chain.confirmed, most));
    }
    Backlog backlog = queue.backlog();
    String after = sweptTo;
    boolean anyParked = queue.parked() > 0;
    chains.beginFetch();
    ports
        .fetchers()
        .run(() -> fetch.read(backlog, after, sweepEntries, anyParked), done -> take(named, done));
  }

  private void take(List<Chain> named, Fetch fetch) {
    bytesBeingRead = 0;
    int pulledForward = 0;
    for (int i = 0; i < named.size(); i++) {
      pulledForward += chains.isLive(named.get(i)) ? fetch.named.get(i).entries.size() : 0;
      chains.fetched(named.get(i), fetch.named.get(i).entries, fetch.named.get(i).complete);
    }
    int passedOver = 0;
    String after = sweptTo;
    for (Fetch.Found found : fetch.swept) {
      Chain chain = chains.adopt(found.entity);
      if (chain != null) {
        chains.fetched(chain, found.entries, found.complete);
        swept.add(new Swept(after, chain));
      } else {
        passedOver += found.entries.size();
      }
      after = found.entity;
    }
    chains.endFetch();
    forgetFinished();
    // What fresh updates pull forward comes on top of the pace, but not of an operator's cap.
    // That spares the database, so it counts only what the database is going to get.
    pace.spend(fetch.entries() - (queue.catchUpCap() == 0 ? pulledForward : passedOver));
    if (fetch.sweptTo != null) {
      sweptTo = fetch.sweptTo;
      long restNanos = queue.parked() > 0 ? REST_WITH_PARKED_NANOS : REST_NANOS;
      restUntilNanos = sweptTo.isEmpty() ? ports.nanoClock().getAsLong() + restNanos : 0;
    }
    onFetched.run();
  }
}
