package io.fencepost.core.marks;

import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Lineage;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ShardMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One database's mark, for one reign. It is written before a batch that it does not cover yet, and
 * otherwise on a slow beat while the shard changes, and once a second while it is idle. One change
 * is under way at most.
 */
final class Marker {
  private static final long BEAT_MILLIS = 250;

  private static final long IDLE_BEAT_MILLIS = 1_000;

  /** Spreads the databases over the beat. */
  private static final long OFFSET_MILLIS = 97;

  /** So the beat adds nothing for a database that is marked before each batch anyway. */
  private static final long LEAST_GAP_NANOS = 125_000_000;

  private static final long REST_AFTER_FAILURE_NANOS = 1_000_000_000;
  private static final String HALTED =
      "A shard that has lost updates delivers nothing until an override.";

  private record Held(Runnable offer, Consumer<String> failed) {}

  private final ApplyQueue queue;
  private final Markers reign;
  private final AdoptionWatch adoptions;
  private final SilenceWatch silence;

  /** The batches that the change under way covers, and those that need a later one. */
  private final List<Held> riding = new ArrayList<>();

  private final List<Held> waiting = new ArrayList<>();

  /** Every update with a lower token was committed before the last change was sent. */
  private long sentBelow;

  /** The same, for the last change that the database took. */
  private long takenBelow;

  /** The shard's mark as the database last showed it, which has been judged. */
  private @Nullable ShardMark seen;

  /** How many of the reign's entries the last change named, and the one before it. */
  private long entriesSent;

  private long entriesSentBefore;
  private boolean due = true;
  private boolean underWay;
  private boolean everTaken;
  private boolean isTakenOver;
  private long lastBeat;
  private long lastIdleBeat;
  private long restsUntilNanos;

  Marker(ApplyQueue queue, Markers reign, AdoptionWatch adoptions, SilenceWatch silence) {
    this.queue = queue;
    this.reign = reign;
    this.adoptions = adoptions;
    this.silence = silence;
    isTakenOver = reign.isTakenOver(queue.database());
  }

  /**
   * An entry without updates was committed, as one is every second. Its mark shows every copy from
   * before it to be old, even if no database can be marked by the time of the next update.
   */
  void logMovedOn() {
    due |= idleBeat() != lastIdleBeat;
  }

  /** Something was committed that no mark covers, whose updates have at least that token. */
  void fallBehind(long lowestToken) {
    due = true;
    sentBelow = Math.min(sentBelow, lowestToken);
    takenBelow = Math.min(takenBelow, lowestToken);
  }

  /** Exactly one of the two is run, and {@code failed} only after this has returned. */
  void onceCovered(long highestToken, Runnable offer, Consumer<String> failed) {
    if (highestToken < takenBelow && !reign.isHalted()) {
      offer.run();
    } else {
      (underWay && highestToken < sentBelow ? riding : waiting).add(new Held(offer, failed));
      sendIfDue();
    }
  }

  boolean wasEverTaken() {
    return everTaken;
  }

  boolean hasWork() {
    return due || underWay || !waiting.isEmpty();
  }

  void advance() {
    if (queue.isPausedByOperator()) {
      fallBehind(0); // It may come back from a backup.
      fail(waiting, "The batch was held back.");
    } else if (reign.hasLoggedLoss()) {
      fail(waiting, HALTED);
    }
    if (hasWork() && reign.mayMark()) {
      silence.isBehind(nowNanos());
    }
    sendIfDue();
  }

  private void sendIfDue() {
    if (!underWay
        && !reign.isHalted()
        && !queue.isPausedByOperator()
        && (!waiting.isEmpty() || isOnItsBeat())) {
      reign.presentMark().ifPresent(this::send);
    }
  }

  private boolean isOnItsBeat() {
    return due && nowNanos() >= restsUntilNanos && beat() != lastBeat;
  }

  /** By the wall clock, only so that all the shards of a node share it, and so a transaction. */
  private long beat() {
    long offsetMillis = queue.database().getId() * OFFSET_MILLIS;
    return (reign.ports().wallClock().getAsLong() + offsetMillis) / BEAT_MILLIS;
  }

  /** Idle shards all log an entry as it begins. */
  private long idleBeat() {
    return reign.ports().wallClock().getAsLong() / IDLE_BEAT_MILLIS;
  }

