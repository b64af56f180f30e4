package io.fencepost.node.compare;

import static io.fencepost.node.compare.PaperShards.DATABASE;
import static io.fencepost.node.compare.Run.ENTITIES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.ComparedPage;
import io.fencepost.protocol.Decision;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.ListLossesRequest;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.LossPage;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.ParkedChain.Reason;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.ReconcileRequest;
import io.fencepost.protocol.ReconcileRequest.Step;
import io.fencepost.protocol.RecordCursor;
import io.fencepost.protocol.Rewind;
import io.fencepost.protocol.SeenRows;
import io.fencepost.protocol.Write;
import io.fencepost.targets.StampedTarget;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every acknowledged update reaches the database once and in order, or is on the list of losses.
 */
class RepairTest {
  static IntStream seeds() {
    return ComparerTest.seeds();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aResyncDeliversAllThatIsQueuedAndListsTheRestThoughItIsCutShort(int seed) {
    Run run = new Run(seed);
    PaperDatabase database = run.shards.database;
    Map<String, HeldRow> backup = seed % 2 == 0 ? Map.copyOf(database.rows) : Map.of();
    int kept = seed % 2 == 0 ? database.history.size() : 0;
    run.pass(1_000);
    List<Write> undone = List.copyOf(database.history.subList(kept, database.history.size()));
    database.history.subList(kept, database.history.size()).clear();
    database.rows.clear();
    database.rows.putAll(backup);
    run.pass(seed % 4 < 2 ? 1_000 : 4_000);

    Sweep cutShort = new Sweep(run, /* restore= */ true);
    run.until(() -> database.restores > 0);
    cutShort.isKilled = true;
    run.sweep(/* restore= */ true);
    run.drain();

    List<Loss> losses = losses(run);
    for (String entity : ENTITIES) {
      List<Long> arrived = tokensOf(entity, database.history);
      List<Long> missing = new ArrayList<>(run.saved.get(entity));
      missing.removeAll(arrived);
      assertThat(arrived).isSorted().doesNotHaveDuplicates();
      assertThat(missing).as("Updates that were dropped").isSubsetOf(tokensOf(entity, undone));
      assertThat(missing).as("Losses unlisted").allMatch(it -> isListed(entity, it, losses));
      assertThat(run.saved.get(entity))
          .as("Updates that are wrongly listed")
          .filteredOn(it -> isListed(entity, it, losses))
          .isSubsetOf(tokensOf(entity, undone));
      assertThat(database.row(entity).getValue()).isEqualTo(run.partOf(entity));
    }
    assertThat(losses).extracting(Loss::getCause).containsOnly(Loss.Cause.WENT_BACK);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatIsDeliveredAndLostWhileAResyncWaitsForItsRowsIsListed(int seed) {
    Run run = new Run(seed);
    run.drain();
    run.withEvents = seed % 2 == 0;
    PaperDatabase database = run.shards.database;
    String entity = ENTITIES.get(0);
    HeldRow onStandby = database.row(entity);
    List<Long> undone = new ArrayList<>(update(run, entity, 1));
    run.drain();
    database.refusesUpdates = true;
    undone.addAll(update(run, entity, 2));

    database.valuesAreRead = new CompletableFuture<>();
    CompareRequest request =
        CompareRequest.newBuilder()
            .setDatabase(DATABASE)
            .setFrom(RecordCursor.newBuilder().setHash(KeyHash.of(entity)))
            .setUntilHash(KeyHash.SPACE)
            .setRestore(true)
            .build();
    CompletableFuture<?> page = run.shards.comparerFor(KeyHash.of(entity)).compare(request);
    run.pass(2_000);
    database.refusesUpdates = false;
    run.drain();
    database.rows.put(entity, onStandby);
    database.valuesAreRead.complete(true);
    if (seed % 3 == 0) {
      run.pass(run.random.nextInt(100));
      run.shards.electEverywhere();
    }
    run.until(page::isDone);
    run.sweep(/* restore= */ true);
    run.drain();

    List<Loss> losses = losses(run);
    assertThat(undone).as("Losses unlisted").allMatch(it -> isListed(entity, it, losses));
    assertThat(database.row(entity).getValue()).isEqualTo(run.partOf(entity));
  }

  @Test
  void aResyncListsNothingThatWasLostAfterItsBeginning() {
    Run run = new Run(1);
    run.drain();
    PaperDatabase database = run.shards.database;
    String entity = ENTITIES.get(0);
    HeldRow onStandby = database.row(entity);
    update(run, entity, 1);
    run.drain();
    CompareRequest.Builder request =
        CompareRequest.newBuilder()
            .setDatabase(DATABASE)
            .setFrom(RecordCursor.newBuilder().setHash(KeyHash.of(entity)))
            .setUntilHash(KeyHash.SPACE)
            .setRestore(true)
            .setResync(7);
    Comparer comparer = run.shards.comparerFor(KeyHash.of(entity));
    run.until(comparer.compare(request.clone().setBeginsResync(true).build())::isDone);
    database.rows.put(entity, onStandby);

    CompletableFuture<ComparedPage> page = comparer.compare(request.build());
    run.until(page::isDone);

    assertThat(page.join().getWentBackAgain()).isTrue();
    assertThat(losses(run)).isEmpty();
    assertThat(database.row(entity)).isEqualTo(onStandby);
  }

  @Test
  void aResyncThatARewindHasOvertakenListsNothingAsLost() {
    Run run = new Run(1);
    run.drain();
    PaperDatabase database = run.shards.database;
    String entity = ENTITIES.get(0);
    HeldRow onStandby = database.row(entity);
    update(run, entity, 1);
    run.drain();
    database.rows.put(entity, onStandby);
    database.valuesAreRead = new CompletableFuture<>();
    CompareRequest request =
        CompareRequest.newBuilder()
            .setDatabase(DATABASE)
            .setFrom(RecordCursor.newBuilder().setHash(KeyHash.of(entity)))
            .setUntilHash(KeyHash.SPACE)
            .setRestore(true)
            .build();
    CompletableFuture<?> page = run.shards.comparerFor(KeyHash.of(entity)).compare(request);
    run.pass(2_000);

    run.shards.control(QueueControl.newBuilder().setRewind(Rewind.newBuilder().setId(1)));
    run.pass(2_000);
    Rewind.Builder cancel = Rewind.newBuilder().setStage(Rewind.Stage.CANCELLED);
    run.shards.control(QueueControl.newBuilder().setRewind(cancel));
    run.pass(2_000);
    database.valuesAreRead.complete(true);
    run.until(page::isDone);

    assertThatThrownBy(page::join).hasMessageContaining("overtaken");
    assertThat(losses(run)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allThatFailOversTakeInTheMidstOfResyncsIsListed(int seed) {
    Run run = new Run(seed);
    run.withEvents = seed % 2 == 0;
    PaperDatabase database = run.shards.database;
    for (int failOvers = 0; failOvers < 4; failOvers++) {
      Map<String, HeldRow> standby = Map.copyOf(database.rows);
      int kept = database.history.size();
      Runnable failOver =
          () -> {
            database.history.subList(kept, database.history.size()).clear();
            database.rows.putAll(standby);
          };
      run.pass(500);
      failOver.run();
      Sweep sweep = new Sweep(run, /* restore= */ true);
      run.pass(run.random.nextInt(2_000));
      failOver.run();
      run.until(sweep::isDone);
    }
    run.busy = false;
    run.pass(3_000);
    Sweep last = new Sweep(run, /* restore= */ true);
    run.until(last::isDone);
    for (String entity : last.left) {
      reconcile(run, Step.KEEP_PART, entity, Reason.DATABASE_BEHIND);
    }
    run.drain();

    List<Loss> losses = losses(run);
    for (String entity : ENTITIES) {
      List<Write> updates =
          database.history.stream().filter(it -> StampedTarget.hasUpdates(List.of(it))).toList();
      List<Long> missing = new ArrayList<>(run.saved.get(entity));
      missing.removeAll(tokensOf(entity, updates));
      assertThat(missing).as("Losses unlisted").allMatch(it -> isListed(entity, it, losses));
    }
  }

  @Test
  void whatANewerBackupBringsBackIsNoLongerLostForSure() {
    Run run = new Run(1);
    String entity = ENTITIES.get(0);
    run.drain();
    List<HeldRow> backups = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      update(run, entity, 1);
      run.drain();
      backups.add(run.shards.database.row(entity));
    }
    for (HeldRow backup : backups.subList(0, 2)) {
      run.shards.database.rows.put(entity, backup);
      run.sweep(/* restore= */ true);
    }

    assertThat(losses(run))
        .extracting(Loss::getAfter, Loss::getUnsure)
        .containsExactly(
            tuple(backups.get(0).getToken(), true), tuple(backups.get(1).getToken(), false));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aQueuedUpdateThatIsRefusedStaysQueuedUntilAnOperatorPassesOverIt(int seed) {
    Run run = new Run(seed);
    run.drain();
    PaperDatabase database = run.shards.database;
    String entity = ENTITIES.get(0);
    database.rows.remove(entity);
    List<Long> queued = update(run, entity, 3);
    database.rejects = write -> write.getToken() <= queued.get(0);

    assertThat(run.sweep(/* restore= */ true)).containsOnlyOnce(Standing.REJECTED);
    assertThat(database.row(entity).getToken()).isZero();
    assertThat(losses(run)).as("Losses of a write that was refused").isEmpty();

    database.rejects = write -> write.getToken() == queued.get(0);
    run.sweep(/* restore= */ true);
    run.pass(3_000);
    assertThat(reconcile(run, Step.LOOK, entity, Reason.DATABASE_BEHIND).getStoppedBy())
        .extracting(ParkedChain::getToken, ParkedChain::getReason)
        .containsExactly(queued.get(0), Reason.REJECTED);

    reconcile(run, Step.PASS_OVER, entity, Reason.DATABASE_BEHIND);
    run.drain();
    assertThat(database.row(entity).getToken()).isEqualTo(queued.get(2));
    assertThat(losses(run))
        .as("What was passed over")
        .filteredOn(it -> it.getCause() == Loss.Cause.PASSED_OVER)
        .singleElement()
        .extracting(Loss::getUpdates, Loss::getThrough)
        .containsExactly(2L, queued.get(1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void keepingThePartPassesOverOnlyWhatARowThatIsAheadCannotTake(int seed) {
    Run run = new Run(seed);
    run.drain();
    PaperDatabase database = run.shards.database;
    String entity = ENTITIES.get(0);
    database.refusesUpdates = true;
    long below = update(run, entity, 1).get(0);
    long foreign = run.lapsedToken(entity);
    List<Long> above = update(run, entity, 3);
    database.rows.put(entity, database.row(entity).toBuilder().setToken(foreign).build());
    database.history.clear();
    database.refusesUpdates = false;
    run.pass(seed % 2 == 0 ? 0 : 5_000);

    assertThat(reconcile(run, Step.KEEP_PART, entity, Reason.CONFLICT).getStanding())
        .as("Standing under another reason")
        .isEqualTo(Standing.AHEAD);
    reconcile(run, Step.KEEP_PART, entity, Reason.DATABASE_AHEAD);
    run.drain();

    assertThat(tokensOf(entity, database.history))
        .as("Updates after a foreign token")
        .isEqualTo(above);
    assertThat(losses(run))
        .singleElement()
        .extracting(Loss::getCause, Loss::getUpdates, Loss::getThrough)
        .containsExactly(Loss.Cause.PASSED_OVER, 1L, below);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anUpdateWhoseTokenTheDatabaseHadFromElsewhereIsListed(int seed) {
    Run run = new Run(seed);
    run.drain();
    PaperDatabase database = run.shards.database;
    String entity = ENTITIES.get(0);
    long taken = run.lapsedToken(entity) + 1;
    database.rows.put(entity, database.row(entity).toBuilder().setToken(taken).build());

    assertThat(update(run, entity, 1)).containsExactly(taken);
    run.drain();

    assertThat(losses(run))
        .as("Losses after a taken token")
        .extracting(Loss::getCause, Loss::getThrough)
        .containsExactly(tuple(Loss.Cause.TOKEN_TAKEN, taken));
  }

  /** Returns the new updates' tokens. */
  private static List<Long> update(Run run, String entity, int times) {
    int before = run.saved.get(entity).size();
    for (int i = 1; i <= times; i++) {
      while (run.saved.get(entity).size() < before + i) {
        run.update(entity);
        run.pass(1_000);
      }
    }
    return run.saved.get(entity).stream().skip(before).toList();
  }

  static ComparedEntity reconcile(Run run, Step step, String entity, Reason reason) {
    ReconcileRequest request =
        ReconcileRequest.newBuilder()
            .setDatabase(DATABASE)
            .setStep(step)
            .addEntities(asShown(run, entity))
            .addReasons(reason)
            .build();
    return ask(run, KeyHash.of(entity), it -> it.reconcile(request)).getEntities(0);
  }

  static Decision.Builder asShown(Run run, String entity) {
    return Decision.newBuilder()
        .setEntity(entity)
        .setSeen(SeenRows.of(run.shards.database.row(entity)));
  }

  static List<Loss> losses(Run run) {
    List<Loss> losses = new ArrayList<>();
    for (long hash = 0; hash < KeyHash.SPACE; ) {
      ListLossesRequest request =
          ListLossesRequest.newBuilder().setDatabase(DATABASE).setFromHash(hash).build();
      LossPage page = ask(run, hash, it -> it.losses(request));
      while (page.getLossesCount() > 0) {
        losses.addAll(page.getLossesList());
        ListLossesRequest rest =
            request.toBuilder().setAfter(losses.get(losses.size() - 1)).build();
        page = ask(run, hash, it -> it.losses(rest));
      }
      hash = page.getNextHash();
    }
    return losses;
  }

  static <T> T ask(Run run, long hash, Function<Comparer, CompletableFuture<T>> call) {
    CompletableFuture<T> answer = call.apply(run.shards.comparerFor(hash));
    run.until(answer::isDone);
    return answer.join();
  }

  static boolean isListed(String entity, long token, List<Loss> losses) {
    return losses.stream()
        .anyMatch(
            it ->
                it.getEntity().equals(entity) && it.getAfter() < token && token <= it.getThrough());
  }

  private static List<Long> tokensOf(String entity, List<Write> writes) {
    return writes.stream()
        .filter(it -> it.getEntity().equals(entity))
        .map(Write::getToken)
        .toList();
  }
}
