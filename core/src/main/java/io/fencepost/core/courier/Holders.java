package io.fencepost.core.courier;

import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.HoldingUpdate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The updates of an ordered database that are locked or failing. Each keeps its place, and so holds
 * back all that may be tied to it, until it passes or an operator lets the others by. No length of
 * time shows that it never will pass. See journal/no-overtaking.md.
 */
final class Holders {
  private static final int SHOWN = 20;

  /** A shorter hitch needs no operator. */
  private static final long SHOWN_AFTER_NANOS = 10_000_000_000L;

  /** Well beyond the longest call. One that is not met for so long waits for something else. */
  private static final long FORGOTTEN_AFTER_NANOS = 30_000_000_000L;

  private record Holder(
      long token, long previous, String message, long sinceNanos, long lastNanos) {}

  private final ApplyQueue queue;
  private final DeliveryProgress deliveryProgress;
  private final LongSupplier nanoClock;
  private final Map<String, Holder> holders = new LinkedHashMap<>();
  private List<String> held = List.of();

  Holders(ApplyQueue queue, DeliveryProgress deliveryProgress, LongSupplier nanoClock) {
    this.queue = queue;
    this.deliveryProgress = deliveryProgress;
    this.nanoClock = nanoClock;
  }

  /**
   * Takes the answers of an ordered database. In those that it returns, an update has {@code
   * FAILED} only if it is stuck and may be overtaken, since that verdict parks it.
   */
  List<Answer> heed(Batch batch, List<Answer> answers) {
    long nowNanos = nanoClock.getAsLong();
    holders.values().removeIf(it -> nowNanos - it.lastNanos > FORGOTTEN_AFTER_NANOS);
    List<Answer> heeded = new ArrayList<>(answers.size());
    for (int i = 0; i < answers.size(); i++) {
      heeded.add(heed(batch.items.get(i).entry(), answers.get(i), nowNanos));
    }
    return heeded;
  }

  /** Examples, from all shards, of the entities that waited in the last round. */
  void noteHeld(List<String> entities) {
    held = entities;
  }

  void clear() {
    holders.clear();
  }

  List<HoldingUpdate> report() {
    long nowNanos = nanoClock.getAsLong();
    List<HoldingUpdate> shown = new ArrayList<>();
    holders.forEach(
        (entity, holder) -> {
          if (shown.size() < SHOWN
              && holder.lastNanos - holder.sinceNanos >= SHOWN_AFTER_NANOS
              && nowNanos - holder.lastNanos <= FORGOTTEN_AFTER_NANOS) {
            shown.add(
                HoldingUpdate.newBuilder()
                    .setEntity(entity)
                    .setToken(holder.token)
                    .setDatabaseToken(holder.previous)
                    .setForMs((nowNanos - holder.sinceNanos) / 1_000_000)
                    .setMessage(holder.message)
                    .addAllHolds(held)
                    .build());
          }
        });
    return shown;
  }

  private Answer heed(QueueEntry entry, Answer answer, long nowNanos) {
    boolean isStuck =
        answer.getVerdict() == Answer.Verdict.FAILED
            || answer.getWaits() && !answer.getMessage().isEmpty();
    if (!isStuck) {
      if (Merger.hasVerdict(answer) && !holders.isEmpty()) {
        holders.computeIfPresent(
            entry.entity(), (same, it) -> it.token > entry.token() ? it : null);
      }
      return answer;
    }
    if (queue.mayBeOvertaken(entry)) {
      holders.remove(entry.entity());
      return answer.toBuilder().setVerdict(Answer.Verdict.FAILED).clearWaits().build();
    }
    Holder before = holders.get(entry.entity());
    long since =
        before != null && before.token == entry.token()
            ? before.sinceNanos
            : nowNanos - deliveryProgress.failingForNanos(entry);
    holders.put(
        entry.entity(),
        new Holder(entry.token(), entry.previous(), answer.getMessage(), since, nowNanos));
    return answer.toBuilder().clearVerdict().setWaits(true).build();
  }
}
