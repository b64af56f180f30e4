package io.fencepost.harness.sim;

import java.util.List;

/** What may happen to the nodes of a {@link LogModel}. */
final class ModelFaults implements LogFaults {
  private final Storm storm;
  private final Group group;
  private final World world;
  private final LogModel log;

  ModelFaults(Storm storm, Group group, LogModel log) {
    this.storm = storm;
    this.group = group;
    this.log = log;
    world = group.world;
  }

  @Override
  public List<Runnable> kinds() {
    return List.of(
        this::cutOffLeader,
        this::elect,
        this::crash,
        this::freeze,
        storm::leapClock,
        this::snapshot,
        log::dropNextProposal,
        () -> log.stallCommits(storm.aWhile()),
        () -> log.interruptLeader(1));
  }

  @Override
  public void begin(double mishaps) {
    log.setRoundMicros(world.oneOf(300, 1_000, 1_000, 10_000));
  }

  private void cutOffLeader() {
    long term = log.term();
    log.cutOffLeader();
    world.after(
        storm.aWhile() / 2,
        () -> {
          if (log.term() == term && log.leader() != null && world.chance(0.3)) {
            log.reconnectLeader();
          } else if (log.term() == term) {
            elect();
          }
        });
  }

  /** The old leader finds out late, and may or may not replay its successor's entries first. */
  private void elect() {
    List<Node> candidates = group.nodes.stream().filter(Node::isUp).toList();
    if (candidates.isEmpty()) {
      world.after(storm.aWhile(), this::elect);
      return;
    }
    Node old = log.leader();
    if (old != null) {
      old.stopHearing();
      old.tellStopped(storm.aWhile());
      world.after(storm.aWhile(), old::hearAgain);
    }
    log.elect(world.pick(candidates));
  }

  private void crash() {
    Node node = storm.anyNode();
    if (!node.isUp()) {
      return;
    }
    if (node == log.leader()) {
      world.after(storm.aWhile() / 4, this::elect);
    }
    node.crash();
    world.after(storm.aWhile(), () -> node.restart(world.chance(0.2)));
  }

  private void freeze() {
    Node node = storm.anyNode();
    node.freeze(storm.aWhile());
    if (node == log.leader() && world.chance(0.5)) {
      cutOffLeader();
    }
  }

  @Override
  public void snapshot() {
    Node source = storm.anyNode();
    if (source.isUp()) {
      Node.Snapshot snapshot = source.takeSnapshot();
      Node other = world.pick(group.nodes);
      other.later(1, () -> other.install(snapshot));
    }
  }
}
