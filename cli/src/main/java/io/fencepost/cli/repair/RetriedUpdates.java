package io.fencepost.cli.repair;

import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.ParkedChain.Reason;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The updates that a database had refused, and that a resync offers again. Until the database has
 * answered, one that it will refuse again looks as if it lagged. One that merely lags is no fault.
 */
final class RetriedUpdates {
  private static final Set<Reason> REFUSALS =
      Set.of(
          Reason.REJECTED, Reason.FAILING, Reason.CONFLICT, Reason.ROW_CHANGED, Reason.UNDECIDED);

  /** For so long it looks whether what is queued behind them is refused too. */
  private static final Duration WATCH = Duration.ofSeconds(10);

  /** For the next of them to arrive, while the database takes updates. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final Duration PAUSE = Duration.ofMillis(100);

  /** What it needs of the cluster and the clock. */
  interface Observer {
    ClusterStatus.Database queue() throws InterruptedException;

    List<ComparedEntity> look(List<String> entities) throws InterruptedException;

    default long nowMillis() {
      return System.nanoTime() / 1_000_000;
    }

    default void pause(Duration time) throws InterruptedException {
      Thread.sleep(time.toMillis());
    }
  }

  private final Map<String, Long> tokens = new HashMap<>();

  /** It counts only if the database has refused it. */
  void add(ParkedChain chain) {
    if (REFUSALS.contains(chain.getReason())) {
      tokens.merge(chain.getEntity(), chain.getToken(), Math::max);
    }
  }

  /** Waits until they have, or one is refused again, or they get no further. */
  boolean haveArrived(Observer cluster) throws InterruptedException {
    if (tokens.isEmpty()) {
      return true;
    }
    long startMillis = cluster.nowMillis();
    long lastArrivalMillis = startMillis;
    while (true) {
      long waitedMillis = cluster.nowMillis() - startMillis;
      ClusterStatus.Database queue = cluster.queue();
      if (queue.pending() == 0 || queue.oldestMs() < waitedMillis) {
        return true;
      } else if (hasRefused(queue)) {
        return false;
      } else if (waitedMillis > WATCH.toMillis()) {
        if (strikeArrived(cluster)) {
          lastArrivalMillis = cluster.nowMillis();
        }
        if (tokens.isEmpty()
            || queue.state().equals("paused")
            || !queue.holdingUpdates().isEmpty()
            || cluster.nowMillis() - lastArrivalMillis > PATIENCE.toMillis()) {
          return tokens.isEmpty();
        }
      }
      cluster.pause(PAUSE);
    }
  }

  private boolean strikeArrived(Observer cluster) throws InterruptedException {
    int before = tokens.size();
    for (ComparedEntity found : cluster.look(List.copyOf(tokens.keySet()))) {
      tokens.computeIfPresent(
          found.getEntity(), (entity, token) -> found.getDatabaseToken() >= token ? null : token);
    }
    return tokens.size() < before;
  }

  private static boolean hasRefused(ClusterStatus.Database queue) {
    return queue.parkedChains().stream()
        .anyMatch(chain -> REFUSALS.stream().anyMatch(it -> it.name().equals(chain.reason())));
  }
}
