package io.fencepost.core.courier;

import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Line;
import io.fencepost.core.state.QueueEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The entities that a courier is working on, each filed by what it needs next. Their number is
 * bounded, however long the queue: what is not taken up here ages into the backlog, and is swept up
 * from there.
 */
final class Chains {
  private static final int MAX_CHAINS = 20_000;

  /** Ready to send, with a fresh update. These go first. */
  private final ArrayDeque<Chain> readyFresh = new ArrayDeque<>();

  private final ArrayDeque<Chain> readyOld = new ArrayDeque<>();

  /** Needing a read of the backlog, with a fresh update waiting for it or without. */
  final ArrayDeque<Chain> behindFresh = new ArrayDeque<>();

  final ArrayDeque<Chain> behindOld = new ArrayDeque<>();

  private final ApplyQueue queue;
  private final Map<String, Chain> byEntity = new HashMap<>();
  private final List<Chain> finishedDuringFetch = new ArrayList<>();
  private final Set<String> shelvedDuringFetch = new HashSet<>();
  private long nextPosition;
  private boolean fetching;
  private long fetchedEntries;
  private long fetchedBytes;

  Chains(ApplyQueue queue) {
    this.queue = queue;
  }

  boolean hasReady() {
    return !readyFresh.isEmpty() || !readyOld.isEmpty();
  }

  int ready() {
    return readyFresh.size() + readyOld.size();
  }

  boolean isFetching() {
    return fetching;
  }

  long fetchedEntries() {
    return fetchedEntries;
  }

  long fetchedBytes() {
    return fetchedBytes;
  }

  /** Takes up what replay has added to the line since the last call. */
  void takeUpLine() {
    Line line = queue.line();
    nextPosition = Math.max(nextPosition, line.start());
    for (; nextPosition < line.end() && byEntity.size() < MAX_CHAINS; nextPosition++) {
      QueueEntry entry = line.get(nextPosition);
      if (entry != null) {
        takeUp(entry);
      }
    }
  }

  /** Its chains are in no other batch until they are filed again. It may be empty. */
  Batch nextBatch() {
    Batch batch = new Batch();
    while (!batch.isFull() && hasReady()) {
      Chain chain = (readyFresh.isEmpty() ? readyOld : readyFresh).removeFirst();
      chain.listed = false;
      if (chain.canSend()) {
        chain.inFlight = true;
        chain.offerTo(batch);
      } else {
        file(chain);
      }
    }
    return batch;
  }

  /** Puts the chain where its state says, unless it is somewhere already. */
  void file(Chain chain) {
    if (chain.listed || chain.inFlight) {
      return;
    }
    if (!chain.parked && chain.canSend()) {
      list(chain, chain.fresh.isEmpty() ? readyOld : readyFresh);
    } else if (!chain.parked && chain.behind) {
      list(chain, chain.fresh.isEmpty() ? behindOld : behindFresh);
    } else if (chain.fresh.isEmpty() && chain.unreplayed == 0) {
      forget(chain);
    }
  }

  void confirm(Chain chain, QueueEntry entry) {
    chain.confirmed = entry.token();
    dropFetchedThrough(chain, entry.token());
    if (!chain.fresh.isEmpty() && chain.fresh.getFirst().token() == entry.token()) {
      chain.fresh.removeFirst();
      chain.behind = false;
    }
  }

  /**
   * The chain keeps its entries of the line until they are shelved. Otherwise, once it is retried,
   * a later entry could be confirmed and trimmed ahead of them.
   */
  void park(Chain chain) {
    chain.parked = true;
    chain.behind = true;
    chain.doubted = 0;
    dropFetchedThrough(chain, Long.MAX_VALUE);
  }

  /** Replay has just moved the entry from the line to the backlog, unless it was trimmed. */
  void shelved(QueueEntry entry) {
    if (fetching) {
      shelvedDuringFetch.add(entry.entity());
    }
    Chain chain = byEntity.get(entry.entity());
    if (chain != null && entry.token() > chain.confirmed) {
      if (!chain.fresh.isEmpty() && chain.fresh.getFirst().token() == entry.token()) {
        chain.fresh.removeFirst();
      }
      chain.behind = true;
      file(chain);
    }
  }

  void beginFetch() {
    fetching = true;
  }

  /** A chain for an entity that the sweep came upon, or null if it is already being seen to. */
  @Nullable Chain adopt(String entity) {
    if (byEntity.containsKey(entity)) {
      return null;
    }
    Chain chain = new Chain(entity, true);
    byEntity.put(entity, chain);
    return chain;
  }

  /**
   * @param entries the chain's oldest in the backlog
   * @param complete whether those were all, when they were read
   */
  void fetched(Chain chain, List<QueueEntry> entries, boolean complete) {
    for (QueueEntry entry : entries) {
      chain.fetched.add(entry);
      fetchedEntries++;
      fetchedBytes += entry.bytes();
    }
    chain.behind = !complete || shelvedDuringFetch.contains(chain.entity);
    chain.listed = false;
    file(chain);
  }

  void endFetch() {
    fetching = false;
    shelvedDuringFetch.clear();
    finishedDuringFetch.forEach(chain -> chain.listed = false);
    finishedDuringFetch.forEach(this::file);
    finishedDuringFetch.clear();
  }

  private void takeUp(QueueEntry entry) {
    Chain chain =
        byEntity.computeIfAbsent(entry.entity(), key -> new Chain(key, queue.backlogCount() > 0));
    if (chain.unreplayed == 0) {
      chain.parked = queue.isParked(chain.entity);
    }
    chain.fresh.add(entry);
    file(chain);
  }

  private static void list(Chain chain, ArrayDeque<Chain> list) {
    chain.listed = true;
    list.add(chain);
  }

  /**
   * A read in flight may still return entries that have been trimmed since. Keeping their chain
   * until it is back stops them from being confirmed, and so trimmed, a second time.
   */
  private void forget(Chain chain) {
    if (fetching) {
      chain.listed = true;
      finishedDuringFetch.add(chain);
    } else {
      byEntity.remove(chain.entity);
    }
  }

  private void dropFetchedThrough(Chain chain, long token) {
    while (!chain.fetched.isEmpty() && chain.fetched.getFirst().token() <= token) {
      fetchedEntries--;
      fetchedBytes -= chain.fetched.removeFirst().bytes();
    }
  }
}
