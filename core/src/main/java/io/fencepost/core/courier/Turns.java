package io.fencepost.core.courier;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The order in which chains are read and sent. Those with a live update go before the backlog, and
 * within each list the one that has waited longest goes first. See journal/live-and-backlog.md.
 */
final class Turns {
  /** A database applies a chain step by step, so a long one would hold up all beside it. */
  private static final int LONG_CHAIN_ENTRIES = Batch.MAX_ENTRIES / 4;

  /** What a chain waits for. */
  enum Wait {
    /** Live, and in a batch whose time ran out before it. It has kept its turn. */
    PASSED_OVER,
    LIVE_BATCH,
    BACKLOG_BATCH,
    /** Its last offer got no verdict. */
    REPEAT,
    /** Likewise, and live. */
    LIVE_REPEAT,
    /** Live, under a cap or in a crowd: it needs only to learn whether it has a backlog. */
    LOOK,
    LIVE_READ,
    BACKLOG_READ
  }

  private final Map<Wait, Set<Chain>> lists = new EnumMap<>(Wait.class);

  int count(Wait... waits) {
    int count = 0;
    for (Wait wait : waits) {
      count += listOf(wait).size();
    }
    return count;
  }

  boolean fillsBatch(Wait wait) {
    long entries = 0;
    long bytes = 0;
    for (Chain chain : listOf(wait)) {
      entries += chain.entriesToSend();
      bytes += (long) chain.entriesToSend() * chain.oldestInHand().bytes();
      if (entries >= Batch.MAX_ENTRIES || bytes >= Batch.FULL_BYTES) {
        return true;
      }
    }
    return false;
  }

  /** Those that can send, in the order of their turns. */
  List<Chain> ready() {
    return Stream.of(
            Wait.PASSED_OVER, Wait.LIVE_BATCH, Wait.BACKLOG_BATCH, Wait.LIVE_REPEAT, Wait.REPEAT)
        .flatMap(wait -> listOf(wait).stream())
        .toList();
  }

  /** It keeps its place if it waits for that already. */
  void list(Chain chain, Wait wait) {
    if (chain.waitsFor != wait) {
      remove(chain);
      chain.waitsFor = wait;
      listOf(wait).add(chain);
    }
  }

  void remove(Chain chain) {
    if (chain.waitsFor != null) {
      listOf(chain.waitsFor).remove(chain);
      chain.waitsFor = null;
    }
  }

  List<Chain> take(Wait wait, int most) {
    List<Chain> first = new ArrayList<>();
    Iterables.addAll(first, Iterables.limit(listOf(wait), most));
    first.forEach(this::remove);
    return first;
  }

  /** Puts the live chains behind the others. */
  void demoteAll() {
    move(Wait.PASSED_OVER, Wait.REPEAT);
    move(Wait.LIVE_REPEAT, Wait.REPEAT);
    move(Wait.LIVE_BATCH, Wait.BACKLOG_BATCH);
    move(Wait.LIVE_READ, Wait.BACKLOG_READ);
  }

  /** The live ones stand first. They may be stuck, and so get no more than half of it. */
  Batch nextRepeat() {
    Batch batch = new Batch(Batch.Kind.REPEAT);
    while (!batch.isHalfFull() && count(Wait.LIVE_REPEAT) > 0) {
      offer(listOf(Wait.LIVE_REPEAT).iterator().next(), LONG_CHAIN_ENTRIES, batch);
    }
    while (!batch.isFull() && count(Wait.REPEAT) > 0) {
      offer(listOf(Wait.REPEAT).iterator().next(), Batch.MAX_ENTRIES, batch);
    }
    return batch;
  }

  /** It has only long chains or none, as the chain is whose turn it is. */
  Batch next(Batch.Kind kind, boolean withLive, boolean withBacklog) {
    Iterable<Chain> live =
        withLive ? Iterables.concat(listOf(Wait.PASSED_OVER), listOf(Wait.LIVE_BATCH)) : List.of();
    Iterable<Chain> backlog = withBacklog ? listOf(Wait.BACKLOG_BATCH) : List.of();
    Chain first = Iterables.getFirst(Iterables.concat(live, backlog), null);
    Batch batch = new Batch(kind);
    if (first != null) {
      shareOut(batch, firstOf(live, isLong(first)));
      for (Chain chain : firstOf(backlog, isLong(first))) {
        batch.hasBacklog |= offer(chain, Batch.MAX_ENTRIES, batch);
      }
    }
    return batch;
  }

  /**
   * Each gets an equal part. The short stand first, since a slow database may not reach the end.
   */
  private void shareOut(Batch batch, List<Chain> chains) {
    chains.sort(Comparator.comparingInt(Chain::entriesToSend));
    for (int i = 0; i < chains.size(); i++) {
      offer(chains.get(i), (Batch.MAX_ENTRIES - batch.items.size()) / (chains.size() - i), batch);
    }
  }

  private boolean offer(Chain chain, int mostEntries, Batch batch) {
    if (batch.isFull()) {
      return false;
    }
    remove(chain);
    chain.inFlight = true;
    chain.offerTo(batch, mostEntries);
    return true;
  }

  /** As many as a batch has room for, with one entry each. */
  private static List<Chain> firstOf(Iterable<Chain> waiting, boolean longOnes) {
    List<Chain> first = new ArrayList<>();
    long bytes = 0;
    for (Chain chain : waiting) {
      if (first.size() == Batch.MAX_ENTRIES || bytes >= Batch.FULL_BYTES) {
        break;
      }
      if (isLong(chain) == longOnes) {
        first.add(chain);
        bytes += chain.oldestInHand().bytes();
      }
    }
    return first;
  }

  private static boolean isLong(Chain chain) {
    return chain.entriesToSend() >= LONG_CHAIN_ENTRIES;
  }

  private void move(Wait from, Wait to) {
    take(from, Integer.MAX_VALUE).forEach(chain -> list(chain, to));
  }

  private Set<Chain> listOf(Wait wait) {
    return lists.computeIfAbsent(wait, none -> new LinkedHashSet<>());
  }
}
