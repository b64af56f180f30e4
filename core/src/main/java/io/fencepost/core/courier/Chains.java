package io.fencepost.core.courier;

import com.google.common.collect.Iterables;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.MemoryQueue;
import io.fencepost.core.state.QueueEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entities that a courier is working on, each filed by what it needs next. Their number is
 * bounded, however long the queue: what is not taken up here ages into the backlog, and is swept up
 * from there. Those that are parked or set aside do not count, and have nothing of the backlog in
 * hand.
 */
final class Chains {
  private static final int MAX_CHAINS = 20_000;
  private static final int FETCH_GROWTH = 8;

  /** A batch more than the sweep keeps in hand. The database may be hanging, so no more. */
  private static final int MAX_CHAINS_WITH_MISSED = 5_000;

  /** Ready to send, with a fresh update. These go first. */
  private final ArrayDeque<Chain> readyFresh = new ArrayDeque<>();

  private final ArrayDeque<Chain> readyOld = new ArrayDeque<>();

  private final ArrayDeque<Chain> readyAgain = new ArrayDeque<>();

  /** Needing a read of the backlog, with a fresh update waiting for it or without. */
  final ArrayDeque<Chain> behindFresh = new ArrayDeque<>();

  final ArrayDeque<Chain> behindOld = new ArrayDeque<>();

  /** Under a cap: with a fresh update, and needing only to learn whether it has a backlog. */
  final ArrayDeque<Chain> perhapsBehind = new ArrayDeque<>();

  private final ApplyQueue queue;
  private final SentTokens sentTokens;
  private final Map<String, Chain> byEntity = new HashMap<>();
  private final List<Chain> finishedDuringFetch = new ArrayList<>();
  private final Set<String> shelvedDuringFetch = new HashSet<>();

  /** Entities that were shelved unseen, because batches or a probe took long. */
  private final Set<String> missed = new LinkedHashSet<>();

  /** A stretch of delivery ends when the database is down or paused. */
  private long stretch = 1;

  /** Places that finished chains have left. Missed ones may take them, however many are in hand. */
  private int vacated;

  /** Set while {@link CommitOrder} chooses what is read and sent. It hears of what is shelved. */
  private @Nullable Consumer<QueueEntry> agenda;

  private long releases;
  private long nextPosition;
  private int held;
  private boolean fetching;
  private long fetchedEntries;
  private long fetchedBytes;

  Chains(ApplyQueue queue, SentTokens sentTokens) {
    this.sentTokens = sentTokens;
    this.queue = queue;
  }

