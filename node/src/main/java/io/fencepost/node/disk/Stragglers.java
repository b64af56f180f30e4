package io.fencepost.node.disk;

import io.fencepost.raft.log.DamagedLogException;
import io.fencepost.raft.log.SegmentedLog;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;

/**
 * Carries forward the entries of groups that are asked for a snapshot in vain, as one without a
 * leader is. They would otherwise keep every later file of the log. The upkeep's thread owns it.
 */
final class Stragglers {
  /** Two seconds. A snapshot is cheaper, since it voids the entries for good. */
  private static final int ROUNDS_OF_PATIENCE = 8;

  /** Small enough that the batch which takes it along still needs only one sync. */
  private static final int STEP_BYTES = 512 << 10;

  private static final int MOST_STEPS_A_ROUND = 64;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final SegmentedLog log;
  private final Runnable wakeWriter;
  private final BiConsumer<Integer, DamagedLogException> damaged;
  private final Map<Integer, Integer> roundsByGroup = new HashMap<>();

  Stragglers(
      SegmentedLog log, Runnable wakeWriter, BiConsumer<Integer, DamagedLogException> damaged) {
    this.log = log;
    this.wakeWriter = wakeWriter;
    this.damaged = damaged;
  }

  /**
   * @param holding the groups that keep the log above its budget in this round
   */
  void review(Set<Integer> holding) throws IOException {
    roundsByGroup.keySet().retainAll(holding);
    for (int group : holding) {
      // A log that is mostly needed would only be written round and round.
      if (roundsByGroup.merge(group, 1, Integer::sum) > ROUNDS_OF_PATIENCE
          && 2 * log.entryBytes() <= log.bytes()) {
        carry(group);
      }
    }
  }

  private void carry(int group) throws IOException {
    try {
      for (int step = 0; step < MOST_STEPS_A_ROUND && log.carryForward(group, STEP_BYTES); step++) {
        wakeWriter.run();
        LockSupport.parkNanos(PAUSE_NANOS);
      }
    } catch (DamagedLogException damage) {
      damaged.accept(group, damage);
    }
  }
}
