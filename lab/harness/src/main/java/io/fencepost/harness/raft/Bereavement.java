package io.fencepost.harness.raft;

import com.google.protobuf.ByteString;
import io.fencepost.harness.timeline.Timeline;
import io.fencepost.raft.Members;
import io.fencepost.raft.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Takes a minority of a healed shard's voters away, and requires the rest to outlast reboots with
 * no operator. The dead return only at the end.
 */
final class Bereavement {
  private static final long LOOK_EVERY_MICROS = 100 * Timeline.MILLISECOND;
  private static final long PATIENCE_MICROS = 600 * Timeline.SECOND;
  private static final ByteString WRITE = ByteString.copyFromUtf8("bereaved");

  private final Site site;
  private final Timeline timeline;
  private final History history;
  private final List<Machine> survivors = new ArrayList<>();
  private final List<Machine> dead = new ArrayList<>();

  Bereavement(Site site) {
    this.site = site;
    timeline = site.timeline;
    history = timeline.pick(site.shards);
    history.goal.voters().forEach(voter -> survivors.add(site.machine(voter)));
  }

  void run() {
    boolean five = survivors.size() == 5;
    if (!five && survivors.size() != 3) {
      return;
    }
    loseOne();
    if (five && site.conditions.sparesLastAnswer()) {
      reboot(survivors);
      timeline.saw(RaftSighting.POWER_CUT_BESIDE_A_DEAD_VOTER);
    }
    if (five) {
      loseOne();
    }
    await("a suspension", this::hasSuspended);
    for (Machine survivor : survivors) {
      reboot(List.of(survivor));
    }
    timeline.saw(RaftSighting.REBOOT_BESIDE_A_DEAD_VOTER);
    dead.forEach(machine -> site.startLater(machine, 1));
  }

  private void loseOne() {
    Machine machine = timeline.pick(survivors);
    write();
    machine.cutPower();
    survivors.remove(machine);
    dead.add(machine);
  }

  private void reboot(List<Machine> machines) {
    write();
    for (Machine machine : machines) {
      machine.cutPower();
      site.startLater(machine, timeline.anyMagnitude(100, Timeline.SECOND));
    }
    await("the survivors to catch up", () -> survivors.stream().allMatch(this::isSound));
    Position before = history.lastCommitted();
    await(
        "a write",
        () -> {
          write();
          return before.isBehind(history.lastCommitted());
        });
  }

  /** It may still be on its way when this returns. */
  private void write() {
    for (Host host : site.hostsOf(history)) {
      host.now(() -> host.replica.propose(host.ledTerm(), WRITE));
    }
    timeline.runFor(timeline.anyMagnitude(1, 20_000));
  }

  private boolean isSound(Machine machine) {
    Host host = machine.host(history.shard);
    return host != null && host.isSound();
  }

  private boolean hasSuspended() {
    return site.hostsOf(history).stream()
        .filter(host -> survivors.contains(host.machine))
        .allMatch(
            host -> {
              Members members = host.replica.status().settled().members();
              return members.isCalm()
                  && dead.stream().anyMatch(it -> members.suspended().contains(it.id));
            });
  }

  private void await(String what, BooleanSupplier reached) {
    timeline.tell(() -> "without " + dead + ", waiting for " + what);
    long deadlineMicros = timeline.nowMicros() + PATIENCE_MICROS;
    while (!reached.getAsBoolean()) {
      if (timeline.nowMicros() > deadlineMicros) {
        Promise.PROGRESS.require(
            false,
            "without %s, waited in vain for %s: %s",
            dead,
            what,
            site.hostsOf(history).stream()
                .map(host -> "\n  " + host + " " + host.replica.status())
                .toList());
      }
      timeline.runFor(LOOK_EVERY_MICROS);
    }
  }
}
