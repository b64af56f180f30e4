package io.fencepost.core.marks;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.fencepost.core.base.Failures;
import io.fencepost.core.port.Databases;
import io.fencepost.core.port.Marks;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.ShardState;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Intent;
import io.fencepost.protocol.LineageNote;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.ShardMark;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.Write;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Keeps every database's mark of the shard up to date, for one reign, and judges the marks that it
 * finds there.
 *
 * <p>The couriers reach the databases through it. It holds a batch back until its database has a
 * mark that covers it, so no database ever has an update whose loss its mark would not show.
 */
public final class Markers implements Databases {
  private static final Failure LOST =
      Failures.ofThisCopy(
          Code.NO_QUORUM,
          "The shard serves nothing, because a database shows that its disks have lost updates. See `fencepost status`.");

  private static final long PAUSE_PATIENCE_NANOS = 1_000_000_000;

  private record Pause(Runnable log, Runnable reignEnded) {}

  private final ShardState state;
  private final long term;
  private final Ports ports;
  private final Marking marking;
  private final MarkLog log;
  private final Map<Integer, Marker> markers = new TreeMap<>();
  private final Map<Pause, Long> pausesDueNanos = new LinkedHashMap<>();
  private boolean naming;
  private boolean suspectsLoss;
  private boolean ended;

  /** The state has just replayed the beginning of the reign, which is in that term. */
  public Markers(ShardState state, long term, Ports ports, Marking marking, MarkLog log) {
    this.state = state;
    this.term = term;
    this.ports = ports;
    this.marking = marking;
    this.log = log;
    for (ApplyQueue queue : state.queues().all()) {
      int id = queue.database().getId();
      SilenceWatch silence = new SilenceWatch(id, state.lineage(), log);
      markers.put(id, new Marker(queue, this, new AdoptionWatch(queue, ports, log), silence));
    }
  }

  /** Why the reign must take no request, if it must not. */
  public Optional<Failure> refusal() {
    if (state.lineage().lossShownBy().isPresent()) {
      return Optional.of(LOST);
    }
    return suspectsLoss ? Optional.of(Failures.NOT_LEADER) : Optional.empty();
  }

  public boolean haveWork() {
    return markers.values().stream().anyMatch(Marker::hasWork);
  }

  /** To be called every few milliseconds while they have work, and otherwise every second. */
  public void tick() {
    if (!naming && !markers.isEmpty()) {
      naming = true;
      LineageNote.Builder note = LineageNote.newBuilder().setName(ports.noise().getAsLong() | 1);
      if (state.lineage().isBlank()) {
        note.setHistory(marking.history().getAsLong());
      }
      log.add(note.build());
    }
    long nowNanos = ports.nanoClock().getAsLong();
    List.copyOf(Maps.filterValues(pausesDueNanos, due -> due <= nowNanos).keySet())
        .forEach(this::letPass);
    markers.values().forEach(Marker::advance);
  }

  /** The state has just replayed that entry of this reign. */
  public void replayed(LogEntry entry) {
    if (entry.getIntentsCount() + entry.getControlsCount() + entry.getReserveTokens() == 0) {
      markers.values().forEach(Marker::logMovedOn);
      return;
    }
    long lowestToken = Long.MAX_VALUE;
    for (Intent intent : entry.getIntentsList()) {
      for (Step step : intent.getStepsList()) {
        lowestToken = Math.min(lowestToken, step.getToken());
      }
    }
    for (Marker marker : markers.values()) {
      marker.fallBehind(lowestToken);
    }
  }

  /**
   * A copy from before a pause would take that database's stale mark for a current one. So the
   * database first gets the mark of a new entry, which no such copy has. Exactly one of the two is
   * run.
   */
  public void beforePause(String database, Runnable logIt, Runnable reignEnded) {
    ApplyQueue queue = state.queues().named(database);
    Marker marker = queue == null ? null : markers.get(queue.database().getId());
    if (queue == null || marker == null || queue.isPausedByOperator() || !marker.wasEverTaken()) {
      logIt.run();
      return;
    }
    Pause pause = new Pause(logIt, reignEnded);
    pausesDueNanos.put(pause, ports.nanoClock().getAsLong() + PAUSE_PATIENCE_NANOS);
    log.add(
        Progress.newBuilder().setDatabase(queue.database().getId()).build(),
        () -> {
          marker.fallBehind(0);
          marker.onceCovered(0, () -> letPass(pause), why -> letPass(pause));
        });
  }

