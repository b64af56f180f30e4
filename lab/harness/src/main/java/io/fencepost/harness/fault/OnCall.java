package io.fencepost.harness.fault;

import com.google.common.collect.Sets;
import io.fencepost.harness.cluster.Operator;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The operator whom a shard waits for when a disk is lost while another node has restarted. It acts
 * only on a replica that gives that reason, so any other wait still spoils the run.
 */
public final class OnCall implements AutoCloseable {
  private static final double POLL_SECONDS = 1;

  private final Timeline timeline = new Timeline(System.nanoTime());

  /**
   * @param beforeOverride is told whose disks the replicas wait for
   * @param onFailure is told why an override has failed
   */
  public OnCall(
      Operator operator, Consumer<Set<String>> beforeOverride, Consumer<String> onFailure) {
    timeline.run("on-call", () -> watch(operator, beforeOverride, onFailure));
  }

  /**
   * For a run whose faults can keep every database from getting marks. In any other, a reboot must
   * need nobody.
   */
  public OnCall alsoConfirmingDisks(Operator operator, Consumer<String> onConfirmed) {
    timeline.run(
        "on-call-disks",
        () -> {
          while (timeline.pass(POLL_SECONDS)) {
            operator.confirmUnmarkedDisks().forEach(onConfirmed);
          }
          return null;
        });
    return this;
  }

  private Set<String> watch(
      Operator operator, Consumer<Set<String>> beforeOverride, Consumer<String> onFailure)
      throws InterruptedException {
    Set<String> before = Set.of();
    boolean hasOverridden = false;
    while (timeline.pass(POLL_SECONDS)) {
      Set<String> now = operator.disksLostBesideARestart();
      // A wait may end by itself, with answers that were already on their way.
      if (!Sets.intersection(before, now).isEmpty()) {
        beforeOverride.accept(now);
        operator.overrideGivingUpNobody().ifPresent(onFailure);
        hasOverridden = true;
      } else if (hasOverridden && operator.seesASealedReplica()) {
        operator.overrideGivingUpNobody().ifPresent(onFailure);
      }
      before = now;
    }
    return before;
  }

  @Override
  public void close() {
    timeline.finish();
  }
}
