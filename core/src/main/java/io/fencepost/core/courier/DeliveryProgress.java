package io.fencepost.core.courier;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.MemoryQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueControl;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Writes down what the database confirmed, and logs it now and then, which trims the queue on every
 * replica.
 *
 * <p>It is also the leader, here, that moves old entries from the line to the backlog. So it always
 * knows in which of the two a confirmed entry will be when its record is replayed, and can name
 * each exactly once, in a way that a replica can act on without reading.
 */
final class DeliveryProgress {
  private static final long MAX_LINE_BYTES = 8 << 20;
  private static final int MAX_MESSAGE_CHARS = 500;

  private final ApplyQueue queue;
  private final Chains chains;
  private final ProgressLog log;
  private final RestoreDetector restoreDetector;
  private final LongSupplier wallClock;
  private final List<Long> positions = new ArrayList<>();

  /** Entities whose given-up update the database took without its data, until that is confirmed. */
  private final Set<String> tookBareToken = new HashSet<>();

  /** For each record that is on its way through the log. */
  private final ArrayDeque<List<Runnable>> afterReplays = new ArrayDeque<>();

  /** For the draft. Many updates of a chain may tell of the same one. */
  private final Set<Loss> earlierLosses = new LinkedHashSet<>();

  private Progress.Builder draft = Progress.newBuilder();
  private List<Chain> named = new ArrayList<>();

  /** Entries below this position will have left the line before the draft is replayed. */
  private long shelvedBelow;

  private long draftEntries;
  private long draftBytes;
  private long untrimmedEntries;
  private long untrimmedBytes;

  DeliveryProgress(
      ApplyQueue queue,
      Chains chains,
      ProgressLog log,
      RestoreDetector restoreDetector,
      LongSupplier wallClock) {
    this.wallClock = wallClock;
    this.queue = queue;
    this.chains = chains;
    this.log = log;
    this.restoreDetector = restoreDetector;
  }

  /** What the queue holds, less what is confirmed and only waits to be trimmed. */
  long pendingEntries() {
    return queue.count() - untrimmedEntries;
  }

  long pendingBytes() {
    return queue.bytes() - untrimmedBytes;
  }

  /** Whether something was confirmed, has failed or was parked since the last flush. */
  boolean hasNews() {
    return draftEntries > 0 || !named.isEmpty() || draft.getFailingSinceMsCount() > 0;
  }

  /** Runs the action once all that has been flushed is replayed. */
  void afterReplay(Runnable action) {
    if (afterReplays.isEmpty()) {
      action.run();
    } else {
      afterReplays.getLast().add(action);
    }
  }

  /** How much a replica will have to delete from disk for the draft. */
  int draftDeletions() {
    return draft.getConfirmedBacklogCount();
  }

  /** Also for an answer that confirms nothing, since the next one will only say {@code STALE}. */
  void answered(QueueEntry entry, Answer answer) {
    if (answer.getVerdict() == Answer.Verdict.APPLIED && queue.givenUp().isTokenOnly(entry)) {
      tookBareToken.add(entry.entity());
    }
  }

  void confirmed(Chain chain, QueueEntry entry, Answer answer) {
    answered(entry, answer);
    if (answer.getLostCount() > 0
        && queue.earlierOffers().mayBeOfLostPast(entry, queue.database())) {
      earlierLosses.addAll(queue.fates().unnoted(entry.entity(), answer.getLostList()));
    }
    if (!queue.givenUp().isTokenOnly(entry)) {
      queue
          .earlierOffers()
          .giveUpBehind(entry, answer, queue.database())
          .ifPresent(it -> draft.addEarlierGiveUps(it.setAtMs(entry.wallMicros() / 1_000)));
    } else if (!tookBareToken.remove(entry.entity())) {
      draft.addUnsureGiveUpsBuilder().setEntity(entry.entity()).setToken(entry.token());
    }
    if (entry.position() >= shelvedBelow) {
      positions.add(entry.position());
    } else {
      draft.addConfirmedBacklog(entry.toId());
      keepUntilReplayed(chain);
    }
    restoreDetector.confirmed(entry, answer);
    draftEntries++;
    draftBytes += entry.bytes();
    untrimmedEntries++;
    untrimmedBytes += entry.bytes();
  }

  /**
   * Notes that the update has failed. Returns how long ago it first did, be it in another reign.
   */
  long failingForNanos(QueueEntry entry) {
    long nowMillis = log.queueTimeMillis();
    long sinceMillis = queue.setbacks().sinceMillis(entry.token(), nowMillis);
    if (sinceMillis == nowMillis) {
      draft.putFailingSinceMs(entry.token(), nowMillis);
    }
    return (nowMillis - sinceMillis) * 1_000_000;
  }

