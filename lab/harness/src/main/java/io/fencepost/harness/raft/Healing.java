package io.fencepost.harness.raft;

import com.google.protobuf.ByteString;
import io.fencepost.harness.timeline.Timeline;
import io.fencepost.raft.Goal;
import io.fencepost.raft.Members;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaStatus;
import io.fencepost.raft.Role;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** After the faults: requires every shard to serve, to reach its members, and to fall quiet. */
final class Healing {
  private static final long LOOK_EVERY_MICROS = 100 * Timeline.MILLISECOND;
  private static final long PATIENCE_MICROS = 600 * Timeline.SECOND;

  /** How long a shard must say that it waits for lost disks before the operator believes it. */
  private static final long OPERATOR_MICROS = 3 * Timeline.SECOND;

  /** The last late message arrives within this. */
  private static final long LATE_MICROS = 2 * Timeline.SECOND;

  private static final ByteString LAST_WRITE = ByteString.copyFromUtf8("last");

  private final Site site;
  private final Timeline timeline;
  private final Placement placement;
  private final Map<History, Long> stuckSinceMicros = new HashMap<>();

  Healing(Site site, Placement placement) {
    this.site = site;
    this.placement = placement;
    timeline = site.timeline;
  }

  void run() {
    timeline.tell(() -> "the faults end");
    timeline.runFor(Math.max(Faults.LONGEST_MICROS, LATE_MICROS));
    site.shards.forEach(history -> history.goal = Goal.of(history.goal.voters()));
    await("every replica to catch up", this::isAtRest);
    Map<History, Position> before = new HashMap<>();
    site.shards.forEach(history -> before.put(history, history.lastCommitted()));
    Set<History> confirmed = new HashSet<>();
    await(
        "a write and a confirmation",
        history -> {
          boolean written =
              before.getOrDefault(history, Position.NONE).isBehind(history.lastCommitted());
          for (Host host : site.hostsOf(history)) {
            if (!written && host.replica.status().last().equals(history.lastCommitted())) {
              host.now(() -> host.replica.propose(host.ledTerm(), LAST_WRITE));
            }
            if (!confirmed.contains(history)) {
              host.now(() -> host.confirm(host.ledTerm(), () -> confirmed.add(history)));
            }
          }
          return written && confirmed.contains(history);
        });
    await(
        "the timers to stop",
        history -> isAtRest(history) && site.hostsOf(history).stream().noneMatch(Host::hasTimer));
    timeline.runFor(Timeline.SECOND);
    long sent = site.wires.sent();
    timeline.runFor(Timeline.SECOND);
    Promise.QUIET.require(
        site.wires.sent() == sent, "idle shards still send: %s", describe(site.shards));
  }

  private void await(String what, Predicate<History> reached) {
    timeline.tell(() -> "waiting for " + what);
    long deadlineMicros = timeline.nowMicros() + PATIENCE_MICROS;
    while (true) {
      List<History> late = List.copyOf(site.shards).stream().filter(reached.negate()).toList();
      if (late.isEmpty()) {
        return;
      }
      if (timeline.nowMicros() > deadlineMicros) {
        Promise.PROGRESS.require(false, "waited in vain for %s: %s", what, describe(late));
      }
      late.forEach(this::overrideIfStuck);
      timeline.runFor(LOOK_EVERY_MICROS);
    }
  }

  void overrideIfStuck(History history) {
    List<ReplicaStatus> statuses =
        site.hostsOf(history).stream().map(host -> host.replica.status()).toList();
    boolean waits = statuses.stream().anyMatch(status -> !status.lostDisks().isEmpty());
    boolean noCopy =
        statuses.stream().allMatch(status -> status.last().isBehind(history.lastCommitted()));
    if (!waits && !noCopy) {
      stuckSinceMicros.remove(history);
      return;
    }
    timeline.saw(RaftSighting.WAIT_FOR_LOST_DISKS);
    long since = stuckSinceMicros.computeIfAbsent(history, unused -> timeline.nowMicros());
    if (timeline.nowMicros() - since > OPERATOR_MICROS && history.mayNeedOperator) {
      timeline.saw(RaftSighting.OVERRIDE_NEEDED);
      placement.override(history);
    }
  }

  /** Its voters are those of its goal, and have replayed everything. All others are tombstones. */
  private boolean isAtRest(History history) {
    if (!history.configuration().members().equals(Members.of(history.goal.voters()))
        || !site.isWhole(history.shard)) {
      return false;
    }
    for (Machine machine : placement.inService()) {
      Host host = machine.host(history.shard);
      if (host != null && (host.history != history || !isAtRest(host))) {
        return false;
      }
    }
    return site.hostsOf(history).stream().anyMatch(host -> host.ledTerm() > 0);
  }

  private static boolean isAtRest(Host host) {
    ReplicaStatus status = host.replica.status();
    return host.history.goal.voters().contains(host.machine.id)
        ? status.leader() != null && status.replayedIndex() == host.history.lastCommitted().index()
        : status.role() == Role.REMOVED;
  }

  private String describe(List<History> histories) {
    StringBuilder text = new StringBuilder();
    for (History history : histories) {
      text.append(
          "\n%s has committed %s, and should have %s"
              .formatted(history, history.lastCommitted(), history.goal));
      site.hostsOf(history)
          .forEach(
              host -> text.append("\n  ").append(host).append(' ').append(host.replica.status()));
    }
    return text.toString();
  }
}
