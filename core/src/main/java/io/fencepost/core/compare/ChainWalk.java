package io.fencepost.core.compare;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Json;
import io.fencepost.core.compare.NextUpdate.Passed;
import io.fencepost.core.compare.NextUpdate.Search;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.JsonTrees;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Goes along one entity's queued updates, for as long as it has not found the {@link NextUpdate}.
 */
final class ChainWalk implements Predicate<QueueEntry> {
  private final ApplyQueue queue;
  private final Search search;
  private final List<Long> decisions;
  private final long lastDecision;
  private long reached;
  private long confirmed;
  private Passed before = Passed.NONE;
  private Passed beforeLastPart = Passed.NONE;
  private @Nullable QueueEntry lastPart;
  private @Nullable QueueEntry firstEvents;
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
            .reduce(0L, Math::max);
  }

  /** An entry that was shelved meanwhile comes twice. */
  @Override
  public boolean test(QueueEntry entry) {
    if (found == null && entry.token() > reached) {
      if (entry.previous() > reached) {
        confirmed = entry.previous();
      }
      reached = entry.token();
      if (!queue.givenUp().contains(entry.entity(), entry.token())) {
        visit(entry);
      }
    }
    return found == null;
  }

  /** A chain that ends before its newest update has been confirmed up to that. */
  NextUpdate result() {
    return new NextUpdate(
        Optional.ofNullable(found),
        found != null && found.token() == lastDecision,
        before,
        Optional.ofNullable(firstEvents),
        found == null && reached < search.newest() ? search.newest() : confirmed);
  }

  private void visit(QueueEntry entry) {
    long above = entry.events().isEmpty() ? search.above() : search.held();
    if (!entry.keepsValue() && entry.token() > above && entry.token() >= lastDecision) {
      found = entry;
      if (entry.token() == lastDecision
          && lastPart != null
          && isSame(lastPart.value(), entry.value())) {
        standFor(lastPart, entry);
      }
    } else if (!decisions.contains(entry.token())) {
      pass(entry);
    }
  }

  /**
   * A decision for the newest part delivers that. Where later events go first, its token is early.
   */
  private void standFor(QueueEntry part, QueueEntry decision) {
    boolean isEarly = firstEvents != null && firstEvents.token() > part.token();
    before =
        isEarly
            ? beforeLastPart.andPartly(part)
            : beforeLastPart.andRestored(part, queue.database());
    found = firstEvents == null ? decision.withKeyOf(part) : decision;
  }

  private static boolean isSame(ByteString one, ByteString other) {
    try {
      return one.equals(other)
          || (!one.isEmpty()
              && !other.isEmpty()
              && Math.max(Json.containersIn(one), Json.containersIn(other))
                  <= JsonTrees.MAX_CONTAINERS
              && Json.parseUnambiguous(one).equals(Json.parseUnambiguous(other)));
    } catch (IOException | NumberFormatException unreadable) {
      return false;
    }
  }

  private void pass(QueueEntry entry) {
    if (entry.token() <= search.held()) {
      // A database that is ahead may have had it in a past that the cluster has lost.
      before = before.andBelowHeld(entry);
      return;
    }
    if (!entry.keepsValue()) {
      lastPart = entry;
      beforeLastPart = before;
      before = before.and(entry);
    }
    if (firstEvents == null && !entry.events().isEmpty()) {
      firstEvents = entry;
    }
  }
}
