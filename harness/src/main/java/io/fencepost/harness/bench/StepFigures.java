package io.fencepost.harness.bench;

import io.fencepost.harness.check.History;
import io.fencepost.harness.crew.Crew;
import io.fencepost.harness.crew.Round;
import io.fencepost.harness.rate.RateTrial;
import io.fencepost.harness.workload.Draws;
import io.fencepost.targets.store.StoreClient;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** Judges each step of a rate search as it ends, by the history and by the stores' own times. */
final class StepFigures {
  private final List<Crew.Store> stores;

  /** For each store, how much of its history earlier steps have read. */
  private final long[] readWrites;

  StepFigures(List<Crew.Store> stores) {
    this.stores = stores;
    this.readWrites = stores.stream().mapToLong(StepFigures::applied).toArray();
  }

  /** The queues must have drained. */
  RateTrial.Outcome of(Round round, History history) {
    Waits waits = new Waits();
    Long2LongMap acknowledgedMicros = new Long2LongOpenHashMap();
    history.forEach(
        operation -> {
          if (operation.dueMicros() >= round.zeroMicros()
              && Recording.isLastRun(operation)
              && !StreamFigures.isCountedApart(operation)) {
            StreamFigures.addWait(operation, waits);
            if (operation.isSavedWrite()) {
              acknowledgedMicros.put(
                  name(operation.entity(), operation.token()), operation.endedMicros());
            }
          }
        });
    Draws draws = new Draws(round.workload());
    double lagMillis =
        IntStream.range(0, stores.size())
            .parallel()
            .mapToDouble(store -> millisAt(lags(store, draws, acknowledgedMicros), 99))
            .max()
            .orElse(0);
    return new RateTrial.Outcome(
        millisAt(waits, 50), millisAt(waits, 99), lagMillis, waits.finite(), waits.infinite());
  }

  private Waits lags(int index, Draws draws, Long2LongMap acknowledgedMicros) {
    Waits lags = new Waits();
    LongUnaryOperator toNear = stores.get(index).clock().toNear();
    try (StoreClient store = new StoreClient(stores.get(index).address())) {
      store.history(
          readWrites[index],
          /* withValues= */ false,
          write -> {
            readWrites[index]++;
            long acknowledged =
                acknowledgedMicros.get(name(draws.entityOf(write.getEntity()), write.getToken()));
            if (acknowledged != 0) {
              lags.add(toNear.applyAsLong(write.getAppliedAtMicros()) - acknowledged);
            }
          });
    }
    return lags;
  }

  /** Tokens are unique only within an entity. */
  private static long name(int entity, long token) {
    return HashCommon.murmurHash3((long) entity) + token;
  }

  private static double millisAt(Waits waits, double percent) {
    return Objects.requireNonNullElse(waits.millisAt(percent), 0.0);
  }

  private static long applied(Crew.Store store) {
    try (StoreClient client = new StoreClient(store.address())) {
      return client.stats().getApplied();
    }
  }
}
