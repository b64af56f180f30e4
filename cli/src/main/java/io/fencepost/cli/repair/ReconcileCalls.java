package io.fencepost.cli.repair;

import com.google.common.collect.Lists;
import io.fencepost.node.compare.Comparer;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.Decision;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.ParkedChain.Reason;
import io.fencepost.protocol.ReconcileRequest;
import io.fencepost.protocol.ReconcileRequest.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Has the shards' leaders take a step for any number of named entities of one database. */
record ReconcileCalls(ComparisonCalls calls, String database) {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final long PAUSE_MILLIS = 100;
  private static final Set<Standing> UNDER_WAY = Set.of(Standing.RESTORED, Standing.LAGGING);

  static List<Decision> named(List<String> entities) {
    return entities.stream().map(it -> Decision.newBuilder().setEntity(it).build()).toList();
  }

  /** Both sides of each, in any order. It changes nothing. */
  List<ComparedEntity> look(List<String> entities) throws InterruptedException {
    return ask(Step.LOOK, named(entities), Set.of());
  }

  /** Whether a repair has left its row to a queued update, and that is on its way. */
  static boolean awaitsCourier(ComparedEntity found) {
    return found.getResuming() && UNDER_WAY.contains(found.getStanding());
  }

  /**
   * Waits for those that await their courier, for as long as any gets further, and not in a pause.
   *
   * @param refusals an entity counts as rejected if its update is parked for one of these
   * @return each as it stands then. Those that were waited for come without their values
   */
  List<ComparedEntity> onceDelivered(List<ComparedEntity> repaired, Set<Reason> refusals)
      throws InterruptedException {
    Map<String, ComparedEntity> latest = new LinkedHashMap<>();
    repaired.forEach(it -> latest.put(it.getEntity(), it));
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      List<String> awaited =
          latest.values().stream()
              .filter(ReconcileCalls::awaitsCourier)
              .map(ComparedEntity::getEntity)
              .toList();
      if (awaited.isEmpty() || System.nanoTime() - deadlineNanos > 0 || isPaused()) {
        return List.copyOf(latest.values());
      }
      Thread.sleep(PAUSE_MILLIS);
      for (List<String> some : Lists.partition(awaited, Comparer.MAX_RECONCILED)) {
        for (ComparedEntity now : look(some)) {
          ComparedEntity before = latest.put(now.getEntity(), outcomeOf(now, refusals));
          if (before != null && before.getDatabaseToken() != now.getDatabaseToken()) {
            deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
          }
        }
      }
    }
  }

  boolean isPaused() throws InterruptedException {
    return calls.queue(database).state().equals("paused");
  }

  List<ComparedEntity> ask(Step step, List<Decision> entities, Set<Reason> wanted)
      throws InterruptedException {
    ReconcileRequest.Builder request =
        ReconcileRequest.newBuilder().setDatabase(database).setStep(step).addAllReasons(wanted);
    Map<String, Decision> left = new LinkedHashMap<>();
    entities.forEach(it -> left.put(it.getEntity(), it));
    List<ComparedEntity> found = new ArrayList<>();
    PageSize size = new PageSize(Comparer.MAX_RECONCILED);
    while (!left.isEmpty()) {
      List<ComparedEntity> some =
          calls.persist(() -> askOneShard(request, left, size.get()), why -> size.shrink());
      size.grow();
      some.forEach(it -> left.remove(it.getEntity()));
      found.addAll(some);
    }
    return found;
  }

  private List<ComparedEntity> askOneShard(
      ReconcileRequest.Builder request, Map<String, Decision> left, int most) {
    long shard = shardOf(left.keySet().iterator().next());
    request.clearEntities();
    left.values().stream()
        .filter(it -> shardOf(it.getEntity()) == shard)
        .limit(most)
        .forEach(request::addEntities);
    return calls.leaderOf(shard).reconcile(request.build()).getEntitiesList();
  }

  private long shardOf(String entity) {
    return calls.shardOf(KeyHash.of(entity)).range().from();
  }

  private static ComparedEntity outcomeOf(ComparedEntity now, Set<Reason> refusals) {
    ComparedEntity.Builder outcome = now.toBuilder().clearPart().clearRow();
    ParkedChain stop = now.getStoppedBy();
    if (refusals.contains(stop.getReason())) {
      outcome.setStanding(Standing.REJECTED).setMessage(stop.getMessage());
    }
    return outcome.build();
  }
}
