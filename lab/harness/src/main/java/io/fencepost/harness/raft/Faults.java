package io.fencepost.harness.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.fencepost.harness.timeline.Timeline;
import io.fencepost.raft.Lead;
import io.fencepost.raft.Message.Accepted;
import io.fencepost.raft.Message.Answer;
import io.fencepost.raft.Message.Append;
import io.fencepost.raft.Message.Check;
import io.fencepost.raft.Message.Checked;
import io.fencepost.raft.Message.Offer;
import io.fencepost.raft.Message.PreVote;
import io.fencepost.raft.Message.PreVoted;
import io.fencepost.raft.Message.Rejected;
import io.fencepost.raft.Message.VoteRequest;
import io.fencepost.raft.Message.Voted;
import io.fencepost.raft.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Overlapping faults, at random. Each seed leaves some kinds out, so that the others go deeper. */
final class Faults {
  static final long LONGEST_MICROS = 1_500 * Timeline.MILLISECOND;

  private static final long MOST_COPIED_BYTES = 1 << 20;
  private static final List<Class<?>> RAFT_MESSAGES =
      List.of(
          Append.class,
          Accepted.class,
          Rejected.class,
          Offer.class,
          Check.class,
          Checked.class,
          PreVote.class,
          PreVoted.class,
          VoteRequest.class,
          Voted.class);

  private final Site site;
  private final Timeline timeline;
  private final Placement placement;
  private final List<Runnable> kinds = new ArrayList<>();
  private final Map<Machine, List<Volume>> backups = new HashMap<>();
  private final int mostOldDisks;
  private final long gapMicros;

  /** Whether disks are lost beside other restarts. Most such runs soon wait for an operator. */
  private final boolean reckless;

  private boolean over;

  Faults(Site site, Placement placement, int replicas, long gapMicros) {
    this.site = site;
    this.placement = placement;
    this.gapMicros = gapMicros;
    timeline = site.timeline;
    site.mayRot = timeline.chance(0.3);
    reckless = timeline.chance(0.35);
    boolean reshapes = timeline.chance(0.5);
    // The assumption: fewer than a majority of the voters are on old disks at once.
    mostOldDisks = reshapes || site.conditions.sparesLastAnswer() ? 1 : replicas / 2;
    kinds.addAll(List.of(this::cutOff, unlessAnyIsLost(this::restart), this::takeSnapshot));
    addSome(
        this::cutOff,
        this::cutOff,
        this::cutWire,
        this::pause,
        this::stallDisk,
        this::standAside,
        this::prepareToStop,
        placement::transfer);
    addSome(
        unlessAnyIsLost(this::restart),
        unlessAnyIsLost(this::restartAll),
        unlessAnyIsLost(this::failDisk));
    addSome(this::takeSnapshot, ifAllAreWhole(this::wipe));
    addSome(
        ifAllAreWhole(this::putBackOldDisk),
        unlessAnyIsLost(this::putBackOldDisk),
        unlessAnyIsLost(this::revert));
    addSome(
        this::filter,
        this::filter,
        this::filter,
        this::forceElection,
        this::forceElection,
        this::depose);
    addSome(unlessAnyIsLost(() -> forgetSoon(victim())));
    addSome(unlessAnyIsLost(this::outrunPromises));
    if (site.mayRot) {
      addSome(ifAllAreWhole(this::rot), ifAllAreWhole(this::rot));
    }
    if (reshapes) {
      addSome(
          placement::move,
          placement::move,
          placement::suspend,
          placement::split,
          placement::retire);
      if (timeline.chance(0.2)) {
        kinds.add(placement::overrideAny);
      }
    }
    // A copy from before would put more old disks into the abandoned history than it can bear.
    site.afterOverride = backups::clear;
    double ambushes = timeline.oneOf(0, 5, 25) / 100.0;
    site.atDelicateMoment = machine -> ambush(machine, ambushes);
    double mishaps = timeline.oneOf(0, 1, 5, 20) / 100.0;
    site.wires.setMishaps(mishaps);
    timeline.setLateness(mishaps / 2);
    strikeLater();
  }

  /** Those under way end within {@link #LONGEST_MICROS}. */
  void end() {
    over = true;
    site.wires.setMishaps(0);
    timeline.setLateness(0);
    site.machines.forEach(machine -> machine.volume.disk().mend());
  }

  private void addSome(Runnable... faults) {
    for (Runnable fault : faults) {
      kinds.addAll(Collections.nCopies(timeline.oneOf(0, 0, 1, 1, 3), fault));
    }
  }

