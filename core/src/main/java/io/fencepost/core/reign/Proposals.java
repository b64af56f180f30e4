package io.fencepost.core.reign;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.core.base.Beat;
import io.fencepost.core.courier.Courier;
import io.fencepost.core.courier.ProgressLog;
import io.fencepost.core.marks.MarkLog;
import io.fencepost.core.port.CommitClock;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.Formats;
import io.fencepost.core.state.ReplacedParts;
import io.fencepost.core.state.ShardState;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Intent;
import io.fencepost.protocol.LineageNote;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueControl;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Gathers what a reign decides into log entries, and says when each has been replayed. Under load
 * one entry and one sync carry many updates; when idle, an update leaves at once.
 */
final class Proposals implements ProgressLog, MarkLog {
  static final int MAX_ENTRIES_IN_FLIGHT = 4;

  /** A log slower than this is held up by a disk or by large entries, which no read need be. */
  private static final long PROMPT_NANOS = 10_000_000;

  private static final long LATELY_NANOS = 250_000_000;

  private static final int FULL_ENTRY_BYTES = 1 << 20;
  private static final long MAX_UNREPLAYED_BYTES = 64 << 20;

  /** An idle log must still show its time, by which receipts go. */
  private static final long IDLE_ENTRY_NANOS = 1_000_000_000;

  /** So long into a reign, entries wait for a node that has just started to ask for the time. */
  private static final long CLOCK_PATIENCE_NANOS = 3_000_000_000L;

  private static final class Batch {
    final LogEntry.Builder entry = LogEntry.newBuilder();
    final List<LongConsumer> onReplay = new ArrayList<>();
    final List<Runnable> onEnd = new ArrayList<>();
    long bytes;
    long proposedNanos;
    boolean hurried;
  }

  private final Ports ports;
  private final long term;
  private final long reign;
  private final long startMillis;
  private final long leaderlessMillis;
  private final boolean mayNeedClock;
  private final RoundGap gap;
  private final ReplacedParts replacedParts;

  private final ArrayDeque<Batch> waiting = new ArrayDeque<>();
  private final ArrayDeque<Batch> inFlight = new ArrayDeque<>();
  private long nextSequence;
  private long lastProposedNanos;
  private long idleEntryNanos;
  private long lastReplayedNanos;
  private long unreplayedBytes;
  private double latencyNanos;

  Proposals(Ports ports, long term, ShardState state, RoundGap gap) {

    this.ports = ports;
    this.term = term;
    this.gap = gap;
    replacedParts = state.replacedParts();
    reign = state.reign();
    startMillis = state.timeMillis();
    leaderlessMillis = state.leaderlessMillis();
    mayNeedClock = state.queues().all().stream().anyMatch(it -> Courier.mayHaveTies(it.database()));
    CommitClock clock = ports.otherShards().commitClock();
    if (clock.now() < state.commitMicros()) {
      // All nodes have started anew, and another shard's log may end some idle entries later.
      clock.advanceTo(state.commitMicros() + 5 * IDLE_ENTRY_NANOS / 1_000);
    }
    lastProposedNanos = -gap.usualNanos();
    idleEntryNanos = lastProposedNanos + IDLE_ENTRY_NANOS;
  }

  @Override
  public long queueTimeMillis() {
    return timeMillis() + leaderlessMillis;
  }

  long timeMillis() {
    return startMillis + ports.nanoClock().getAsLong() / 1_000_000;
  }

  @Override
  public long latencyNanos() {
    return (long) latencyNanos;
  }

  /** Any entry with this sequence number or a higher one is proposed later than now. */
  long nextSequence() {
    return nextSequence;
  }

  long nanosSinceLastEntry() {
    return ports.nanoClock().getAsLong() - Math.max(0, lastProposedNanos);
  }

  /** Whether new writes should be turned away until the log has caught up, or has room again. */
  boolean isFull() {
    return isBehind() || isShortOfDisk();
  }

  boolean isShortOfDisk() {
    return !ports.log().votersShortOfDisk().isEmpty();
  }

  boolean isBehind() {
    return unreplayedBytes >= MAX_UNREPLAYED_BYTES;
  }

  /** It is not logged, and so does not use up the write's token or key. */
  Failure whyFull() {
    List<String> nodes = ports.log().votersShortOfDisk();
    return nodes.isEmpty() ? Outcomes.LOG_FULL : Outcomes.diskFull(nodes);
  }

  /**
   * Exactly one callback follows: {@code replayed}, with the entry's sequence number, or {@code
   * ended}, after which the intent may still be saved.
   */
  void add(Intent intent, LongConsumer replayed, Runnable ended) {
    Batch batch = batchFor(intent.getSerializedSize());
    batch.entry.addIntents(intent);
    replacedParts.announce(intent, batch.entry);
    batch.onReplay.add(replayed);
    batch.onEnd.add(ended);
  }

