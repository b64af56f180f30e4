package io.fencepost.core.courier;

import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Formats;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.RestoreAlarm;
import io.fencepost.protocol.Witness;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Notices a database that has gone back in time, by reading back writes that it confirmed.
 *
 * <p>The last write confirmed in each short slot of time is a witness. So whatever keeps a database
 * from confirming for longer than a slot, as a restore does, leaves the last write before it a
 * witness, and none is dismissed until it has been read back.
 *
 * <p>A witness was confirmed before the read began, and tokens only rise. So a lower token is
 * proof, however late the answer and whether or not this replica still leads.
 */
final class RestoreDetector {
  private static final long SLOT_MILLIS = 250;

  /** More than one, for a database whose entities lie in several stores. */
  private static final int WITNESSES_KEPT = 4;

  private final ApplyQueue queue;
  private final Ports ports;
  private final ProgressLog log;
  private final ArrayDeque<Witness> unlogged = new ArrayDeque<>();

  /** Above those of earlier reigns, even if the clocks hid how long there was no leader. */
  private final long firstSlot;

  private @Nullable RestoreAlarm taken;
  private boolean busy;

  RestoreDetector(ApplyQueue queue, Ports ports, ProgressLog log) {
    this.queue = queue;
    this.ports = ports;
    this.log = log;
    firstSlot =
        queue.witnesses().oldestFirst().stream().mapToLong(Witness::getSlot).max().orElse(-1) + 1;
  }

  /** The entry is the last that one batch's answer confirmed. */
  void confirmed(QueueEntry entry) {
    long slot = Math.max(firstSlot, log.queueTimeMillis() / SLOT_MILLIS);
    if (!unlogged.isEmpty() && unlogged.getLast().getSlot() == slot) {
      unlogged.removeLast();
    }
    unlogged.add(
        Witness.newBuilder()
            .setSlot(slot)
            .setEntity(entry.entity())
            .setToken(entry.token())
            .build());
  }

  /** Once retried, the entries up to that token will pass for delivered, so they are a loss. */
  void tokenWasTaken(QueueEntry entry, long held) {
    raiseAlarm(entry, held);
    if (log.mayLog(Formats.REPAIR_NOTES)) {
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
  }

  /** It stays until a comparison. */
  private void raiseAlarm(QueueEntry entry, long held) {
    taken =
        RestoreAlarm.newBuilder()
            .setLost(Witness.newBuilder().setEntity(entry.entity()).setToken(entry.token()))
            .setDatabaseToken(held)
            .setNoticedMs(ports.wallClock().getAsLong())
            .build();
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
    unlogged.clear();
    if (taken != null) {
      progress.setAlarm(taken);
      taken = null;
    }
  }

  /** A read that fails proves nothing, and changes nothing. */
  void look() {
    List<Witness> witnesses = queue.witnesses().oldestFirst();
    if (!busy && !witnesses.isEmpty()) {
      busy = true;
      Runnable passed = queue.beginCheck();
      ports
          .databases()
          .read(
              queue.database(),
              witnesses.stream().map(Witness::getEntity).toList(),
              /* withValues= */ false,
              rows -> judge(witnesses, rows, passed),
              why -> busy = false);
    }
  }

  private void judge(List<Witness> witnesses, List<HeldRow> rows, Runnable passed) {
    Progress.Builder progress = Progress.newBuilder().setDatabase(queue.database().getId());
    int kept = 0;
    for (int i = witnesses.size() - 1; i >= 0 && rows.size() == witnesses.size(); i--) {
      Witness witness = witnesses.get(i);
      long held = rows.get(i).getToken();
      boolean lost = held < witness.getToken();
      if (lost && !progress.hasAlarm()) {
        progress.setAlarm(
            RestoreAlarm.newBuilder()
                .setLost(witness)
                .setDatabaseToken(held)
                .setNoticedMs(ports.wallClock().getAsLong()));
      }
      if (lost || ++kept > WITNESSES_KEPT) {
        progress.addDismissedSlots(witness.getSlot());
      }
    }
    if (rows.size() == witnesses.size() && !progress.hasAlarm()) {
      passed.run();
    }
    if (progress.getDismissedSlotsCount() == 0) {
      busy = false;
    } else {
      log.add(progress.build(), () -> busy = false);
    }
  }
}