  private Runnable ifAllAreWhole(Runnable fault) {
    return () -> {
      if (reckless || site.shards.stream().allMatch(history -> site.isWhole(history.shard))) {
        fault.run();
      }
    };
  }

  private Runnable unlessAnyIsLost(Runnable fault) {
    return () -> {
      if (reckless || site.shards.stream().noneMatch(history -> site.hasLostVoter(history.shard))) {
        fault.run();
      }
    };
  }

  private void strikeLater() {
    timeline.after(
        timeline.chance(0.3)
            ? timeline.anyMagnitude(100, gapMicros)
            : timeline.between(0, 2 * gapMicros),
        () -> {
          if (!over) {
            if (timeline.chance(0.3)) {
              Machine machine = timeline.pick(site.machines);
              backUp(machine);
            }
            timeline.pick(kinds).run();
            strikeLater();
          }
        });
  }

  private void ambush(Machine machine, double probability) {
    if (!over && timeline.chance(probability)) {
      if (timeline.chance(0.3)) {
        unlessAnyIsLost(() -> forgetSoon(machine)).run();
      }
      unlessOverAfter(timeline.anyMagnitude(1, 20_000), () -> timeline.pick(kinds).run());
    }
  }

  private void unlessOverAfter(long micros, Runnable fault) {
    timeline.after(
        micros,
        () -> {
          if (!over) {
            fault.run();
          }
        });
  }

  /** Null for a large disk, whose copies would fill the heap. */
  private @Nullable Volume backUp(Machine machine) {
    if (machine.volume.disk().bytes() > MOST_COPIED_BYTES) {
      return null;
    }
    Volume copy = machine.volume.copy();
    backups.computeIfAbsent(machine, unused -> new ArrayList<>()).add(copy);
    return copy;
  }

  /** The machine will forget just what it promises next. */
  private void forgetSoon(Machine machine) {
    Volume copy = backUp(machine);
    unlessOverAfter(
        timeline.anyMagnitude(5_000, 400_000),
        unlessAnyIsLost(
            () -> {
              if (copy != null
                  && mayGoBack(machine)
                  && requireNonNull(backups.get(machine)).contains(copy)) {
                machine.cutPower();
                goBack(machine, copy);
                site.startLater(machine, timeline.anyMagnitude(100, 5_000));
                if (timeline.chance(0.6)) {
                  turnTables();
                }
              }
            }));
  }

  /** Whoever has the latest term is muted, and those who were muted are heard again. */
  private void turnTables() {
    site.wires.liftFilters();
    site.hostsOf(site.historyOf(0)).stream()
        .filter(Faults::leadsOrStands)
        .max(Comparator.comparingLong(host -> host.replica.status().term()))
        .ifPresent(host -> mute(host.machine));
    if (timeline.chance(0.5)) {
      unlessOverAfter(timeline.anyMagnitude(5_000, 200_000), this::forceElection);
    }
  }

  private void mute(Machine machine) {
    site.wires.filter(machine, Set.copyOf(RAFT_MESSAGES), timeline.chance(0.5), aWhile());
  }

  private static boolean leadsOrStands(Host host) {
    return host.replica.role() == Role.LEADER || host.replica.role() == Role.CANDIDATE;
  }

  private void filter() {
    Set<Class<?>> chosen = new HashSet<>();
    double share = timeline.oneOf(20, 50, 80) / 100.0;
    for (Class<?> kind : RAFT_MESSAGES) {
      if (timeline.chance(share)) {
        chosen.add(kind);
      }
    }
    if (timeline.chance(0.1)) {
      chosen.add(Answer.class);
    }
    site.wires.filter(victim(), chosen, timeline.chance(0.5), aWhile());
  }

  /** As if it had been handed the lead. */
  private void forceElection() {
    Machine machine = timeline.pick(site.machines);
    machine.later(
        1,
        () ->
            machine.forEachHost(
                host -> {
                  site.machines.forEach(peer -> host.replica.peerLeads(peer.id, Lead.NONE));
                  host.replica.stand();
                }));
  }

  /** A leader or candidate hears nothing of the election that follows, but answers the guard. */
  private void depose() {
    mute(victim());
    forceElection();
    if (timeline.chance(0.5)) {
      forgetSoon(timeline.pick(placement.inService()));
    }
    unlessOverAfter(aWhile() / 2, this::filter);
  }

