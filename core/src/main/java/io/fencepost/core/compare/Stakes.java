package io.fencepost.core.compare;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.ParkedPage;
import io.fencepost.protocol.Stake;
import java.util.List;
import java.util.function.Predicate;

/** Counts what waits in one parked entity's queue, so that an operator decides knowing it. */
final class Stakes implements Predicate<QueueEntry> {
  private static final long FULL_PAGE_BYTES = 16 << 20;

  private final Stake.Builder stake = Stake.newBuilder();
  private final long parked;
  private long reached;
  private long bytes;

  private Stakes(long parked) {
    this.parked = parked;
    reached = parked - 1;
  }

  /**
   * For a worker. It shortens a page whose chains are long.
   *
   * @param line as it was before the backlog is read, so that no entry is missed between the two
   */
  static ParkedPage addTo(ParkedPage page, ApplyQueue queue, List<QueueEntry> line) {
    ListMultimap<String, QueueEntry> fresh = Multimaps.index(line, QueueEntry::entity);
    ParkedPage.Builder counted = page.toBuilder().clearParked();
    long bytes = 0;
    for (int i = 0; i < page.getParkedCount() && bytes < FULL_PAGE_BYTES; i++) {
      ParkedChain chain = page.getParked(i);
      Stakes count = new Stakes(chain.getToken());
      queue.backlog().readChain(chain.getEntity(), count.reached, count);
      fresh.get(chain.getEntity()).forEach(count::test);
      counted.addParked(chain).putStakes(chain.getEntity(), count.stake.build());
      bytes += count.bytes;
    }
    return counted.build();
  }

  /** An entry that was shelved meanwhile comes twice. */
  @Override
  public boolean test(QueueEntry entry) {
    if (entry.token() == parked) {
      stake.setEvents(entry.events().size());
    } else if (entry.token() > reached) {
      stake.setLaterUpdates(stake.getLaterUpdates() + 1);
      stake.setLaterEvents(stake.getLaterEvents() + entry.events().size());
    }
    reached = Math.max(reached, entry.token());
    bytes += entry.bytes();
    return true;
  }
}
