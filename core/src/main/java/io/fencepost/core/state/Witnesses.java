package io.fencepost.core.state;

import io.fencepost.protocol.AdoptionWitness;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.RestoreAlarm;
import io.fencepost.protocol.Witness;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A few writes that one database has confirmed, and the alarm if it has since lost one. They come
 * in the record that trims them from the queue, so they outlast any leader.
 *
 * <p>Both sides of a split keep them all. What a witness says is true whoever owns its entity.
 */
public final class Witnesses {
  /** Reached only if the database takes writes but fails every read. */
  private static final int MAX_WITNESSES = 1_024;

  private static final int REPORTED = 8;
  private static final int MAX_RESYNCS = 16;

  private final TreeMap<Long, Witness> bySlot = new TreeMap<>();

  /** Those that have begun since a witness was last lost. */
  private final ArrayDeque<Long> resyncs;

  private @Nullable RestoreAlarm alarm;
  private long lastAdoption;
  private AdoptionWitness adoption;

  Witnesses(QueueImage image) {
    image.getWitnessesList().forEach(this::add);
    alarm = image.hasAlarm() ? image.getAlarm() : null;
    resyncs = new ArrayDeque<>(image.getResyncsList());
    lastAdoption = image.getLastAdoption();
    adoption = image.getAdoption();
  }

  public List<Witness> oldestFirst() {
    return List.copyOf(bySlot.values());
  }

  /**
   * With the one that the alarm is about, if the database has lost that. The most telling is last.
   */
  public List<Witness> toReport() {
    Stream<Witness> lost =
        alarm().filter(it -> it.getDatabaseToken() < it.getLost().getToken()).stream()
            .map(RestoreAlarm::getLost)
            .filter(it -> !it.getEntity().isEmpty());
    return Stream.concat(bySlot.values().stream().skip(Math.max(0, count() - REPORTED)), lost)
        .toList();
  }

  public int count() {
    return bySlot.size();
  }

  /** Above those of all witnesses, also of the one that returns when the alarm is cleared. */
  public long freeSlot() {
    long last = bySlot.isEmpty() ? 0 : bySlot.lastKey();
    return Math.max(last, alarm == null ? 0 : alarm.getLost().getSlot()) + 1;
  }

  public Optional<RestoreAlarm> alarm() {
    return Optional.ofNullable(alarm);
  }

  /** Whether the database has lost updates that a rewind or a resync may yet bring back. */
  public boolean awaitRepair() {
    return alarm != null && !alarm.getAnswered() && standsForLoss(alarm);
  }

  /** One that names no entity does so only if a rewind has left it, and not for adopted rows. */
  public static boolean standsForLoss(RestoreAlarm alarm) {
    return alarm.getLost().getEntity().isEmpty()
        ? alarm.hasEarlier()
        : alarm.getDatabaseToken() < alarm.getLost().getToken();
  }

  /** Whether that resync has begun, and no witness has been found lost since. */
  public boolean isUndisturbed(long resync) {
    return resyncs.contains(resync);
  }

  /** That alarm as it is to be logged, so that it also stands for the one that it replaces. */
  public RestoreAlarm following(RestoreAlarm next) {
    return alarm == null ? next : next.toBuilder().setEarlier(firstLostUnder(alarm)).build();
  }

  /**
   * The write that the database was first found to lack while the alarm has stood. It names no
   * entity if no write can show that the alarm's cause is gone, as after a token that was taken.
   */
  public static Witness firstLostUnder(RestoreAlarm alarm) {
    if (alarm.getLost().getEntity().isEmpty()
        || alarm.getDatabaseToken() >= alarm.getLost().getToken()) {
      return Witness.getDefaultInstance();
    }
    return alarm.hasEarlier() ? alarm.getEarlier() : alarm.getLost();
  }

  /** The token of the last adoption, or 0 if a later write is a witness. */
  public long lastAdoption() {
    return lastAdoption;
  }

  /** Empty if there is none. It may be of an earlier adoption than the last. */
  public AdoptionWitness adoption() {
    return adoption;
  }

  void adopted(long token) {
    lastAdoption = token;
  }

  void replay(Progress progress) {
    if (progress.getWitnessesCount() > 0) {
      lastAdoption = 0;
      adoption = AdoptionWitness.getDefaultInstance();
    } else if (progress.hasAdoption() && lastAdoption > 0) {
      adoption = progress.getAdoption();
    }
    progress.getWitnessesList().forEach(this::add);
    progress.getDismissedSlotsList().forEach(bySlot::remove);
    if (progress.hasAlarm()) {
      alarm = progress.getAlarm();
      if (progress.getDismissedSlotsCount() > 0) {
        resyncs.clear();
      }
    }
  }

  void replay(QueueControl control) {
    if (control.getResyncBegins() != 0 && !isUndisturbed(control.getResyncBegins())) {
      resyncs.add(control.getResyncBegins());
      if (resyncs.size() > MAX_RESYNCS) {
        resyncs.removeFirst();
      }
    }
    if (resyncs.remove(control.getResyncEnds()) && alarm != null) {
      alarm = alarm.toBuilder().setAnswered(true).build();
    }
    clearAlarm(control.getClearAlarmsList());
  }

  /** The lost write is a witness again, so the alarm returns unless it has really been repaired. */
  private void clearAlarm(List<RestoreAlarm> dealtWith) {
    if (alarm != null
        && dealtWith.stream().map(Witnesses::asShown).anyMatch(asShown(alarm)::equals)) {
      if (!alarm.getLost().getEntity().isEmpty()) {
        add(alarm.getLost());
      }
      alarm = null;
    }
  }

  /** All that the database has lost is queued again. */
  void dropAlarm() {
    alarm = null;
  }

  void addTo(QueueImage.Builder image) {
    image.addAllWitnesses(bySlot.values()).addAllResyncs(resyncs);
    alarm().ifPresent(image::setAlarm);
    if (lastAdoption > 0) {
      image.setLastAdoption(lastAdoption).setAdoption(adoption);
    }
  }

  private static RestoreAlarm asShown(RestoreAlarm alarm) {
    return alarm.toBuilder().clearEarlier().clearAnswered().build();
  }

  private void add(Witness witness) {
    if (bySlot.size() >= MAX_WITNESSES) {
      bySlot.pollLastEntry();
    }
    bySlot.put(witness.getSlot(), witness);
  }
}
