package io.fencepost.core.courier;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import io.fencepost.core.port.Workers;
import io.fencepost.core.state.Backlog;
import io.fencepost.core.state.QueueEntry;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One bounded read of a backlog: some named chains, then the sweep's next stretch. */
final class Fetch {
  private static final int MAX_ENTRIES = 2 * Batch.MAX_ENTRIES;
  private static final int MOST_WORKERS = 4;
  private static final int LEAST_CHAINS_OF_A_WORKER = 100;

  /** Some of one entity's entries, from its oldest unconfirmed one on. */
  static final class Found {
    final String entity;
    final long afterToken;
    final int mostEntries;

    /** If it has any, these are what is wanted, with whatever comes before them. */
    final List<Long> tokens = new ArrayList<>(0);

    final List<QueueEntry> entries = new ArrayList<>();
    boolean complete;

    Found(String entity, long afterToken, int mostEntries) {
      this.entity = entity;
      this.afterToken = afterToken;
      this.mostEntries = mostEntries;
    }

    boolean isFull() {
      return entries.size() >= mostEntries
          || !tokens.isEmpty() && lastToken() >= tokens.get(tokens.size() - 1);
    }

    long lastToken() {
      return entries.isEmpty() ? afterToken : entries.get(entries.size() - 1).token();
    }
  }

  /** To be filled in before the read. */
  final List<Found> named = new ArrayList<>();

  final List<Found> swept = new ArrayList<>();

  /** Where the sweep got to: empty if it reached the end, null if it did not run. */
  @Nullable String sweptTo;

  private final int fullBytes;
  private int entries;
  private long bytes;

  Fetch(int fullBytes) {
    this.fullBytes = fullBytes;
  }

  /**
   * Reads those chains, of which there must be some, on several workers. They lie all over the
   * disk, and one worker would wait for one read at a time.
   */
  static void sideBySide(List<Found> chains, Backlog backlog, Workers workers, Runnable done) {
    int each = IntMath.divide(chains.size(), MOST_WORKERS, RoundingMode.CEILING);
    List<List<Found>> shares = Lists.partition(chains, Math.max(LEAST_CHAINS_OF_A_WORKER, each));
    int[] open = {shares.size()};
    for (List<Found> share : shares) {
      Fetch fetch = new Fetch(Batch.FULL_BYTES);
      fetch.named.addAll(share);
      workers.run(
          () -> fetch.read(backlog, "", /* sweepEntries= */ 0, /* anyParked= */ false),
          same -> {
            if (--open[0] == 0) {
              done.run();
            }
          });
    }
  }

  /** Runs on a worker, which has this object to itself until it is done. */
  Fetch read(Backlog backlog, String sweepAfter, int sweepEntries, boolean anyParked) {
    for (Found found : named) {
      lookUp(backlog, found);
      found.complete =
          !isFull()
              && (found.entries.isEmpty() || !found.isFull())
              && backlog.readChain(
                  found.entity,
                  found.lastToken(),
                  entry -> !found.isFull() && take(found, entry) && !found.isFull());
    }
    if (sweepEntries > 0) {
      sweep(backlog, sweepAfter, sweepEntries);
      swept.removeIf(found -> backlog.isForeign(found.entity));
      swept.removeIf(found -> anyParked && backlog.isParked(found.entity));
    }
    return this;
  }

  int entries() {
    return entries;
  }

  /**
   * Takes the wanted entries for as long as each is the next of its chain. A search would step over
   * all that the entity has had delivered, and so grow slower with the length of the backlog.
   */
  private void lookUp(Backlog backlog, Found found) {
    for (long token : found.tokens) {
      QueueEntry entry = isFull() ? null : backlog.entry(found.entity, token);
      if (entry == null || !isNext(entry, found.lastToken(), backlog)) {
        return;
      }
      take(found, entry);
    }
  }

  private static boolean isNext(QueueEntry entry, long afterToken, Backlog backlog) {
    return entry.previous() == afterToken
        || afterToken == 0 && !backlog.holds(entry.entity(), entry.previous());
  }

  /**
   * It passes over the rest of a long chain, which is read by name if its beginning gets through.
   */
  private void sweep(Backlog backlog, String after, int most) {
    int until = entries + most;
    String from = after;
    do {
      if (backlog.readAfter(from, entry -> takeSwept(entry) && entries < until)) {
        sweptTo = "";
        return;
      }
      Found last = swept.get(swept.size() - 1);
      last.complete = false;
      from = last.entity;
    } while (entries < until && !isFull());
    sweptTo = from;
  }

  private boolean takeSwept(QueueEntry entry) {
    Found found = sweptChainOf(entry);
    found.complete = true;
    return take(found, entry) && !found.isFull();
  }

  private Found sweptChainOf(QueueEntry entry) {
    if (swept.isEmpty() || !swept.get(swept.size() - 1).entity.equals(entry.entity())) {
      swept.add(new Found(entry.entity(), 0, Chain.FIRST_FETCH_ENTRIES));
    }
    return swept.get(swept.size() - 1);
  }

  /** Returns whether there is room for more. */
  private boolean take(Found found, QueueEntry entry) {
    found.entries.add(entry);
    entries++;
    bytes += entry.bytes();
    return !isFull();
  }

  private boolean isFull() {
    return entries >= MAX_ENTRIES || bytes >= fullBytes;
  }
}