  /** Promises trickle in so slowly that the first to give one has restarted before the last. */
  private void outrunPromises() {
    for (Machine machine : placement.inService()) {
      if (timeline.chance(0.6)) {
        site.wires.filter(
            machine,
            Set.of(Voted.class, Accepted.class, Checked.class),
            true,
            timeline.between(50_000, 300_000));
      }
    }
    if (timeline.chance(0.6)) {
      forceElection();
    }
    Machine machine = timeline.pick(placement.inService());
    unlessOverAfter(
        timeline.between(5_000, 40_000),
        () -> {
          machine.cutPower();
          site.startLater(machine, 100);
          site.wires.filter(machine, Set.of(Append.class), false, aWhile());
        });
  }

  private void cutOff() {
    List<Machine> some = new ArrayList<>(List.of(victim()));
    site.machines.stream()
        .filter(machine -> !some.contains(machine) && timeline.chance(0.2))
        .toList()
        .forEach(some::add);
    List<Machine> others =
        site.machines.stream().filter(machine -> !some.contains(machine)).toList();
    site.wires.cut(some, others, timeline.chance(0.15), aWhile());
  }

  private void cutWire() {
    site.wires.cut(
        List.of(victim()), List.of(timeline.pick(site.machines)), timeline.chance(0.5), aWhile());
  }

  private void pause() {
    victim().pause(aWhile());
  }

  private void stallDisk() {
    victim().stallDisk(aWhile());
  }

  private void standAside() {
    boolean aside = timeline.chance(0.5);
    Machine machine = victim();
    machine.later(1, () -> machine.forEachHost(host -> host.replica.standAside(aside)));
  }

  private void prepareToStop() {
    Machine machine = victim();
    machine.later(1, () -> machine.forEachHost(host -> host.replica.prepareToStop()));
  }

  private void takeSnapshot() {
    Machine machine = victim();
    machine.later(1, () -> machine.forEachHost(Host::takeSnapshot));
  }

  private void restart() {
    restart(victim(), () -> {});
  }

  private void restartAll() {
    placement.inService().forEach(machine -> restart(machine, () -> {}));
  }

  private void failDisk() {
    victim().failDiskSoon(timeline.chance(0.6));
  }

  private void wipe() {
    Machine machine = victim();
    restart(machine, machine::wipe);
  }

  private void rot() {
    Machine machine = victim();
    List<Volume.Name> snapshots = List.copyOf(machine.volume.snapshots().keySet());
    timeline.tell(() -> machine + "'s disk rots");
    if (timeline.chance(0.2) && !snapshots.isEmpty()) {
      machine.volume.snapshots().remove(timeline.pick(snapshots));
    } else {
      machine.volume.disk().rot();
    }
    if (timeline.chance(0.5)) {
      restart(machine, () -> {});
    }
  }

  private void putBackOldDisk() {
    Machine machine = victim();
    if (mayGoBack(machine)) {
      restart(machine, () -> goBack(machine, anyBackupOf(machine)));
    }
  }

  /** Its memory goes back too, so it trusts its disk until a peer proves otherwise. */
  private void revert() {
    Machine machine = victim();
    if (mayGoBack(machine)) {
      machine.cutPower();
      goBack(machine, anyBackupOf(machine));
      machine.reverted = true;
      site.startLater(machine, 1);
    }
  }

  private boolean mayGoBack(Machine machine) {
    return backups.containsKey(machine)
        && site.shards.stream()
            .allMatch(
                history ->
                    Sets.difference(history.stale, Set.of(machine.id)).size() < mostOldDisks);
  }

  private Volume anyBackupOf(Machine machine) {
    return timeline.pick(requireNonNull(backups.get(machine)));
  }

  private void goBack(Machine machine, Volume backup) {
    timeline.tell(() -> machine + " gets an old disk");
    machine.volume = backup.copy();
    for (History history : site.shards) {
      history.stale.add(machine.id);
      timeline.saw(history.stale.size() > 1 ? RaftSighting.TWO_OLD_DISKS : RaftSighting.OLD_DISK);
    }
  }

  private void restart(Machine machine, Runnable meanwhile) {
    if (timeline.chance(0.5)) {
      machine.cutPower();
    } else {
      machine.kill();
    }
    meanwhile.run();
    site.startLater(machine, timeline.chance(0.5) ? timeline.anyMagnitude(100, 20_000) : aWhile());
  }

  /** Often a leader, or one that stands. */
  private Machine victim() {
    List<Host> leading =
        site.hostsOf(timeline.pick(site.shards)).stream().filter(Faults::leadsOrStands).toList();
    return !leading.isEmpty() && timeline.chance(0.4)
        ? timeline.pick(leading).machine
        : timeline.pick(placement.inService());
  }

  private long aWhile() {
    return timeline.anyMagnitude(timeline.oneOf(5, 200) * Timeline.MILLISECOND, LONGEST_MICROS);
  }
}
