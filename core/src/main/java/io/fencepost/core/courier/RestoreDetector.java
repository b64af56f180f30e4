package io.fencepost.core.courier;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.ConfirmedWrite;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.RestoreAlarm;
import io.fencepost.protocol.Witness;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Notices a database that has gone back in time, by reading back writes that it confirmed.
 *
 * <p>A fail-over may fall between any two batches, and show in no other way. So each batch leaves
 * witnesses, and none is replaced or dismissed until it has been read back along with later ones.
 *
 * <p>A witness was confirmed before the read began, and tokens only rise. So a lower token is
 * proof, however late the answer and whether or not this replica still leads.
 */
final class RestoreDetector {
  /** With so many, they are read back before their time. */
  private static final int MANY_WITNESSES = 128;

  /** Those of all batches that can be under way together, since any may have committed last. */
  private static final int WITNESSES_KEPT = 12;

  /** What one connection has committed of a batch, perhaps in several transactions. */
  private static final class Lane {
    @Nullable QueueEntry firstApplied;
    @Nullable QueueEntry lastApplied;
    @Nullable QueueEntry lastRepeated;
  }

  private final ApplyQueue queue;
  private final Ports ports;
  private final ProgressLog log;
  private final List<Witness> unlogged = new ArrayList<>();

  /** Those that are in a record on its way through the log. */
  private final ArrayDeque<Witness> unreplayed = new ArrayDeque<>();

  private long nextSlot;

  /** Of the batch that is being judged, in the order in which its lanes have ended. */
  private final SortedMap<Integer, Lane> lanes = new TreeMap<>();

  /** Those who wait for a look that has yet to begin. */
  private final List<Consumer<Optional<String>>> askers = new ArrayList<>();

  private @Nullable RestoreAlarm taken;
  private boolean busy;
  private boolean unreadable;
  private boolean raising;

  RestoreDetector(ApplyQueue queue, Ports ports, ProgressLog log) {
    this.queue = queue;
    this.ports = ports;
    this.log = log;
    nextSlot = queue.witnesses().freeSlot();
  }

  void confirmed(QueueEntry entry, Answer answer) {
    Lane lane = lanes.computeIfAbsent(answer.getLane(), number -> new Lane());
    if (answer.getVerdict() != Answer.Verdict.APPLIED) {
      lane.lastRepeated = entry;
    } else if (lane.firstApplied == null) {
      lane.firstApplied = entry;
    } else {
      lane.lastApplied = entry;
    }
  }

  /** It has been told all that one batch's answer confirmed. */
  void endBatch() {
    for (Lane lane : lanes.values()) {
      for (QueueEntry entry :
          Arrays.asList(lane.lastRepeated, lane.firstApplied, lane.lastApplied)) {
        if (entry != null) {
          unlogged.add(witness(entry.entity(), entry.token()));
        }
      }
    }
    lanes.clear();
  }

  /** Any entity is proof, as a witness would be. An alarm that stands is kept. */
  void foundBehind(String entity, long confirmedToken, long held) {
    if (!raising && queue.witnesses().alarm().isEmpty()) {
      raising = true;
      RestoreAlarm alarm = alarm(witness(entity, confirmedToken), held);
      log.add(newProgress().setAlarm(alarm).build(), () -> raising = false);
    }
  }

  /**
   * A repair may heal the very witnesses, so the alarm is raised first. What it has written can be
   * lost in turn, and so is a witness too.
   */
  void repairs(List<Loss> losses) {
    Streams.findLast(losses.stream().filter(it -> it.getCause() == Loss.Cause.WENT_BACK))
        .ifPresent(
            loss -> {
              foundBehind(loss.getEntity(), loss.getThrough(), loss.getAfter());
              if (!loss.getUnsure() || loss.getRepaired()) {
                Witness written = witness(loss.getEntity(), loss.getThrough());
                log.add(newProgress().addWitnesses(written).build(), () -> {});
              }
            });
  }

  /** Once retried, the entries up to that token will pass for delivered, so they are a loss. */
  void tokenWasTaken(QueueEntry entry, long held) {
    if (awaitsRepair()) {
      rowHoldsOther(entry, held);
    } else {
      raiseAlarm(entry, held);
    }
    Loss.Builder loss =
        Loss.newBuilder()
            .setEntity(entry.entity())
            .setCause(Loss.Cause.TOKEN_TAKEN)
            .setAfter(entry.previous())
            .setThrough(held)
            .setUpdates(held == entry.token() ? 1 : 0)
            .setAtMs(ports.wallClock().getAsLong());
    String database = queue.database().getName();
    log.add(QueueControl.newBuilder().setDatabase(database).addLosses(loss).build(), () -> {});
  }

