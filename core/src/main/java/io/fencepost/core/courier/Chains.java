package io.fencepost.core.courier;

import io.fencepost.core.courier.Turns.Wait;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.MemoryQueue;
import io.fencepost.core.state.QueueEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The entities that a courier is working on, each filed by what it needs next. Their number is
 * bounded, however long the queue: what is not taken up here ages into the backlog, and is swept up
 * from there. Those that are parked or set aside do not count, and have nothing of the backlog in
 * hand.
 *
 * <p>An update is <i>live</i> if the database has been neither down nor paused since it came,
 * whether it is still in the line or has been shelved. See {@link Turns}.
 */
final class Chains {
  private static final int MAX_CHAINS = 20_000;

  /**
   * Beside those, live chains that wait for their backlogs to be read. They hold next to nothing.
   */
  private static final int MAX_LIVE_READS = 40_000;

  /** With so many of those, a new chain is first asked whether it has any backlog. */
  private static final int CROWD_OF_LIVE_READS = 1_000;

  private static final int MAX_TURN_TOKENS = 50_000;
  private static final int FETCH_GROWTH = 8;

  /** Live chains have this much room of their own. The database may be hanging, so no more. */
  static final int ROOM_FOR_MISSED = 5_000;

  private final Turns turns = new Turns();
  private final ApplyQueue queue;
  private final SentTokens sentTokens;
  private final Map<String, Chain> byEntity = new HashMap<>();
  private final List<Chain> finishedDuringFetch = new ArrayList<>();
  private final Set<String> shelvedDuringFetch = new HashSet<>();

  /** Entities that were shelved unseen, because batches or a probe took long, and their tokens. */
  private final Map<String, Long> missed = new LinkedHashMap<>();

  /**
   * The {@link Chain#turnToken}s, which outlast their chains. Otherwise a busy entity's backlog
   * would be read and offered in vain every few seconds. The one that was last needed longest ago
   * goes.
   */
  private final Map<String, Long> turnTokens = new LinkedHashMap<>(16, 0.75f, true);

  /** A stretch of delivery ends when the database is down or paused. */
  private long stretch = 1;

  /** When it began, by the queue's time. */
  private long liveFromMillis;

  /** Set while {@link CommitOrder} chooses what is read and sent. It hears of what is shelved. */
  private @Nullable Consumer<QueueEntry> agenda;

  /** Whether live chains are listed all the same, for the {@link FastLane}. */
  private boolean listsLive;

  private long releases;
  private long nextPosition;
  private int held;
  private boolean fetching;
  private long fetchedEntries;
  private long fetchedBytes;

  Chains(ApplyQueue queue, SentTokens sentTokens) {
    this.sentTokens = sentTokens;
    this.queue = queue;
    liveFromMillis = queue.liveFromMillis();
  }

  long liveFromMillis() {
    return liveFromMillis;
  }

  int ready() {
    return turns.count(
        Wait.PASSED_OVER, Wait.LIVE_BATCH, Wait.BACKLOG_BATCH, Wait.LIVE_REPEAT, Wait.REPEAT);
  }

  int readyForUsual() {
    return ready() - turns.count(Wait.LIVE_REPEAT, Wait.REPEAT);
  }

  /** Whether none is held, and none waits for anything but a batch. */
  boolean areRoutine() {
    return held == 0
        && !fetching
        && missed.isEmpty()
        && turns.count(Wait.LOOK, Wait.LIVE_READ, Wait.BACKLOG_READ) == 0;
  }

  boolean backlogFillsBatch() {
    return turns.fillsBatch(Wait.BACKLOG_BATCH);
  }

  boolean liveFillsBatch() {
    return turns.fillsBatch(Wait.LIVE_BATCH);
  }