  private void letPass(Pause pause) {
    if (pausesDueNanos.remove(pause) != null) {
      pause.log().run();
    }
  }

  public void end() {
    ended = true;
    pausesDueNanos.keySet().forEach(pause -> pause.reignEnded().run());
  }

  @Override
  public void offer(
      Database database,
      List<Write> writes,
      Consumer<List<Answer>> answered,
      Consumer<String> failed) {
    Runnable offer = () -> ports.databases().offer(database, writes, answered, failed);
    if (!writes.isEmpty() && writes.get(0).getCommittedUs() != 0) {
      // A merged batch: each lender has seen to its own mark.
      requireNonNull(markers.get(database.getId())).onceCovered(0, offer, failed);
    } else {
      onceMarked(database, writes, offer, failed);
    }
  }

  @Override
  public void offerWithOthers(
      Database database,
      List<Write> writes,
      Consumer<List<Answer>> answered,
      Consumer<String> failed) {
    Runnable offer = () -> ports.databases().offerWithOthers(database, writes, answered, failed);
    onceMarked(database, writes, offer, failed);
  }

  @Override
  public void onceMarked(
      Database database, List<Write> writes, Runnable marked, Consumer<String> failed) {
    if (writes.isEmpty()) {
      marked.run();
    } else {
      long highestToken = writes.stream().mapToLong(Write::getToken).max().orElseThrow();
      requireNonNull(markers.get(database.getId())).onceCovered(highestToken, marked, failed);
    }
  }

  @Override
  public void read(
      Database database,
      List<String> entities,
      boolean withValues,
      Consumer<List<HeldRow>> answered,
      Consumer<String> failed) {
    ports.databases().read(database, entities, withValues, answered, failed);
  }

  @Override
  public void mayHaveHad(
      Database database,
      List<AskedKey> keys,
      Consumer<List<Boolean>> answered,
      Consumer<String> failed) {
    ports.databases().mayHaveHad(database, keys, answered, failed);
  }

  Ports ports() {
    return ports;
  }

  Marks port() {
    return marking.port();
  }

  boolean hasEnded() {
    return ended;
  }

  /** No database is then marked or offered anything, since any may hold more of the lost past. */
  boolean isHalted() {
    return suspectsLoss || hasLoggedLoss();
  }

  boolean mayMark() {
    return naming && !isHalted();
  }

  boolean wasEverMarked(Database database) {
    return state.lineage().wasEverMarked(database.getId());
  }

  boolean isTakenOver(Database database) {
    return state.lineage().isTakenOver(database.getId());
  }

  boolean hasLoggedLoss() {
    return state.lineage().lossShownBy().isPresent();
  }

  /** Names the last entry that was replayed. Empty until the reign's name is in the log. */
  Optional<ShardMark> presentMark() {
    return markOf(state, term, port());
  }

  static Optional<ShardMark> markOf(ShardState state, long term, Marks port) {
    return state
        .lineage()
        .named(state.reign())
        .map(
            reign ->
                ShardMark.newBuilder()
                    .setShard(port.shard())
                    .setRange(state.range())
                    .setHistory(state.lineage().history())
                    .setReign(reign)
                    .setTerm(term)
                    .setIndex(port.replayedIndex())
                    .setIdleSince(state.lineage().idleSince())
                    .build());
  }

  /** Whether it is about this shard's keys, and names an entry that this log never had. */
  boolean isForeign(ShardMark mark) {
    boolean overlaps =
        mark.getRange().getFrom() < state.range().getUntil()
            && state.range().getFrom() < mark.getRange().getUntil();
    return (overlaps || mark.getShard() == port().shard()) && !state.lineage().accounts(mark);
  }

  /**
   * A successor's mark looks just like that of a lost past. But a leader that has a successor can
   * log nothing more, so only the log decides whether there was a loss.
   */
  void foundForeignMarkIn(Database database) {
    if (!isHalted()) {
      suspectsLoss = true;
      log.add(LineageNote.newBuilder().setLossShownBy(database.getName()).build());
    }
  }

  void foundTakenOver(Database database) {
    log.add(LineageNote.newBuilder().addTakenOver(database.getId()).build());
  }

  void markedFirst(Database database) {
    log.add(LineageNote.newBuilder().addMarked(database.getId()).build());
  }
}
