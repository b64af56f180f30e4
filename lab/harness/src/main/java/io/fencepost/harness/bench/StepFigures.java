package io.fencepost.harness.bench;

import io.fencepost.harness.check.Evidence;
import io.fencepost.harness.check.Ledger;
import io.fencepost.harness.crew.Crew;
import io.fencepost.harness.crew.Question;
import io.fencepost.harness.crew.Round;
import io.fencepost.harness.rate.RateTrial;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Judges one step of a rate search as it ends, by the history and by the stores' own times. */
final class StepFigures {
  /** Sums up one share of the entities. */
  record StepQuestion(long zeroMicros, int databases) implements Question<StepAnswer> {
    @Override
    public StepAnswer answer(Evidence evidence) {
      Waits waits = new Waits();
      Long2LongMap acknowledgedMicros = new Long2LongOpenHashMap();
      evidence
          .history()
          .forEach(
              operation -> {
                if (operation.dueMicros() >= zeroMicros
                    && Recording.isLastRun(operation)
                    && !StreamFigures.isCountedApart(operation)) {
                  StreamFigures.addWait(operation, waits);
                }
                // As in the report, a lag counts by when it began.
                if (operation.isSavedWrite() && operation.endedMicros() >= zeroMicros) {
                  acknowledgedMicros.put(
                      name(operation.entity(), operation.token()), operation.endedMicros());
                }
              });
      return new StepAnswer(waits.packed(), lags(evidence, acknowledgedMicros));
    }

    @Override
    public Class<StepAnswer> answerType() {
      return StepAnswer.class;
    }

    private List<Waits.Packed> lags(Evidence evidence, Long2LongMap acknowledgedMicros) {
      List<Waits> lags = Stream.generate(Waits::new).limit(databases).toList();
      evidence
          .stores()
          .forEachApplied(
              write -> {
                long acknowledged = acknowledgedMicros.get(name(write.entity(), write.token()));
                if (acknowledged != 0) {
                  lags.get(write.database()).add(write.appliedMicros() - acknowledged);
                }
              });
      return lags.stream().map(Waits::packed).toList();
    }
  }

  record StepAnswer(Waits.Packed waits, List<Waits.Packed> lagsByDatabase) {}

  private final Crew crew;
  private final List<Crew.Store> stores;
  private final long[] positions;

  /** To be made before the step. */
  StepFigures(Crew crew, List<Crew.Store> stores) {
    this.crew = crew;
    this.stores = stores;
    this.positions = stores.parallelStream().mapToLong(StepFigures::position).toArray();
  }

  /** The queues must have drained. */
  RateTrial.Outcome of(Round round) {
    crew.divideLastRound(round.workload(), stores, positions);
    int databases = round.workload().databases().size();
    Waits waits = new Waits();
    List<Waits> lags = Stream.generate(Waits::new).limit(databases).toList();
    for (StepAnswer share : crew.ask(new StepQuestion(round.zeroMicros(), databases))) {
      waits.add(share.waits());
      for (int i = 0; i < databases; i++) {
        lags.get(i).add(share.lagsByDatabase().get(i));
      }
    }
    double lagMillis = lags.stream().mapToDouble(lag -> millisAt(lag, 99)).max().orElse(0);
    return new RateTrial.Outcome(
        millisAt(waits, 50), millisAt(waits, 99), lagMillis, waits.finite(), waits.infinite());
  }

  /** Tokens are unique only within an entity. */
  private static long name(int entity, long token) {
    return HashCommon.murmurHash3((long) entity) + token;
  }

  private static double millisAt(Waits waits, double percent) {
    return Objects.requireNonNullElse(waits.millisAt(percent), 0.0);
  }

  private static long position(Crew.Store store) {
    try (Ledger ledger = Ledger.at(store.address())) {
      return ledger.position();
    }
  }
}