  /** It stays until a comparison. */
  private void raiseAlarm(QueueEntry entry, long held) {
    taken = alarm(witness(entry.entity(), entry.token()), held);
  }

  /**
   * An alarm that stands says more, and is kept. It gets a later time, so that no comparison which
   * is under way clears it.
   */
  void rowHoldsOther(QueueEntry entry, long held) {
    RestoreAlarm standing = queue.witnesses().alarm().orElse(null);
    if (standing == null) {
      raiseAlarm(entry, held);
    } else if (taken == null) {
      long now = Math.max(standing.getNoticedMs() + 1, ports.wallClock().getAsLong());
      taken = standing.toBuilder().setNoticedMs(now).build();
    }
  }

  /** To the record that trims what was confirmed. */
  void addWitnessesTo(Progress.Builder progress) {
    progress.addAllWitnesses(unlogged);
    unreplayed.addAll(unlogged);
    unlogged.clear();
    if (taken != null) {
      progress.setAlarm(taken);
      taken = null;
    }
  }

  /** A record that was given so many witnesses has been replayed. */
  void replayed(int witnesses) {
    for (int i = 0; i < witnesses; i++) {
      unreplayed.remove();
    }
  }

  /** All of them, since the newest may have been confirmed after a loss that nobody has noticed. */
  List<ConfirmedWrite> confirmedWrites() {
    Map<String, Long> highest = new LinkedHashMap<>();
    for (Witness it : Iterables.concat(queue.witnesses().oldestFirst(), unreplayed, unlogged)) {
      highest.merge(it.getEntity(), it.getToken(), Math::max);
    }
    return highest.entrySet().stream()
        .map(
            it ->
                ConfirmedWrite.newBuilder().setEntity(it.getKey()).setToken(it.getValue()).build())
        .toList();
  }

  /** Whether the database has lost updates that a rewind or a resync may yet bring back. */
  boolean awaitsRepair() {
    return queue.witnesses().awaitRepair();
  }

  boolean isCrowded() {
    return !unreadable && queue.witnesses().count() >= MANY_WITNESSES;
  }

  /** A read that fails proves nothing, and changes nothing. */
  void look() {
    if (busy) {
      return;
    }
    busy = true;
    List<Witness> witnesses = queue.witnesses().oldestFirst();
    List<Consumer<Optional<String>>> served = List.copyOf(askers);
    askers.clear();
    if (witnesses.isEmpty()) {
      endLook(served, Optional.empty());
      return;
    }
    Consumer<String> ended = why -> endLook(served, Optional.of(why).filter(it -> unreadable));
    ports
        .databases()
        .read(
            queue.database(),
            witnesses.stream().map(Witness::getEntity).toList(),
            /* withValues= */ false,
            rows -> judge(witnesses, rows, () -> ended.accept("It has left out some entities.")),
            why -> judge(witnesses, List.of(), () -> ended.accept(why)));
  }

  /** Calls back once a look from after now is in the log, or with why it has failed. */
  void lookAfresh(Consumer<Optional<String>> done) {
    askers.add(done);
    look();
  }

  private void endLook(List<Consumer<Optional<String>>> served, Optional<String> failure) {
    busy = false;
    served.forEach(it -> it.accept(failure));
    if (!askers.isEmpty()) {
      look();
    }
  }

  private void judge(List<Witness> witnesses, List<HeldRow> rows, Runnable logged) {
    unreadable = rows.size() != witnesses.size();
    Progress.Builder progress = newProgress();
    int kept = 0;
    for (int i = witnesses.size() - 1; i >= 0 && !unreadable; i--) {
      Witness witness = witnesses.get(i);
      long held = rows.get(i).getToken();
      boolean lost = held < witness.getToken();
      if (lost && !progress.hasAlarm()) {
        progress.setAlarm(alarm(witness, held));
      }
      if (lost || ++kept > WITNESSES_KEPT) {
        progress.addDismissedSlots(witness.getSlot());
      }
    }
    if (progress.getDismissedSlotsCount() == 0) {
      logged.run();
    } else {
      log.add(progress.build(), logged);
    }
  }

  private Witness witness(String entity, long token) {
    return Witness.newBuilder().setSlot(nextSlot++).setEntity(entity).setToken(token).build();
  }

  private RestoreAlarm alarm(Witness lost, long held) {
    RestoreAlarm.Builder next = RestoreAlarm.newBuilder().setLost(lost).setDatabaseToken(held);
    return queue.witnesses().following(next.setNoticedMs(ports.wallClock().getAsLong()).build());
  }

  private Progress.Builder newProgress() {
    return Progress.newBuilder().setDatabase(queue.database().getId());
  }
}
