package io.fencepost.harness.sim;

import io.fencepost.core.port.Storage;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueReport;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;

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
    await(
        Rule.PROGRESS,
        "clients to finish",
        (group, report) -> clients.stream().noneMatch(Client::isBusy));
    await(
        Rule.ISOLATION,
        "the others to drain while " + last.name() + " is down",
        everyQueue(
            (group, queue) ->
                queue.getDatabase().equals(last.name()) || isDrainedOrParked(group, queue)));
    if (world.chance(0.2)) {
      await(
          Rule.BOUNDS,
          "all that waits to leave memory for the disk",
          (group, report) -> linesAreEmpty(group));
    }
    last.become(DatabaseModel.Health.UP);
    await(Rule.ISOLATION, "all but parked chains to drain", everyQueue(this::isDrainedOrParked));
    if (cluster.databases.stream().filter(it -> it.lockedRows.freeAll()).count() > 0) {
      await(
          Rule.PROGRESS,
          "rows that were locked to go on with no operator",
          everyQueue((group, queue) -> isDrainedOrParked(group, queue) && !anyFails(queue)));
    }
    cluster.databases.forEach(DatabaseModel::repair);
    await(Rule.PROGRESS, "every queue to drain", everyQueue(this::isEmptyAfterRetries));
    await(
        Rule.ONE_ANSWER,
        "every answer",
        (group, report) -> group.answers.anyUnanswered().isEmpty());
    await(
        Rule.LOCKS,
        "the lock table to empty",
        (group, report) -> report.getLockedEntities() == 0 && report.getWaiters() == 0);
    await(Rule.PROGRESS, "replicas to catch up and trim their queues", this::isAtRest);
    cluster.groups.forEach(group -> group.nodes.forEach(group.replicas::checkImage));
  }

  /** Until all shards have reached it at once. */
  private void await(Rule rule, String what, BiPredicate<Group, LeaderReport> reached) {
    world.tell(() -> "waiting for " + what);
    long deadlineMicros = world.nowMicros() + PATIENCE_MICROS;
    for (List<Group> late = late(reached); !late.isEmpty(); late = late(reached)) {
      if (world.nowMicros() > deadlineMicros) {
        String report = late.get(0).report().map(Values::describe).orElse("there is no leader");
        throw rule.broken("waited in vain for %s; %s", what, report);
      }
      world.runFor(LOOK_EVERY_MICROS);
    }
  }

  private List<Group> late(BiPredicate<Group, LeaderReport> reached) {
    return cluster.groups.stream()
        .filter(group -> group.report().filter(report -> reached.test(group, report)).isEmpty())
        .toList();
  }

  private static BiPredicate<Group, LeaderReport> everyQueue(
      BiPredicate<Group, QueueReport> reached) {
    return (group, report) ->
        report.getQueuesList().stream().allMatch(queue -> reached.test(group, queue));
  }

  private static List<String> laggingEntities(Group group, QueueReport queue) {
    return group.database(queue.getDatabase()).expected.laggingEntities().stream()
        .filter(group::owns)
        .toList();
  }

  private boolean isDrainedOrParked(Group group, QueueReport queue) {
    resume(group, queue);
    List<String> lagging = laggingEntities(group, queue);
    if (queue.getParked() > PARKED_LISTED) {
      return lagging.size() <= queue.getParked();
    }
    return queue.getParkedChainsList().stream()
        .map(ParkedChain::getEntity)
        .toList()
        .containsAll(lagging);
  }

  private static boolean anyFails(QueueReport queue) {
    return queue.getParkedChainsList().stream()
        .anyMatch(chain -> chain.getReason() == ParkedChain.Reason.FAILING);
  }

  private boolean isEmptyAfterRetries(Group group, QueueReport queue) {
    resume(group, queue);
    if (queue.getParked() > 0) {
      control(group, queue, QueueControl.newBuilder().setRetryParked(true));
    }
    return queue.getParked() == 0
        && queue.getPending() == 0
        && queue.getPendingBytes() == 0
        && queue.getOldestMs() == 0
        && laggingEntities(group, queue).isEmpty();
  }

  private void resume(Group group, QueueReport queue) {
    if (queue.getState() == QueueReport.State.PAUSED || queue.getCatchUpCap() > 0) {
      control(group, queue, QueueControl.newBuilder().setPaused(false).setCatchUpCap(0));
    }
  }

  private void control(Group group, QueueReport queue, QueueControl.Builder control) {
    group.control(leader(group), control.setDatabase(queue.getDatabase()));
  }

  private boolean linesAreEmpty(Group group) {
    return leader(group).shard().image().get().getQueuesList().stream()
        .allMatch(queue -> queue.getLineCount() == 0);
  }

  /** A write may have strayed in meanwhile, so the operator stays at hand. */
  private boolean isAtRest(Group group, LeaderReport report) {
    return everyQueue(this::isEmptyAfterRetries).test(group, report)
        && group.nodes.stream().allMatch(n -> n.isUp() && n.replayed() == group.log.size())
        && linesAreEmpty(group)
        && leader(group).storage().rows(Storage.Table.BACKLOG).isEmpty();
  }

  private Node leader(Group group) {
    return Objects.requireNonNull(group.log.leader());
  }
}
