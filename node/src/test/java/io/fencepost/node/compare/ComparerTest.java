package io.fencepost.node.compare;

import static io.fencepost.node.compare.PaperShards.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.ComparedPage;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.RecordCursor;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Update;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sweeps under updates, deletions, backlogs, splits and deposed leaders, each run from a seed. */
class ComparerTest {
  private static final List<String> ENTITIES = entitiesOfWhichTwoShareAHash();
  private static final int LONGEST_MILLIS = 600_000;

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
  void aChangedValueIsRestoredAndAForeignTokenIsLeftAlone(int seed) {
    Run run = new Run(seed);
    run.drain();
    PaperDatabase database = run.shards.database;
    String changed = ENTITIES.get(0);
    String ahead = ENTITIES.get(1);
    database.rows.put(changed, database.row(changed).toBuilder().setValue(json(-1)).build());
    database.rows.put(ahead, database.row(ahead).toBuilder().setToken(1L << 50).build());

    assertThat(run.sweep(/* restore= */ false))
        .containsOnlyOnce(Standing.DIFFERENT, Standing.AHEAD);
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

  private static final class Run {
    final Random random;
    final PaperShards shards;
    boolean busy = true;

    Run(int seed) {
      random = new Random(seed);
      shards = new PaperShards(random);
      until(() -> shards.database.rows.size() == ENTITIES.size());
    }

    Multiset<Standing> sweep(boolean restore) {
      Sweep sweep = new Sweep(this, restore);
      until(sweep::isDone);
      return sweep.found;
    }

    void drain() {
      busy = false;
      pass(3_000);
      shards.retryParked();
      until(shards::isDrained);
    }

    ByteString partOf(String entity) {
      List<Response> answers = new ArrayList<>();
      shards.send(request(entity).setRead(Read.getDefaultInstance()), answers::add);
      until(() -> !answers.isEmpty());
      assertThat(answers.get(0).hasRecord()).isTrue();
      return answers.get(0).getRecord().getPartsList().stream()
          .map(Part::getValue)
          .findAny()
          .orElse(ByteString.EMPTY);
    }

    void pass(int millis) {
      for (int i = 0; i < millis; i++) {
        if (busy && random.nextInt(6) == 0) {
          update(ENTITIES.get(random.nextInt(ENTITIES.size())));
        }
        if (busy && random.nextInt(500) == 0) {
          shards.electOrSplit();
        }
        shards.passMillisecond();
      }
    }

    void until(BooleanSupplier done) {
      for (int millis = 0; !done.getAsBoolean(); millis += 10) {
        assertThat(millis).isLessThan(LONGEST_MILLIS);
        pass(10);
      }
    }

    private void update(String entity) {
      Part.Builder part = Part.newBuilder().setDatabase(DATABASE);
      part.setValue(random.nextInt(4) == 0 ? ByteString.EMPTY : json(random.nextInt(1_000)));
      Commit.Builder commit = Commit.newBuilder().addUpdates(Update.newBuilder().addParts(part));
      shards.send(
          request(entity).setLock(Lock.newBuilder().setLeaseMs(300).setWaitMs(100)),
          answer -> {
            if (answer.hasGranted()) {
              commit.setToken(answer.getGranted().getToken());
              shards.send(request(entity).setCommit(commit), saved -> {});
            }
          });
    }
  }

  private static final class Sweep {
    final Multiset<Standing> found = HashMultiset.create();
    final Run run;
    final boolean restore;
    RecordCursor cursor = RecordCursor.getDefaultInstance();

    Sweep(Run run, boolean restore) {
      this.run = run;
      this.restore = restore;
      ask();
    }

    boolean isDone() {
      return cursor.getHash() == KeyHash.SPACE;
    }

    private void ask() {
      CompareRequest request =
          CompareRequest.newBuilder()
              .setDatabase(DATABASE)
              .setFrom(cursor)
              .setUntilHash(KeyHash.SPACE)
              .setMostRecords(1 + run.random.nextInt(6))
              .setRestore(restore)
              .build();
      run.shards
          .comparerFor(cursor.getHash())
          .compare(request)
          .whenComplete(
              (page, failure) -> {
                if (failure == null) {
                  add(page);
                }
                if (!isDone()) {
                  run.shards.later(this::ask);
                }
              });
    }

    private void add(ComparedPage page) {
      cursor = page.getNext();
      found.add(Standing.IN_STEP, page.getInStep());
      page.getOthersList().forEach(entity -> found.add(entity.getStanding()));
    }
  }

  private static Request.Builder request(String entity) {
    return Request.newBuilder().setEntity(entity);
  }

  private static ByteString json(int number) {
    return ByteString.copyFromUtf8(Integer.toString(number));
  }

  private static List<String> entitiesOfWhichTwoShareAHash() {
    List<String> entities = new ArrayList<>();
    IntStream.range(0, 38).forEach(number -> entities.add("patient/" + number));
    Map<Long, String> byHash = new HashMap<>();
    Random random = new Random(1);
    while (true) {
      String entity = "patient/" + random.nextLong();
      String twin = byHash.put(KeyHash.of(entity), entity);
      if (twin != null) {
        entities.addAll(List.of(entity, twin));
        return entities;
      }
    }
  }
}