  private void send(ShardMark present) {
    ShardMark next = present.toBuilder().setDatabase(queue.database().getId()).build();
    MarkChange.Builder building = MarkChange.newBuilder().setNext(next);
    Optional.ofNullable(seen).ifPresent(building::setSeen);
    MarkChange change = building.build();
    boolean beforeDelivery = !waiting.isEmpty();
    riding.addAll(waiting);
    waiting.clear();
    underWay = true;
    adoptions.sending();
    due = false;
    sentBelow = Long.MAX_VALUE;
    entriesSentBefore = entriesSent;
    entriesSent = next.getReign().getEntries();
    lastBeat = beat();
    lastIdleBeat = idleBeat();
    restsUntilNanos = nowNanos() + LEAST_GAP_NANOS;
    reign
        .port()
        .change(
            queue.database(),
            change,
            beforeDelivery,
            unlessEnded(held -> answered(change, beforeDelivery, held)),
            unlessEnded(this::failed));
  }

  private void answered(MarkChange change, boolean beforeDelivery, List<ShardMark> held) {
    // A stand-in store of an earlier version drops that field.
    ShardMark plain = change.getNext().toBuilder().clearIdleSince().build();
    ShardMark next = held.contains(plain) ? plain : change.getNext();
    seen = held.stream().filter(it -> it.getShard() == next.getShard()).findAny().orElse(null);
    adoptions.shown(next, held);
    if (held.stream().anyMatch(mark -> reign.isForeign(mark) || wasNeverSent(mark, next))) {
      reign.foundForeignMarkIn(queue.database());
    } else if (held.contains(next) && !reign.isHalted()) {
      taken();
    } else if (seen == null ? change.hasSeen() : !seen.equals(change.getSeen())) {
      fallBehind(0); // Now that it has been judged, it can be replaced.
      lastBeat = 0;
      restsUntilNanos = 0;
    } else if (beforeDelivery && !held.contains(next)) {
      failed("The database did not take the shard's mark.");
    } else if (reign.wasEverMarked(queue.database())) {
      due = true; // It must count as behind.
      restsUntilNanos = nowNanos() + REST_AFTER_FAILURE_NANOS;
    } else {
      silence.keptUp(); // It takes no mark before its first update.
    }
    waiting.addAll(riding);
    riding.clear();
    sendIfDue();
  }

  /** A machine that was reverted with its memory goes on in the same reign, and soon as far. */
  private boolean wasNeverSent(ShardMark mark, ShardMark next) {
    return mark.getShard() == next.getShard()
        && mark.getDatabase() == next.getDatabase()
        && Lineage.isSame(mark.getReign(), next.getReign())
        && !mark.equals(next)
        && mark.getReign().getEntries() > entriesSentBefore;
  }

  private void taken() {
    takenBelow = sentBelow;
    silence.keptUp();
    if (!everTaken || isTakenOver) {
      everTaken = true;
      isTakenOver = false;
      reign.markedFirst(queue.database());
    }
    drain(riding).forEach(batch -> batch.offer().run());
  }

  /** A database that was away may come back from a backup, so no earlier change counts. */
  private void failed(String why) {
    fallBehind(0);
    restsUntilNanos = nowNanos() + REST_AFTER_FAILURE_NANOS;
    riding.addAll(drain(waiting));
    fail(riding, why);
  }

  /**
   * A fence that never took a mark is yet to be taken over by this cluster, and its queue waits.
   */
  private void noteIfTakenOver() {
    if (!isTakenOver
        && !queue.isPausedByOperator()
        && reign.wasEverMarked(queue.database())
        && reign.port().metAnothersStamp(queue.database())) {
      isTakenOver = true;
      reign.foundTakenOver(queue.database());
    }
  }

  private static void fail(List<Held> batches, String why) {
    drain(batches).forEach(batch -> batch.failed().accept(why));
  }

  private static List<Held> drain(List<Held> batches) {
    List<Held> all = List.copyOf(batches);
    batches.clear();
    return all;
  }

  private <T> Consumer<T> unlessEnded(Consumer<T> callback) {
    return result -> {
      if (!reign.hasEnded()) {
        underWay = false;
        noteIfTakenOver();
        callback.accept(result);
      }
    };
  }

  private long nowNanos() {
    return reign.ports().nanoClock().getAsLong();
  }
}
