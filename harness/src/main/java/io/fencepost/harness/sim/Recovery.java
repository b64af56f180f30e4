package io.fencepost.harness.sim;

import io.fencepost.core.port.Storage;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueReport;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** After the storm: mends one thing at a time, and requires all that can then finish to finish. */
final class Recovery {
  private static final long LOOK_EVERY_MICROS = 100 * World.MILLISECOND;
  private static final long PATIENCE_MICROS = 120 * World.SECOND;

  /** How many parked chains a report lists. */
  private static final int PARKED_LISTED = 20;

  private final Cluster cluster;
  private final World world;

  Recovery(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
  }

  void run(List<Client> clients) {
    cluster.databases.forEach(database -> database.become(DatabaseModel.Health.UP));
    DatabaseModel last = world.pick(cluster.databases);
    last.become(world.pick(List.of(DatabaseModel.Health.DOWN, DatabaseModel.Health.HANGING)));
    await(Rule.PROGRESS, "clients to finish", report -> clients.stream().noneMatch(Client::isBusy));
    await(
        Rule.ISOLATION,
        "the others to drain while " + last.name() + " is down",
        everyQueue(queue -> queue.getDatabase().equals(last.name()) || isDrainedOrParked(queue)));
    if (world.chance(0.2)) {
      await(Rule.BOUNDS, "all that waits to leave memory for the disk", report -> linesAreEmpty());
    }
    last.become(DatabaseModel.Health.UP);
    await(Rule.ISOLATION, "all but parked chains to drain", everyQueue(this::isDrainedOrParked));
    cluster.databases.forEach(DatabaseModel::repair);
    await(Rule.PROGRESS, "every queue to drain", everyQueue(this::isEmptyAfterRetries));
    await(Rule.ONE_ANSWER, "every answer", report -> cluster.answers.anyUnanswered().isEmpty());
    await(
        Rule.LOCKS,
        "the lock table to empty",
        report -> report.getLockedEntities() == 0 && report.getWaiters() == 0);
    await(Rule.PROGRESS, "replicas to catch up and trim their queues", report -> isAtRest());
    cluster.nodes.forEach(cluster.replicas::checkImage);
  }

  private void await(Rule rule, String what, Predicate<LeaderReport> reached) {
    world.tell(() -> "waiting for " + what);
    long deadlineMicros = world.nowMicros() + PATIENCE_MICROS;
    while (cluster.report().filter(reached).isEmpty()) {
      if (world.nowMicros() > deadlineMicros) {
        String report = cluster.report().map(Values::describe).orElse("there is no leader");
        throw rule.broken("waited in vain for %s; %s", what, report);
      }
      world.runFor(LOOK_EVERY_MICROS);
    }
  }

  private static Predicate<LeaderReport> everyQueue(Predicate<QueueReport> reached) {
    return report -> report.getQueuesList().stream().allMatch(reached);
  }

  private boolean isDrainedOrParked(QueueReport queue) {
    resume(queue);
    List<String> lagging = cluster.database(queue.getDatabase()).expected.laggingEntities();
    if (queue.getParked() > PARKED_LISTED) {
      return lagging.size() <= queue.getParked();
    }
    return queue.getParkedChainsList().stream()
        .map(ParkedChain::getEntity)
        .toList()
        .containsAll(lagging);
  }

  private boolean isEmptyAfterRetries(QueueReport queue) {
    resume(queue);
    if (queue.getParked() > 0) {
      control(queue, QueueControl.newBuilder().setRetryParked(true));
    }
    return queue.getParked() == 0
        && queue.getPending() == 0
        && queue.getPendingBytes() == 0
        && queue.getOldestMs() == 0
        && cluster.database(queue.getDatabase()).expected.laggingEntities().isEmpty();
  }

  private void resume(QueueReport queue) {
    if (queue.getState() == QueueReport.State.PAUSED || queue.getCatchUpCap() > 0) {
      control(queue, QueueControl.newBuilder().setPaused(false).setCatchUpCap(0));
    }
  }

  private void control(QueueReport queue, QueueControl.Builder control) {
    cluster.control(leader(), control.setDatabase(queue.getDatabase()));
  }

  private boolean linesAreEmpty() {
    return leader().shard().image().get().getQueuesList().stream()
        .allMatch(queue -> queue.getLineCount() == 0);
  }

  /** A write may have strayed in meanwhile, so the operator stays at hand. */
  private boolean isAtRest() {
    return cluster.report().filter(everyQueue(this::isEmptyAfterRetries)).isPresent()
        && cluster.nodes.stream().allMatch(n -> n.isUp() && n.replayed() == cluster.log.size())
        && linesAreEmpty()
        && leader().storage().rows(Storage.Table.BACKLOG).isEmpty();
  }

  private Node leader() {
    return Objects.requireNonNull(cluster.log.leader());
  }
}
