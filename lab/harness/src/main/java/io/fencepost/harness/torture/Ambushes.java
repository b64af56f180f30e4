package io.fencepost.harness.torture;

import io.fencepost.harness.check.AuditTable;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.harness.fault.Undo;
import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The faults that strike a database while a {@link Trap} holds a delivery. Other faults can stop
 * all deliveries for the rest of a short run. So if no trap has caught one, those faults are struck
 * again once the others are over.
 */
final class Ambushes {
  private static final String BAIT = AuditTable.NOT_OF_WORKLOAD + "bait/";
  private static final String CAUGHT = " is in mid-transaction";

  interface Blow {
    Undo strike() throws IOException;
  }

  private record Miss(Step step, Blow blow) {}

  private final LocalCluster cluster;
  private final Findings findings;
  private final Queue<Miss> misses = new ConcurrentLinkedQueue<>();
  private volatile boolean hasCaught;

  Ambushes(LocalCluster cluster, Findings findings) {
    this.cluster = cluster;
    this.findings = findings;
  }

  /** It strikes on time, with or without a delivery. */
  Undo strike(Step step, Blow blow) throws IOException {
    try (Trap trap = trapFor(step)) {
      if (trap.set() && trap.awaitDelivery()) {
        hasCaught = true;
        findings.note(step.victim() + CAUGHT);
      } else {
        misses.add(new Miss(step, blow));
        findings.note(step.victim() + " has no delivery to catch");
      }
      return blow.strike();
    }
  }

  /** To be called when every other fault is undone. */
  void repeatIfAllMissed() throws IOException {
    if (hasCaught) {
      return;
    }
    for (Miss miss : misses) {
      findings.note("again: " + miss.step);
      Undo undo = strikeWithBait(miss.step, miss.blow);
      Polling.sleep(Duration.ofMillis((long) (miss.step.forSeconds() * 1_000)));
      undo.run();
    }
  }

  /** The traffic has ended, so it makes an update of its own. */
  private Undo strikeWithBait(Step step, Blow blow) throws IOException {
    String database = step.victim();
    String entity = BAIT + Long.toHexString(step.seed());
    Duration limit = Trial.RECOVERY_LIMIT;
    try (Trap trap = trapFor(step)) {
      if (Polling.until(limit, trap::set)
          && Polling.until(
              limit, () -> StuckUpdates.trySave(cluster, entity, database, "1").isPresent())
          && Polling.until(limit, trap::awaitDelivery)) {
        findings.note(database + CAUGHT);
        return blow.strike();
      }
    }
    findings.violation("stuck: no delivery came to %s, with no fault left".formatted(database));
    return Undo.NOTHING;
  }

  private Trap trapFor(Step step) {
    return new Trap(cluster.addressOf(step.victim()));
  }
}