  int ready() {
    return readyFresh.size() + readyOld.size() + readyAgain.size();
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

  /** How often a chain that was parked or set aside has been let go on. */
  long releases() {
    return releases;
  }

  boolean hasTakenUp(QueueEntry ofLine) {
    return ofLine.position() < nextPosition;
  }

  /** No read may be under way. From now on a chain is kept only while it has something in hand. */
  void stopListing(Consumer<QueueEntry> onShelved) {
    agenda = onShelved;
    forgetMissed();
    Stream.of(readyFresh, readyOld, readyAgain, behindFresh, behindOld, perhapsBehind)
        .forEach(ArrayDeque::clear);
    for (Chain chain : List.copyOf(byEntity.values())) {
      chain.listed = false;
      while (!chain.fetched.isEmpty()) {
        dropLastFetched(chain);
      }
      file(chain);
    }
  }

  void resumeListing() {
    agenda = null;
    List.copyOf(byEntity.values()).forEach(this::file);
  }

  /** Takes up what replay has added to the line since the last call. */
  void takeUpLine() {
    MemoryQueue line = queue.line();
    nextPosition = Math.max(nextPosition, line.start());
    for (; nextPosition < line.end() && byEntity.size() - held < MAX_CHAINS; nextPosition++) {
      QueueEntry entry = line.get(nextPosition);
      if (entry != null) {
        takeUp(entry);
      }
    }
  }

  /** As far as there is room. They then go before the sweep. */
  void takeUpMissed() {
    Iterator<String> entities = missed.iterator();
    while (entities.hasNext() && (vacated > 0 || byEntity.size() - held < MAX_CHAINS_WITH_MISSED)) {
      String entity = entities.next();
      entities.remove();
      Chain chain = queue.isParked(entity) ? null : adopt(entity);
      if (chain != null) {
        vacated = Math.max(0, vacated - 1);
        chain.freshInStretch = stretch;
        file(chain);
      }
    }
  }

  /** The database has not been there for them, so they are backlog like the rest. */
  void forgetMissed() {
    missed.clear();
    vacated = 0;
    stretch++;
  }

  /** Its chains are in no other batch until they are filed again. It may be empty. */
  Batch nextBatch(Batch.Kind kind) {
    Batch batch = new Batch(kind);
    while (!batch.isFull() && !readyFor(kind).isEmpty()) {
      Chain chain = readyFor(kind).removeFirst();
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
    releases += chain.countedAsHeld && !chain.isHeld() ? 1 : 0;
    countAsHeld(chain, chain.isHeld());
    if (chain.isBusy()) {
      return;
    }
    boolean isToBeListed = agenda == null && !chain.isHeld();
    if (isToBeListed && chain.canSend()) {
      list(chain, chain.unanswered ? readyAgain : chain.fresh.isEmpty() ? readyOld : readyFresh);
    } else if (isToBeListed && chain.behind) {
      boolean onlyAsks = queue.catchUpCap() > 0 && !chain.lookedUp;
      list(chain, chain.fresh.isEmpty() ? behindOld : onlyAsks ? perhapsBehind : behindFresh);
    } else if (chain.fresh.isEmpty()
        && chain.fetched.isEmpty()
        && chain.unreplayed == 0
        && chain.setback == null) {
      forget(chain);
    }
  }

  void confirm(Chain chain, QueueEntry entry) {
    chain.confirmed = entry.token();
    chain.unanswered = false;
    dropFetchedThrough(chain, entry.token());
    if (!chain.fresh.isEmpty() && chain.fresh.getFirst().token() == entry.token()) {
      chain.fresh.removeFirst();
      chain.behind = false;
    }
    if (chain.fresh.isEmpty()) {
      // It has had its turn. Otherwise a long chain would keep the front until its very end.
      chain.freshInStretch = 0;
    }
  }

  /**
   * The chain keeps its entries of the line until they are shelved. Otherwise, once it is retried,
   * a later entry could be confirmed and trimmed ahead of them.
   */
  void park(Chain chain) {
    chain.parked = true;
    emptyHands(chain);
  }

  /** Likewise, but only for as long as this reign has it so. */
  void setAside(Chain chain, Chain.Setback setback) {
    chain.setback = setback;
    emptyHands(chain);
  }

  /** Its offer got no verdict. It may go on so, and keeps just enough to be offered again. */
  void leftOpen(Chain chain) {
    chain.unanswered = true;
    chain.unreached = false;
    chain.fetchEntries = FETCH_GROWTH;
    while (chain.fetched.size() > 1) {
      dropLastFetched(chain);
    }
  }

  /** Likewise, in a batch that gave verdicts on others, and had no trouble with this one. */
  void leftUnreached(Chain chain) {
    leftOpen(chain);
    chain.unreached = true;
  }

  /**
   * Drops the rest of what is ready to send, to be read again. A chain that is left with nothing is
   * filed anew when its turn comes.
   */
  void keepOneBatch() {
    long keptBytes = 0;
    for (Chain chain : Iterables.concat(readyFresh, readyOld, readyAgain)) {
      int kept = 0;
      for (QueueEntry entry : chain.fetched) {
        if (keptBytes < Batch.FULL_BYTES) {
          keptBytes += entry.bytes();
          kept++;
        }
      }
      while (chain.fetched.size() > kept) {
        dropLastFetched(chain);
      }
    }
  }

  @Nullable Chain inHand(String entity) {
    return byEntity.get(entity);
  }

  /** The same, but it heeds that an operator may have retried the chain. */
  @Nullable Chain inHandAsItIsNow(String entity) {
    Chain chain = byEntity.get(entity);
    if (chain != null && chain.parked && chain.unreplayed == 0 && !queue.isParked(entity)) {
      chain.parked = false;
      file(chain);
    }
    return byEntity.get(entity);
  }

  /** For an entity that the queue has as parked. The caller must see that it is filed. */
  Chain parkedChain(String entity) {
    Chain chain = byEntity.get(entity);
    if (chain == null) {
      chain = new Chain(entity, true);
      chain.parked = true;
      byEntity.put(entity, chain);
    }
    return chain;
  }

  /** Replay has just moved the entry from the line to the backlog, unless it was trimmed. */
  void shelved(QueueEntry entry) {
    if (fetching) {
      shelvedDuringFetch.add(entry.entity());
    }
    Chain chain = byEntity.get(entry.entity());
    if (agenda != null) {
      agenda.accept(entry);
    }
    if (chain != null && entry.token() > chain.confirmed) {
      if (!chain.fresh.isEmpty() && chain.fresh.getFirst().token() == entry.token()) {
        chain.fresh.removeFirst();
      }
      chain.behind = true;
      file(chain);
    } else if (chain == null && missed.size() < Batch.MAX_ENTRIES) {
      missed.add(entry.entity());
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
    if (!entries.isEmpty()) {
      chain.fetchEntries = Math.min(Batch.MAX_ENTRIES, FETCH_GROWTH * chain.fetchEntries);
    }
    chain.lookedUp = true;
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
    chain.freshInStretch = stretch;
    file(chain);
  }

  private ArrayDeque<Chain> readyFor(Batch.Kind kind) {
    if (kind == Batch.Kind.REPEAT) {
      return readyAgain;
    }
    return readyFresh.isEmpty() ? readyOld : readyFresh;
  }

  private void emptyHands(Chain chain) {
    chain.behind = true;
    chain.doubted = 0;
    chain.unanswered = false;
    chain.fetchEntries = Chain.FIRST_FETCH_ENTRIES;
    dropFetchedThrough(chain, Long.MAX_VALUE);
  }

  private void countAsHeld(Chain chain, boolean isHeld) {
    if (chain.countedAsHeld != isHeld) {
      chain.countedAsHeld = isHeld;
      held += isHeld ? 1 : -1;
    }
  }

  /**
   * A fresh update stays ahead of the backlog though it is shelved, or a slow batch does not reach
   * it. One that has had trouble goes last, or stuck entities could keep the front for ever.
   */
  private void list(Chain chain, ArrayDeque<Chain> list) {
    chain.listed = true;
    boolean mayOvertake =
        list == behindOld || list == readyOld || list == readyAgain && chain.unreached;
    if (mayOvertake && chain.freshInStretch == stretch) {
      list.addFirst(chain);
    } else {
      list.addLast(chain);
    }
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
      if (chain.offered > chain.confirmed) {
        sentTokens.allowThrough(chain.offered);
      }
      if (!chain.countedAsHeld && vacated < Batch.MAX_ENTRIES) {
        vacated++;
      }
      countAsHeld(chain, false);
    }
  }

  private void dropLastFetched(Chain chain) {
    fetchedEntries--;
    fetchedBytes -= chain.fetched.removeLast().bytes();
    chain.behind = true;
  }

  private void dropFetchedThrough(Chain chain, long token) {
    while (!chain.fetched.isEmpty() && chain.fetched.getFirst().token() <= token) {
      fetchedEntries--;
      fetchedBytes -= chain.fetched.removeFirst().bytes();
    }
  }
}
