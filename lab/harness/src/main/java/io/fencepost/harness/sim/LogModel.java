package io.fencepost.harness.sim;

import io.fencepost.core.port.Log;
import io.fencepost.protocol.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All that a replicated log may do to the core, without the protocol that would bring it about.
 * There is one true leader at a time; others may go on believing that they lead.
 */
final class LogModel implements GroupLog {
  private record Proposal(long serial, LogEntry entry) {}

  private final World world;
  private final Consumer<LogEntry> onPropose;
  private final Consumer<LogEntry> onCommit;
  private final List<LogEntry> committed = new ArrayList<>();
  private final ArrayDeque<Proposal> uncommitted = new ArrayDeque<>();
  private final List<Runnable> stalledRounds = new ArrayList<>();
  private @Nullable Node leader;
  private long term;
  private long proposals;
  private boolean cutOff;
  private boolean dropsNextProposal;
  private long stalledUntilMicros;
  private long roundMicros = World.MILLISECOND;

  LogModel(
      World world,
      List<LogEntry> inherited,
      Consumer<LogEntry> onPropose,
      Consumer<LogEntry> onCommit) {
    this.onPropose = onPropose;
    committed.addAll(inherited);
    this.world = world;
    this.onCommit = onCommit;
  }

  @Override
  public void start(Group group) {
    elect(group.nodes.get(0));
  }

  @Override
  public LogFaults faults(Storm storm, Group group) {
    return new ModelFaults(storm, group, this);
  }

  @Override
  public void grew(List<Node> nodes) {
    nodes.forEach(Node::logGrew);
  }

  @Override
  public List<LogEntry> entries() {
    return committed;
  }

  long term() {
    return term;
  }

  @Override
  public @Nullable Node leader() {
    return leader;
  }

  @Override
  public boolean hasMajority(Node node) {
    return node == leader && !cutOff;
  }

  void setRoundMicros(long micros) {
    roundMicros = micros;
  }

  @Override
  public Log portOf(Node node) {
    return new Log() {
      @Override
      public void propose(long inTerm, LogEntry entry) {
        onPropose.accept(entry);
        if (node == leader && inTerm == term) {
          append(entry);
        }
      }

      @Override
      public void confirm(long inTerm, Runnable confirmed) {
        world.after(world.delay(roundMicros / 2), () -> finishRound(node, inTerm, confirmed));
      }
    };
  }

  /** Some of the last leader's entries had reached the new one, and are committed after all. */
  @Override
  public void elect(Node next) {
    for (long kept = world.between(0, uncommitted.size()); kept > 0; kept--) {
      world.saw(Sighting.ENTRY_COMMITTED_BY_SUCCESSOR);
      commitThrough(uncommitted.element().serial());
    }
    uncommitted.forEach(lost -> world.saw(Sighting.ENTRY_LOST));
    uncommitted.clear();
    stalledRounds.clear();
    if (leader != null && !cutOff) {
      leader.supportedNow();
    }
    leader = next;
    cutOff = false;
    term++;
    world.tell(() -> next + " is elected for term " + term);
    next.tellLeads(term, world.delay(roundMicros));
  }

  /** The leader is not told. Nothing is committed or confirmed until it is back or replaced. */
  @Override
  public void cutOffLeader() {
    if (leader != null && !cutOff) {
      world.tell(() -> leader + " is cut off from the majority");
      leader.supportedNow();
      leader.stopHearing();
      cutOff = true;
    }
  }

  void reconnectLeader() {
    if (leader != null && cutOff) {
      world.tell(() -> leader + " reaches the majority again");
      cutOff = false;
      commitThrough(proposals);
      leader.hearAgain();
      stalledRounds.forEach(round -> world.after(world.delay(roundMicros), round));
      stalledRounds.clear();
    }
  }

  @Override
  public void crashed(Node node) {
    if (node == leader) {
      leader = null;
    }
  }

  /** The engine gave up on something, so the leader stops and begins again in the same term. */
  void interruptLeader(long afterMicros) {
    if (leader != null) {
      leader.tellStopped(afterMicros);
      leader.tellLeads(term, afterMicros + world.delay(roundMicros));
    }
  }

  /** As slow syncs do: proposals wait, while rounds that confirm the leader go on. */
  @Override
  public void stallCommits(long micros) {
    world.tell(() -> "commits stall for " + micros / World.MILLISECOND + " ms");
    stalledUntilMicros = Math.max(stalledUntilMicros, world.nowMicros() + micros);
  }

  /** Later ones are committed all the same. */
  void dropNextProposal() {
    dropsNextProposal = true;
  }

  private void append(LogEntry entry) {
    if (dropsNextProposal) {
      dropsNextProposal = false;
      world.saw(Sighting.PROPOSAL_DROPPED);
      world.tell(() -> "the engine drops a proposal");
      interruptLeader(world.anyMagnitude(100, 200 * World.MILLISECOND));
      return;
    }
    long serial = ++proposals;
    uncommitted.add(new Proposal(serial, entry));
    world.after(
        Math.max(0, stalledUntilMicros - world.nowMicros()) + world.delay(roundMicros),
        () -> {
          if (leader != null && !cutOff) {
            commitThrough(serial);
          }
        });
  }

  private void commitThrough(long serial) {
    while (!uncommitted.isEmpty() && uncommitted.element().serial() <= serial) {
      LogEntry entry = uncommitted.remove().entry();
      committed.add(entry);
      world.tell(() -> "log " + committed.size() + ": " + Values.describe(entry));
      if (leader != null) {
        leader.supportedNow();
      }
      onCommit.accept(entry);
    }
  }

  private void finishRound(Node node, long inTerm, Runnable confirmed) {
    if (node != leader || inTerm != term) {
      return;
    }
    if (cutOff) {
      stalledRounds.add(() -> finishRound(node, inTerm, confirmed));
    } else {
      node.later(world.delay(roundMicros / 2), confirmed);
    }
  }
}
