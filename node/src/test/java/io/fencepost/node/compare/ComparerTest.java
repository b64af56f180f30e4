package io.fencepost.node.compare;

import static io.fencepost.node.compare.Run.ENTITIES;
import static io.fencepost.node.compare.Run.json;
import static io.fencepost.node.compare.Run.request;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Lock;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sweeps under updates, deletions, backlogs, splits and deposed leaders, each run from a seed. */
class ComparerTest {
  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("fencepost.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aHealthyDatabaseRaisesNoAlarmAndIsNeverRestoredHoweverItLags(int seed) {
    Run run = new Run(seed);
    for (int round = 0; round < 6; round++) {
      run.shards.database.refusesUpdates = round == 1 || round == 2;
      Multiset<Standing> found = run.sweep(/* restore= */ true);

      assertThat(found.elementSet()).isSubsetOf(Standing.IN_STEP, Standing.LAGGING);
      assertThat(found).hasSize(ENTITIES.size());
      run.pass(1_000);
    }
    assertThat(run.shards.database.restores).isZero();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void twoResyncsAtOnceBringARestoredDatabaseToTheCurrentState(int seed) {
    Run run = new Run(seed);
    var backup = seed % 2 == 0 ? Map.copyOf(run.shards.database.rows) : Map.<String, HeldRow>of();
    run.pass(1_000);
    run.shards.database.rows.clear();
    run.shards.database.rows.putAll(backup);
    run.pass(2_000);
    assertThat(run.sweep(/* restore= */ false)).contains(Standing.BEHIND);
    assertThat(run.shards.database.restores).isZero();

    Sweep other = new Sweep(run, /* restore= */ true);
    run.sweep(/* restore= */ true);
    run.until(other::isDone);

    run.drain();
    assertThat(run.sweep(/* restore= */ false).elementSet()).containsOnly(Standing.IN_STEP);
    for (String entity : ENTITIES) {
      assertThat(run.shards.database.row(entity).getValue()).isEqualTo(run.partOf(entity));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void oneResyncRestoresAllThoughTheDatabaseAnswersEachBatchInPart(int seed) {
    Run run = new Run(seed);
    run.drain();
    run.shards.database.rows.clear();
    run.shards.database.mostAnswers = 1;

    assertThat(run.sweep(/* restore= */ true))
        .as("Standings after late batches")
        .containsOnly(Standing.RESTORED)
        .hasSize(ENTITIES.size());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aResyncEndsThoughNoWriteGetsAVerdict(int seed) {
    Run run = new Run(seed);
    run.drain();
    run.shards.database.rows.clear();
    run.shards.database.mostAnswers = 0;

    assertThat(run.sweep(/* restore= */ true))
        .containsOnly(Standing.BEHIND)
        .hasSize(ENTITIES.size());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aChangedValueIsRestoredOnlyIfAskedAndAForeignTokenIsLeftAlone(int seed) {
    Run run = new Run(seed);
    run.drain();
    PaperDatabase database = run.shards.database;
    String changed = ENTITIES.get(0);
    String ahead = ENTITIES.get(1);
    database.rows.put(changed, database.row(changed).toBuilder().setValue(json(-1)).build());
    database.rows.put(ahead, database.row(ahead).toBuilder().setToken(1L << 50).build());

    assertThat(run.sweep(/* restore= */ false))
        .containsOnlyOnce(Standing.DIFFERENT, Standing.AHEAD);
    assertThat(run.sweep(/* restore= */ true)).containsOnlyOnce(Standing.DIFFERENT);
    run.replacesChanged = true;
    assertThat(run.sweep(/* restore= */ true)).containsOnlyOnce(Standing.RESTORED, Standing.AHEAD);
    assertThat(database.row(changed).getValue()).isEqualTo(run.partOf(changed));
    assertThat(database.row(ahead).getToken()).isEqualTo(1L << 50);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRowThatWasNeverAdoptedIsLeftAloneEvenIfItComesBetweenTheLookAndTheWrite(int seed) {
    Run run = new Run(seed);
    run.drain();
    PaperDatabase database = run.shards.database;
    List<HeldRow> strangers =
        ENTITIES.subList(0, 2).stream()
            .map(entity -> HeldRow.newBuilder().setEntity(entity).setValue(json(-1)).build())
            .toList();
    database.rows.put(ENTITIES.get(0), strangers.get(0));
    database.rows.remove(ENTITIES.get(1));
    database.beforeRestore = () -> database.rows.putIfAbsent(ENTITIES.get(1), strangers.get(1));

    assertThat(run.sweep(/* restore= */ true).count(Standing.UNADOPTED)).isEqualTo(2);
    assertThat(database.rows.values()).containsAll(strangers);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aForeignTokenBelowThePartsIsAheadAlthoughNoCourierHasMetIt(int seed) {
    Run run = new Run(seed);
    run.drain();
    PaperDatabase database = run.shards.database;
    String ahead = ENTITIES.get(0);
    database.refusesUpdates = true;
    run.update(ENTITIES.get(1));
    // This grant lapses, so the entity's own chain skips a token, in whichever shard it is.
    run.shards.send(request(ahead).setLock(Lock.newBuilder().setLeaseMs(100)), unused -> {});
    run.pass(500);
    run.update(ahead);
    run.pass(seed % 2 == 0 ? 500 : 10_000);
    HeldRow row = database.row(ahead);
    database.rows.put(ahead, row.toBuilder().setToken(row.getToken() + 1).build());

    assertThat(run.sweep(/* restore= */ true)).containsOnlyOnce(Standing.AHEAD, Standing.LAGGING);
    assertThat(database.restores).isZero();
  }
}
