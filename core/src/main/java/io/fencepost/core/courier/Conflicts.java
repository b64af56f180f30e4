package io.fencepost.core.courier;

import com.google.common.collect.Iterables;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Backlog;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.LoanOutcome;
import io.fencepost.protocol.ParkedChain;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Offers again, now and then, the chains that are parked because a unique or foreign key refused
 * them. A {@link Merger} brings all shards' together, since two may pass only in one transaction.
 *
 * <p>Like {@link Retries}, it confirms nothing. A chain whose update gets another verdict is
 * unparked, and offered as usual from that same update on.
 */
final class Conflicts implements Lender.Source {
  private static final int MAX_CHAINS = 128;

  /** Most of them may be parked for other reasons. */
  private static final int MAX_PARKED_SCANNED = 4_096;

  private static final long LEAST_REST_NANOS = 200_000_000;
  private static final long MOST_REST_NANOS = 4_000_000_000L;

  /** True conflicts fail for ever, and so may take only a small share of a connection's time. */
  private static final int REST_FOR_WORK = 3;

  private record Found(ParkedChain parked, List<QueueEntry> shelved) {}

  /**
   * @param next where the next page begins, or empty after the last
   */
  private record Page(List<Found> found, String next) {}

  private final ApplyQueue queue;
  private final Chains chains;
  private final CommitOrder order;
  private final DeliveryProgress deliveryProgress;
  private final Ports ports;
  private String after = "";
  private boolean looking;
  private boolean anyFound;
  private long parkedSeen;
  private long restNanos = LEAST_REST_NANOS;
  private long nextNanos;

  Conflicts(
      ApplyQueue queue,
      Chains chains,
      CommitOrder order,
      DeliveryProgress deliveryProgress,
      Ports ports) {
    this.queue = queue;
    this.chains = chains;
    this.order = order;
    this.deliveryProgress = deliveryProgress;
    this.ports = ports;
  }

  /** The other shards are troubled only if this one has a conflict. */
  void lookIfDue(long nowNanos) {
    if (queue.parked() > parkedSeen) {
      restNanos = LEAST_REST_NANOS;
      nextNanos = Math.min(nextNanos, nowNanos + restNanos);
    }
    parkedSeen = queue.parked();
    if (queue.parked() > 0 && nowNanos >= nextNanos && !looking && !anyFound) {
      looking = true;
      read(
          /* mostChains= */ 1,
          page -> {
            looking = false;
            anyFound = !page.found.isEmpty();
            if (!anyFound) {
              turnTo(page.next);
            }
          });
    }
  }

  @Override
  public boolean hasWork() {
    return anyFound;
  }

  @Override
  public boolean prepare() {
    return true;
  }

  @Override
  public void gather(Loan loan, int most, Runnable gathered) {
    if (loan.lent() > 0) {
      gathered.run();
      return;
    }
    read(
        MAX_CHAINS,
        page -> {
          anyFound = false;
          turnTo(page.next);
          page.found.forEach(found -> addTo(loan, found));
          // A queue's own time never goes back, and the sort is stable. So chains stay in order.
          loan.items.sort(Comparator.comparingLong(item -> item.entry().timeMillis()));
          gathered.run();
        });
  }

  @Override
  public void judge(Batch batch, List<Answer> answers, LoanOutcome outcome, long lentNanos) {
    if (outcome.getKeepsRest() && answers.isEmpty()) {
      return;
    }
    long nowNanos = ports.nanoClock().getAsLong();
    anyFound = false;
    nextNanos = Math.max(nextNanos, nowNanos + REST_FOR_WORK * (nowNanos - lentNanos));
    for (int i = 0; i < answers.size(); i++) {
      Chain chain = batch.items.get(i).chain();
      if ((i == 0 || batch.endsChain(i - 1)) && chain.parked && isSettled(answers.get(i))) {
        deliveryProgress.unpark(chain);
        // What freed this one may have freed more.
        restNanos = LEAST_REST_NANOS;
        nextNanos = nowNanos;
      }
    }
  }

  private static boolean isSettled(Answer answer) {
    return switch (answer.getVerdict()) {
      case VERDICT_UNSPECIFIED, FAILED, CONFLICT -> false;
      default -> true;
    };
  }

  private void turnTo(String next) {
    after = next;
    nextNanos = ports.nanoClock().getAsLong() + (next.isEmpty() ? restNanos : LEAST_REST_NANOS);
    restNanos = next.isEmpty() ? Math.min(MOST_REST_NANOS, 2 * restNanos) : restNanos;
  }

  /** An operator may have retried it, or given it up, while it was being read. */
  private void addTo(Loan loan, Found found) {
    String entity = found.parked.getEntity();
    if (loan.bytes >= 2 * Batch.FULL_BYTES
        || queue.backlog().parkedChain(entity).filter(found.parked::equals).isEmpty()) {
      return;
    }
    Chain chain = chains.parkedChain(entity);
    if (!chain.parked || chain.isBusy() || chain.unreplayed > 0) {
      return;
    }
    QueueEntry last = null;
    for (QueueEntry entry :
        Iterables.limit(Iterables.concat(found.shelved, chain.fresh), Chain.FIRST_FETCH_ENTRIES)) {
      if (last == null
          ? entry.token() != found.parked.getToken()
          : entry.previous() != last.token()
              || loan.bytes >= Batch.FULL_BYTES
              || !order.hasReached(entry)) {
        break;
      }
      chains.lend(chain, entry, loan);
      last = entry;
    }
    chains.file(chain);
  }

  private void read(int mostChains, Consumer<Page> done) {
    Backlog backlog = queue.backlog();
    String from = after;
    ports.fetchers().run(() -> read(backlog, from, mostChains), done);
  }

  private static Page read(Backlog backlog, String after, int mostChains) {
    List<ParkedChain> parked = backlog.parkedChainsAfter(after, MAX_PARKED_SCANNED);
    List<Found> found = new ArrayList<>();
    long bytes = 0;
    String last = after;
    for (ParkedChain chain : parked) {
      if (chain.getReason() == ParkedChain.Reason.CONFLICT) {
        if (found.size() == mostChains || bytes >= Batch.FULL_BYTES) {
          return new Page(found, last);
        }
        List<QueueEntry> shelved = new ArrayList<>();
        backlog.readChain(
            chain.getEntity(),
            chain.getToken() - 1,
            entry ->
                shelved.add(entry)
                    && shelved.size() < Chain.FIRST_FETCH_ENTRIES
                    && bytesOf(shelved) < Batch.FULL_BYTES);
        found.add(new Found(chain, shelved));
        bytes += bytesOf(shelved);
      }
      last = chain.getEntity();
    }
    return new Page(found, parked.size() < MAX_PARKED_SCANNED ? "" : last);
  }

  private static long bytesOf(List<QueueEntry> entries) {
    return entries.stream().mapToLong(QueueEntry::bytes).sum();
  }
}
