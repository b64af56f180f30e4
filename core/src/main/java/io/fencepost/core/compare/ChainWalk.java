package io.fencepost.core.compare;

import io.fencepost.core.compare.NextUpdate.Passed;
import io.fencepost.core.compare.NextUpdate.Search;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Goes along one entity's queued updates, for as long as it has not found the {@link NextUpdate}.
 */
final class ChainWalk implements Predicate<QueueEntry> {
  /** One write carries no further update's events once it has this much. */
  private static final int FULL_BYTES = 1 << 20;

  private final ApplyQueue queue;
  private final Search search;
  private final List<Long> decisions;
  private final long lastDecision;
  private final List<QueueEntry> carried = new ArrayList<>();
  private long carriedBytes;
  private boolean leavesEvents;
  private long reached;
  private long lastPart;
  private Passed before = Passed.NONE;
  private Passed upToLastCarried = Passed.NONE;
  private @Nullable QueueEntry found;

  ChainWalk(ApplyQueue queue, List<QueueEntry> line, Search search) {
    this.queue = queue;
    this.search = search;
    reached = search.delivered();
    decisions = queue.repairNotes().decisions(search.entity(), reached);
    lastDecision =
        decisions.stream()
            .filter(
                token ->
                    line.stream().anyMatch(entry -> entry.token() == token)
                        || queue.backlog().entry(search.entity(), token) != null)
            .reduce(search.intended(), Math::max);
  }

  /** An entry that was shelved meanwhile comes twice. */
  @Override
  public boolean test(QueueEntry entry) {
    if (found == null
        && entry.token() > reached
        && !queue.givenUp().contains(entry.entity(), entry.token())) {
      reached = entry.token();
      if (isWanted(entry)) {
        found = entry;
        return false;
      }
      if (!entry.keepsValue()) {
        lastPart = entry.token();
      }
      if (!decisions.contains(entry.token())) {
        pass(entry);
      }
    }
    return found == null;
  }

  NextUpdate result() {
    boolean isDecision = found != null && found.token() == lastDecision;
    boolean onlyEventsBefore = !carried.isEmpty() && before.updates() == 0 && !isDecision;
    // The courier can bring the rest, and no event is to run after a deletion that it came before.
    if (onlyEventsBefore && (found == null || found.value().isEmpty())) {
      return new NextUpdate(Optional.empty(), false, before, List.of(carried.get(0)), false);
    }
    boolean leavesParts = leavesEvents && lastPart > carried.get(carried.size() - 1).token();
    if (found != null && leavesEvents) {
      // The state goes ahead under an earlier token, which frees the rest of the chain to follow.
      QueueEntry early = carried.get(carried.size() - 1).withOnly(found.value());
      return new NextUpdate(Optional.of(early), true, upToLastCarried, carried, leavesParts);
    }
    return new NextUpdate(
        Optional.ofNullable(found),
        isDecision,
        found == null && !carried.isEmpty() ? upToLastCarried : before,
        carried,
        leavesParts);
  }

  private boolean isWanted(QueueEntry entry) {
    long above = entry.events().isEmpty() ? search.above() : search.held();
    return !entry.keepsValue() && entry.token() > above && entry.token() >= lastDecision;
  }

  private void pass(QueueEntry entry) {
    if (entry.token() <= search.held()) {
      // A database that is ahead may have had it in a past that the cluster has lost.
      before = before.and(entry).andEventsOf(entry);
      return;
    }
    if (!entry.keepsValue()) {
      before = before.and(entry);
    }
    if (entry.events().isEmpty()) {
      return;
    }
    leavesEvents = carriedBytes >= FULL_BYTES;
    if (!leavesEvents) {
      carried.add(entry);
      carriedBytes += entry.eventBytes();
      upToLastCarried = before;
    }
  }
}