  @Override
  public void add(Progress progress, Runnable replayed) {
    Batch batch = batchFor(progress.getSerializedSize());
    batch.entry.addProgress(progress);
    batch.onReplay.add(sequence -> replayed.run());
  }

  @Override
  public void add(QueueControl control, Runnable replayed) {
    add(control, replayed, () -> {});
  }

  @Override
  public void add(LineageNote note) {
    addOther(entry -> entry.addLineageNotes(note), () -> {}, () -> {});
  }

  /** Likewise. It is logged even while a disk is short, since it may be what makes room. */
  void add(QueueControl control, Runnable replayed, Runnable ended) {
    Batch batch = batchFor(control.getSerializedSize());
    batch.entry.addControls(control);
    batch.onReplay.add(sequence -> replayed.run());
    batch.onEnd.add(ended);
  }

  /** For the small and rare things that an entry can carry. */
  void addOther(Consumer<LogEntry.Builder> content, Runnable replayed, Runnable ended) {
    Batch batch = batchFor(0);
    content.accept(batch.entry);
    batch.onReplay.add(sequence -> replayed.run());
    batch.onEnd.add(ended);
  }

  /** What was just added leaves without waiting for company, because others wait behind it. */
  void hurry() {
    waiting.getLast().hurried = true;
  }

  long gapNanos(long roundNanos) {
    return gap.nanosFor(roundNanos);
  }

  /** Whether an entry is being gathered, and is likely to be replayed within milliseconds. */
  boolean hasPromptEntry(long nowNanos) {
    return waiting.size() == 1
        && waiting.getLast().bytes < FULL_ENTRY_BYTES
        && latencyNanos < PROMPT_NANOS
        && (inFlight.isEmpty() || nowNanos - inFlight.getFirst().proposedNanos < PROMPT_NANOS);
  }

  /** Whether a majority has taken an entry within the last moments. The reign's first counts. */
  boolean committedLately() {
    return ports.nanoClock().getAsLong() - lastReplayedNanos < LATELY_NANOS;
  }

  /** When the next entry may be proposed. */
  long dueNanos() {
    if (waiting.isEmpty() || inFlight.size() >= MAX_ENTRIES_IN_FLIGHT) {
      return Long.MAX_VALUE;
    }
    if (mayNeedClock && !ports.otherShards().commitClock().isSet()) {
      return Math.min(CLOCK_PATIENCE_NANOS, ports.nanoClock().getAsLong() + PROMPT_NANOS);
    }
    boolean gathering = waiting.size() == 1 && !waiting.getLast().hurried;
    long gapNanos =
        inFlight.isEmpty() ? gap.nanosFor(latencyNanos()) : gap.nanosBehindAnother(latencyNanos());
    return gathering ? lastProposedNanos + gapNanos : 0;
  }

  /** Proposes what is due. Returns when more will be. */
  long flush(long nowNanos) {
    if (inFlight.isEmpty() && nowNanos >= idleEntryNanos) {
      batchFor(0);
    }
    while (nowNanos >= dueNanos()) {
      propose(waiting.removeFirst(), nowNanos);
    }
    return inFlight.isEmpty() && waiting.isEmpty() ? idleEntryNanos : dueNanos();
  }

  void replayed(long sequence) {
    Batch batch = inFlight.removeFirst();
    checkState(batch.entry.getSequence() == sequence, "Entry %s came out of turn", sequence);
    unreplayedBytes -= batch.bytes;
    lastReplayedNanos = ports.nanoClock().getAsLong();
    latencyNanos += (lastReplayedNanos - batch.proposedNanos - latencyNanos) / 16;
    batch.onReplay.forEach(callback -> callback.accept(sequence));
  }

  void end() {
    inFlight.addAll(waiting);
    inFlight.forEach(batch -> batch.onEnd.forEach(Runnable::run));
  }

  private Batch batchFor(int bytes) {
    if (waiting.isEmpty() || waiting.getLast().bytes >= FULL_ENTRY_BYTES) {
      waiting.add(new Batch());
    }
    Batch batch = waiting.getLast();
    batch.bytes += bytes;
    unreplayedBytes += bytes;
    return batch;
  }

  private void propose(Batch batch, long nowNanos) {
    CommitClock clock = ports.otherShards().commitClock();
    long wallMicros = ports.otherShards().wallMicros();
    batch
        .entry
        .setReign(reign)
        .setSequence(nextSequence++)
        .setTimeMs(timeMillis())
        .setWallMs(Math.floorDiv(wallMicros, 1_000))
        .setWallMoreUs(clock.now() - 1_000 * Math.floorDiv(wallMicros, 1_000));
    batch.proposedNanos = nowNanos;
    lastProposedNanos = nowNanos;
    // On one beat, the entries of all idle shards share a packet and a sync.
    idleEntryNanos = nowNanos + Beat.IDLE.nanosAfter(wallMicros);
    inFlight.add(batch);
    ports.log().propose(term, Formats.stamp(batch.entry));
  }
}
