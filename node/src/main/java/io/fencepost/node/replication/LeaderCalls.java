package io.fencepost.node.replication;

import com.alipay.sofa.jraft.entity.Task;
import io.fencepost.node.replication.Leadership.Spell;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's proposals and confirmations. One that fails ends the spell, and so the reign. */
final class LeaderCalls {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderCalls.class);
  private static final int CONFIRM_ROUNDS = 3;
  private static final long CONFIRM_PAUSE_MS = 20;

  private final Group group;
  private final GuardedNode node;
  private final Leadership leadership;
  private final Quorums quorums;
  private final ReplicaStorage storage;
  private final ListenerMachine machine;

  LeaderCalls(
      Group group,
      GuardedNode node,
      Leadership leadership,
      Quorums quorums,
      ReplicaStorage storage,
      ListenerMachine machine) {
    this.group = group;
    this.node = node;
    this.leadership = leadership;
    this.quorums = quorums;
    this.storage = storage;
    this.machine = machine;
  }

  void propose(long term, byte[] entry) {
    Spell spell = leadership.spellIn(term);
    if (spell == null) {
      return;
    }
    // JRaft runs the closure only on failure, because ListenerMachine leaves it alone.
    Task task =
        new Task(ByteBuffer.wrap(entry), status -> failed(spell, "A proposal", status.toString()));
    task.setExpectedTerm(term);
    try {
      node.apply(task);
    } catch (IllegalStateException shuttingDown) {
      // The listener then hears that it has stopped.
      LOG.debug("Shard {} is closing", group.shard(), shuttingDown);
    }
  }

  void confirm(long term, Runnable confirmed) {
    Spell spell = leadership.spellIn(term);
    if (spell != null) {
      confirm(spell, term, confirmed, CONFIRM_ROUNDS);
    }
  }

  /** A short pause fails a round, and is no reason to void every grant. */
  private void confirm(Spell spell, long term, Runnable confirmed, int roundsLeft) {
    Confirmation.begin(
        group,
        quorums.sets(),
        node.client(),
        term,
        agreed -> {
          // Terms only rise. It was this before the round, so if it still is, it was all along.
          boolean leads = storage.term() == term && node.isLeader(false);
          if (agreed && leads) {
            machine.runOrFail(confirmed);
          } else if (leads && roundsLeft > 1) {
            Runnable again = () -> confirm(spell, term, confirmed, roundsLeft - 1);
            node.getTimerManager().schedule(again, CONFIRM_PAUSE_MS, TimeUnit.MILLISECONDS);
          } else {
            failed(spell, "A confirmation", leads ? "no majority answered" : "another may lead");
          }
        });
  }

  private void failed(Spell spell, String what, String why) {
    if (leadership.isCurrent(spell)) {
      LOG.info("Shard {}: {} failed, so the reign ends: {}", group.shard(), what, why);
      machine.runOrFail(() -> leadership.callFailed(spell));
    }
  }
}