  boolean hasBacklogToRead() {
    return turns.count(Wait.BACKLOG_READ) > 0;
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

  boolean isLive(Chain chain) {
    return !chain.fresh.isEmpty()
        || chain.liveInStretch == stretch && chain.liveThrough > chain.confirmed;
  }

  /** No read may be under way. From now on a chain is kept only while it has something in hand. */
  void stopListing(Consumer<QueueEntry> onShelved) {
    agenda = onShelved;
    for (Chain chain : List.copyOf(byEntity.values())) {
      dropAllFetched(chain);
      file(chain);
    }
  }

  void resumeListing() {
    agenda = null;
    turnTokens.clear();
    List.copyOf(byEntity.values()).forEach(this::file);
  }

  void listLive(boolean wanted) {
    if (listsLive != wanted) {
      listsLive = wanted;
      List.copyOf(byEntity.values()).forEach(this::file);
    }
  }

  /** It is out until the loan has settled that. */
  void lend(Chain chain, QueueEntry entry, Loan loan) {
    turns.remove(chain);
    loan.add(chain, entry);
  }

  /** It must then be told of the read, by {@link #fetched}. */
  void holdForRead(Chain chain) {
    turns.remove(chain);
    chain.awaitsRead = true;
  }

  /** It is not listed again until that update has been confirmed. */
  void leaveToOrder(Chain chain, long token) {
    chain.turnToken = Math.max(chain.turnToken, token);
    chain.fetchEntries = Chain.FIRST_FETCH_ENTRIES;
    turnTokens.put(chain.entity, chain.turnToken);
    if (turnTokens.size() > MAX_TURN_TOKENS) {
      turnTokens.remove(turnTokens.keySet().iterator().next());
    }
    dropAllFetched(chain);
  }

  /** Takes up what replay has added to the line since the last call. */
  void takeUpLine() {
    MemoryQueue line = queue.line();
    nextPosition = Math.max(nextPosition, line.start());
    for (; nextPosition < line.end() && atWork() < MAX_CHAINS; nextPosition++) {
      QueueEntry entry = line.get(nextPosition);
      if (entry != null) {
        takeUp(entry);
      }
    }
  }

  /** As far as there is room. They then go before the sweep. */
  void takeUpMissed() {
    Iterator<Map.Entry<String, Long>> entities = missed.entrySet().iterator();
    while (entities.hasNext() && hasRoomForMissed()) {
      Map.Entry<String, Long> last = entities.next();
      entities.remove();
      if (!queue.isParked(last.getKey())) {
        Chain chain = byEntity.computeIfAbsent(last.getKey(), key -> newChain(key, true));
        noteLive(chain, last.getValue());
        file(chain);
      }
    }
  }

  /** An earlier leader has shelved that update, and it was live. */
  void noteMissed(String entity, long token) {
    missed.merge(entity, token, Math::max);
  }

  /** The database has not been there for them, so they are backlog like the rest. */
  void forgetMissed(long nowMillis) {
    liveFromMillis = nowMillis;
    missed.clear();
    stretch++;
    int surplus = byEntity.size() - held - MAX_CHAINS;
    turns.take(Wait.LIVE_READ, Math.max(0, surplus)).forEach(this::unlist);
    turns.demoteAll();
  }

  /** Its chains are in no other batch until they are filed again. It may be empty. */
  Batch nextBatch(Batch.Kind kind, boolean withLive, boolean withBacklog) {
    return kind == Batch.Kind.REPEAT ? turns.nextRepeat() : turns.next(kind, withLive, withBacklog);
  }

  /** The first that wait for such a read. Each must then be told of it, by {@link #fetched}. */
  List<Chain> nextToRead(Wait read, int most) {
    List<Chain> next = turns.take(read, most);
    next.forEach(chain -> chain.awaitsRead = true);
    return next;
  }

  /** Puts the chain where its state says, unless it is being sent or read. */
  void file(Chain chain) {
    releases += chain.countedAsHeld && !chain.isHeld() ? 1 : 0;
    countAsHeld(chain, chain.isHeld());
    if (chain.isOut() || chain.awaitsRead) {
      return;
    }
    boolean isListed = agenda == null || listsLive && isLive(chain) && !chain.awaitsTurn();
    if (isListed && !chain.isHeld() && (chain.canSend() || chain.behind)) {
      Wait wait = waitOf(chain);
      if (hasRoomFor(chain, wait)) {
        turns.list(chain, wait);
        return;
      }
    }
    unlist(chain);
  }

  private void unlist(Chain chain) {
    turns.remove(chain);
    if (chain.fresh.isEmpty()
        && chain.fetched.isEmpty()
        && chain.unreplayed == 0
        && chain.setback == null) {
      forget(chain);
    }
  }

  void confirm(Chain chain, QueueEntry entry) {
    chain.confirmed = entry.token();
    if (chain.turnToken > 0 && !chain.awaitsTurn()) {
      chain.turnToken = 0;
      turnTokens.remove(chain.entity);
    }
    chain.unanswered = false;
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

  /** Drops the rest of what is ready to send, to be read again. */
  void keepOneBatch() {
    long keptBytes = 0;
    for (Chain chain : turns.ready()) {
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
      file(chain);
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
      chain = newChain(entity, true);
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
      noteIfLive(chain, entry);
      file(chain);
    } else if (chain == null
        && entry.timeMillis() >= liveFromMillis
        && (missed.size() < Batch.MAX_ENTRIES || missed.containsKey(entry.entity()))) {
      missed.put(entry.entity(), entry.token());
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
    Chain chain = newChain(entity, true);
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
    chain.awaitsRead = false;
    file(chain);
  }

  void endFetch() {
    fetching = false;
    shelvedDuringFetch.clear();
    finishedDuringFetch.forEach(chain -> chain.awaitsRead = false);
    finishedDuringFetch.forEach(this::file);
    finishedDuringFetch.clear();
  }

  private Chain newChain(String entity, boolean behind) {
    Chain chain = new Chain(entity, behind);
    chain.turnToken = turnTokens.isEmpty() ? 0 : turnTokens.getOrDefault(entity, 0L);
    return chain;
  }

  private void takeUp(QueueEntry entry) {
    Chain chain =
        byEntity.computeIfAbsent(entry.entity(), key -> newChain(key, queue.backlogCount() > 0));
    if (chain.unreplayed == 0) {
      chain.parked = queue.isParked(chain.entity);
    }
    chain.fresh.add(entry);
    noteIfLive(chain, entry);
    file(chain);
  }

  private int atWork() {
    return byEntity.size() - held - turns.count(Wait.LIVE_READ);
  }

  /**
   * Otherwise it is left to the sweep or the order, and keeps no room from those without backlog.
   */
  private boolean hasRoomFor(Chain chain, Wait wait) {
    return wait != Wait.LIVE_READ || chain.waitsFor == wait || turns.count(wait) < MAX_LIVE_READS;
  }

  private boolean hasRoomForMissed() {
    return turns.count(Wait.PASSED_OVER, Wait.LIVE_BATCH, Wait.LIVE_READ) < ROOM_FOR_MISSED
        && atWork() < MAX_CHAINS + ROOM_FOR_MISSED;
  }

  private void noteIfLive(Chain chain, QueueEntry entry) {
    if (entry.timeMillis() >= liveFromMillis) {
      noteLive(chain, entry.token());
    }
  }

  private void noteLive(Chain chain, long token) {
    chain.liveThrough = Math.max(chain.liveThrough, token);
    chain.liveInStretch = stretch;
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
   * One that has had trouble is repeated apart, or stuck entities could keep the front for ever.
   */
  private Wait waitOf(Chain chain) {
    boolean isLive = isLive(chain);
    if (!chain.canSend()) {
      boolean readsAreSlow =
          queue.catchUpCap() > 0
              || chain.waitsFor == Wait.LOOK
              || chain.waitsFor == null && turns.count(Wait.LIVE_READ) >= CROWD_OF_LIVE_READS;
      boolean onlyAsks = readsAreSlow && !chain.lookedUp && !chain.fresh.isEmpty();
      return onlyAsks ? Wait.LOOK : isLive ? Wait.LIVE_READ : Wait.BACKLOG_READ;
    }
    if (chain.unanswered && agenda == null) {
      return !isLive ? Wait.REPEAT : chain.unreached ? Wait.PASSED_OVER : Wait.LIVE_REPEAT;
    }
    return isLive ? Wait.LIVE_BATCH : Wait.BACKLOG_BATCH;
  }

  /**
   * A read in flight may still return entries that have been trimmed since. Keeping their chain
   * until it is back stops them from being confirmed, and so trimmed, a second time.
   */
  private void forget(Chain chain) {
    if (fetching) {
      chain.awaitsRead = true;
      finishedDuringFetch.add(chain);
    } else {
      byEntity.remove(chain.entity);
      if (chain.offered > chain.confirmed) {
        sentTokens.allowThrough(chain.offered);
      }

      countAsHeld(chain, false);
    }
  }

  private void dropAllFetched(Chain chain) {
    while (!chain.fetched.isEmpty()) {
      dropLastFetched(chain);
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