  /** A deposed leader may get this far, but its record never reaches the log. */
  void park(Chain chain, QueueEntry entry, ParkedChain.Reason reason, Answer answer) {
    chains.park(chain);
    draft.addParked(
        ParkedChain.newBuilder()
            .setEntity(chain.entity)
            .setToken(entry.token())
            .setReason(reason)
            .setDatabaseToken(answer.getToken())
            .setMessage(Ascii.truncate(answer.getMessage(), MAX_MESSAGE_CHARS, "...")));
    keepUntilReplayed(chain);
  }

  /**
   * The doubt outlasts a repair of the tokens that showed it, and covers the chain's later updates.
   */
  void parkAsUndecided(Chain chain, QueueEntry entry, Answer answer) {
    park(chain, entry, ParkedChain.Reason.UNDECIDED, answer);
    draft.setDoubtedThrough(queue.earlierOffers().queuedThrough());
  }

  /** The chain stays parked until that is replayed. */
  void unpark(Chain chain) {
    chain.unreplayed++;
    log.add(
        QueueControl.newBuilder()
            .setDatabase(queue.database().getName())
            .setRetryEntity(chain.entity)
            .build(),
        () -> {
          chain.unreplayed--;
          chain.parked = false;
          chains.file(chain);
        });
  }

  /** Slow. What was parked in a backup is left to the operator, as after any restore. */
  void unparkRejected() {
    if (queue.parked() == 0) {
      return;
    }
    Streams.stream(queue.backlog().allParkedChains())
        .filter(parked -> parked.getReason() == ParkedChain.Reason.REJECTED)
        .filter(parked -> parked.getToken() > queue.database().getRestoredThrough())
        .map(parked -> chains.parkedChain(parked.getEntity()))
        .filter(chain -> chain.unreplayed == 0)
        .forEach(this::unpark);
  }

  /** Logs the draft, and with it shelves what was committed before that log time. */
  void flush(long shelveBeforeMillis, String sweptTo, long liveFromMillis) {
    Collections.sort(positions);
    List<QueueEntry> shelving = toShelve(shelveBeforeMillis);
    if (!hasNews() && shelving.isEmpty()) {
      return;
    }
    if (!shelving.isEmpty()) {
      shelvedBelow = shelving.get(shelving.size() - 1).position() + 1;
      draft.setShelveBelow(shelvedBelow).setLiveFromMs(liveFromMillis);
    }
    if (draftDeletions() > 0) {
      draft.setSweptTo(sweptTo);
    }
    addRanges();
    long wallMillis = wallClock.getAsLong();
    earlierLosses.forEach(loss -> draft.addEarlierLosses(loss.toBuilder().setAtMs(wallMillis)));
    earlierLosses.clear();
    restoreDetector.addWitnessesTo(draft);
    List<Chain> kept = named;
    long entries = draftEntries;
    long bytes = draftBytes;
    int witnesses = draft.getWitnessesCount();
    afterReplays.add(new ArrayList<>());
    log.add(
        draft.setDatabase(queue.database().getId()).build(),
        () -> {
          restoreDetector.replayed(witnesses);
          replayed(kept, shelving, entries, bytes);
        });
    draft = Progress.newBuilder();
    named = new ArrayList<>();
    positions.clear();
    draftEntries = 0;
    draftBytes = 0;
  }

  private void replayed(List<Chain> kept, List<QueueEntry> shelved, long entries, long bytes) {
    untrimmedEntries -= entries;
    untrimmedBytes -= bytes;
    shelved.forEach(chains::shelved);
    for (Chain chain : kept) {
      chain.unreplayed--;
      chains.file(chain);
    }
    afterReplays.removeFirst().forEach(Runnable::run);
  }

  private void keepUntilReplayed(Chain chain) {
    chain.unreplayed++;
    named.add(chain);
  }

  private List<QueueEntry> toShelve(long beforeMillis) {
    MemoryQueue line = queue.line();
    List<QueueEntry> shelving = new ArrayList<>();
    long bytesLeft = line.bytes() - untrimmedBytes;
    for (QueueEntry entry : line.between(0, Math.min(shelvedBelow, line.end()))) {
      bytesLeft -= entry.bytes();
    }
    for (long position = Math.max(shelvedBelow, line.start()); position < line.end(); position++) {
      QueueEntry entry = line.get(position);
      if (entry != null && Collections.binarySearch(positions, position) < 0) {
        if (entry.timeMillis() >= beforeMillis && bytesLeft <= MAX_LINE_BYTES) {
          break;
        }
        shelving.add(entry);
        bytesLeft -= entry.bytes();
      }
    }
    return shelving;
  }

  private void addRanges() {
    int first = 0;
    for (int i = 0; i < positions.size(); i++) {
      if (i + 1 == positions.size() || positions.get(i + 1) != positions.get(i) + 1) {
        draft.addConfirmedRanges(positions.get(first)).addConfirmedRanges(positions.get(i));
        first = i + 1;
      }
    }
  }
}
