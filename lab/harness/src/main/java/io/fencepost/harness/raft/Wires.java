package io.fencepost.harness.raft;

import io.fencepost.harness.timeline.Timeline;
import io.fencepost.raft.Envelope;
import io.fencepost.raft.Lead;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The network, and the beats by which each node tells which of its peers are alive. */
public final class Wires {
  private static final long BEAT_MICROS = 40 * Timeline.MILLISECOND;
  private static final int BEATS_FOR_A_DIGEST = 10;

  /** From one machine to another. */
  private static final class Wire {
    private int cuts;
    private long heardMicros;
    private int senderLife;
  }

  /** Loses or delays some kinds of messages to and from one machine, but not its beats. */
  private record Filter(Machine machine, Set<Class<?>> kinds, boolean delays, long endMicros) {}

  private final Site site;
  private final Timeline timeline;
  private final Map<Machine, Map<Machine, Wire>> wires = new HashMap<>();
  private final List<Filter> filters = new ArrayList<>();
  private double mishaps;
  private long beats;
  private long sent;

  Wires(Site site) {
    this.site = site;
    timeline = site.timeline;
    timeline.after(1, this::beat);
  }

  /** How often a message is lost, and how often it is repeated. */
  public void setMishaps(double probability) {
    mishaps = probability;
  }

  /** Cuts what those send to the others, and unless {@code oneWay} also what they hear. */
  public void cut(List<Machine> some, List<Machine> others, boolean oneWay, long micros) {
    timeline.tell(
        () ->
            some
                + (oneWay ? " cannot reach " : " are cut from ")
                + others
                + " for "
                + micros / Timeline.MILLISECOND
                + " ms");
    for (Machine one : some) {
      for (Machine other : others) {
        for (Wire wire :
            oneWay ? List.of(wire(one, other)) : List.of(wire(one, other), wire(other, one))) {
          wire.cuts++;
          timeline.after(micros, () -> wire.cuts--);
        }
      }
    }
  }

  void filter(Machine machine, Set<Class<?>> kinds, boolean delays, long micros) {
    timeline.tell(
        () ->
            (delays ? "held up" : "lost")
                + " at "
                + machine
                + " for "
                + micros / Timeline.MILLISECOND
                + " ms: "
                + kinds.stream().map(Class::getSimpleName).sorted().toList());
    Filter filter = new Filter(machine, kinds, delays, timeline.nowMicros() + micros);
    filters.add(filter);
    timeline.after(micros, () -> filters.remove(filter));
  }

  void liftFilters() {
    filters.clear();
  }

  long sent() {
    return sent;
  }

  boolean joins(Machine one, Machine other) {
    return carries(one, other) && carries(other, one);
  }

  /** What meets a cut is lost, or now and then arrives long after, even from a dead process. */
  void send(int shard, Envelope envelope) {
    sent++;
    Machine from = site.machine(envelope.from());
    Machine to = site.machine(envelope.to());
    if (from.reverted || timeline.chance(mishaps)) {
      return;
    }
    for (Filter filter : filters) {
      if ((filter.machine == from || filter.machine == to)
          && filter.kinds.contains(envelope.message().getClass())) {
        if (filter.delays) {
          deliver(
              filter.endMicros - timeline.nowMicros() + timeline.delay(1_000), to, shard, envelope);
        }
        return;
      }
    }
    if (wire(from, to).cuts == 0) {
      deliver(timeline.delay(site.conditions.wireMicros()), to, shard, envelope);
    }
    if (timeline.chance(wire(from, to).cuts == 0 ? mishaps : 2 * mishaps)) {
      // An address may lead to another machine.
      Machine reached = timeline.chance(0.1) ? timeline.pick(site.machines) : to;
      deliver(timeline.anyMagnitude(100, 2 * Timeline.SECOND), reached, shard, envelope);
    }
  }

  private void deliver(long micros, Machine to, int shard, Envelope envelope) {
    timeline.after(
        micros,
        () -> {
          if (to.isUp() && !to.reverted) {
            to.now(
                () -> {
                  timeline.tell(
                      () ->
                          to
                              + "/"
                              + shard
                              + " hears from "
                              + envelope.from()
                              + ": "
                              + envelope.message()
                              + " "
                              + envelope.restarts());
                  to.receive(shard, envelope);
                });
          }
        });
  }

  private void beat() {
    beats++;
    for (Machine to : site.machines) {
      for (Machine from : site.machines) {
        if (from != to && to.isRunning()) {
          listen(from, to);
        }
      }
    }
    timeline.after(BEAT_MICROS, this::beat);
  }

  private void listen(Machine from, Machine to) {
    Wire wire = wire(from, to);
    if (to.reverted && wire.cuts == 0 && from.isRunning()) {
      timeline.tell(() -> from + " proves to " + to + " that it went back");
      timeline.saw(RaftSighting.REVERT_PROVED);
      to.hosts.values().forEach(host -> host.replica.wentBack());
      to.reverted = false;
    }
    if (carries(from, to)) {
      wire.heardMicros = timeline.nowMicros();
      if (!to.hears(from.id) || wire.senderLife != from.life()) {
        wire.senderLife = from.life();
        to.peerChanged(from.id, true);
      }
      if (beats % BEATS_FOR_A_DIGEST == 0) {
        to.forEachHost(host -> host.replica.peerLeads(from.id, leadOf(from, host)));
      }
    } else if (to.hears(from.id)
        && timeline.nowMicros() - wire.heardMicros > site.conditions.silenceMicros()) {
      to.peerChanged(from.id, false);
    }
  }

  private static Lead leadOf(Machine from, Host follower) {
    Host host = from.host(follower.history.shard);
    return host == null || host.history != follower.history
        ? Lead.NONE
        : host.replica.leadOf(follower.machine.id);
  }

  private boolean carries(Machine from, Machine to) {
    return from.isRunning() && !from.reverted && !to.reverted && wire(from, to).cuts == 0;
  }

  private Wire wire(Machine from, Machine to) {
    return wires
        .computeIfAbsent(from, unused -> new HashMap<>())
        .computeIfAbsent(to, unused -> new Wire());
  }
}
