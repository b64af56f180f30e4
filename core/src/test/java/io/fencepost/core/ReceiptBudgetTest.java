package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.ReceiptsReport;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each receipt here holds a part of 300 KB, so four of them use up the budget. */
class ReceiptBudgetTest {
  private final LoneShard shard =
      new LoneShard(
          Map.of(
              "receiptBudgetBytes", 1_000_000,
              "receiptMillis", 10_000,
              "maxHoldMillis", 2_000,
              "idempotencyKeyMillis", 30_000));

  @BeforeEach
  void writeALargePart() {
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    shard.ask(commit(token, part("records", "{\"scan\":\"" + "x".repeat(300_000) + "\"}")));
  }

  @Test
  void atTheBudgetOnlyNewKeysAreRefusedAndOnlyUntilOldOnesExpire() {
    Response first = shard.ask(keyed(0));
    IntStream.range(1, 4).forEach(n -> assertThat(shard.ask(keyed(n)).hasSaved()).isTrue());
    int receipts = shard.receipts();

    assertNoRoom(shard.ask(keyed(4)));
    assertThat(shard.receipts()).isEqualTo(receipts);
    assertThat(shard.ask(unkeyed(0, 0)).hasSaved()).isTrue();
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    assertThat(shard.ask(commit(token, part("pharmacy", "1"))).hasSaved()).isTrue();
    shard.pass(ofSeconds(30));
    assertThat(shard.ask(keyed(0)).getSaved()).isEqualTo(first.getSaved());

    shard.pass(ofSeconds(40));
    assertThat(shard.report().getReceipts().getKeyedBytes()).isZero();
    assertThat(shard.ask(keyed(4)).hasSaved()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 20, 28, 34})
  void aFullBudgetHasRoomAgainOnceItsKeysHaveHadTheirTimeAndNotBefore(int idleSeconds) {
    shard.pass(ofSeconds(idleSeconds));
    for (int first = 0; first < 12; first += 4) {
      List<Request.Builder> patches =
          IntStream.range(first, first + 4).mapToObj(this::keyed).toList();
      List<Saved> answers = patches.stream().map(it -> shard.ask(it).getSaved()).toList();
      assertThat(answers).allMatch(saved -> saved.getVersion() > 0);

      shard.pass(ofSeconds(29));
      assertThat(patches.stream().map(it -> shard.ask(it).getSaved())).isEqualTo(answers);
      assertNoRoom(shard.ask(keyed(first + 4)));
      shard.pass(ofSeconds(6));
      assertThat(shard.report().getReceipts().getKeyedBytes()).isZero();
    }
  }

  @Test
  void keysOfManyShortPeriodsAreAllFoundAlsoAfterARestart() {
    shard.pass(ofSeconds(12));
    List<Saved> answers = new ArrayList<>();
    for (int n = 0; n < 4; n++) {
      answers.add(shard.ask(keyed(n)).getSaved());
      shard.pass(ofSeconds(4));
    }

    shard.restartWithFoundingList();

    assertThat(IntStream.range(0, 4).mapToObj(n -> shard.ask(keyed(n)).getSaved()))
        .isEqualTo(answers);
    shard.pass(ofSeconds(20));
    assertThat(shard.ask(keyed(3)).getSaved()).isEqualTo(answers.get(3));
    assertThat(shard.ask(keyed(4)).hasSaved()).as("in the room of the first").isTrue();
  }

  @Test
  void patchesWithoutAKeyCountOnlyIfTheyReturnTheirParts() {
    IntStream.range(0, 4).forEach(n -> assertThat(shard.ask(unkeyed(n, 0)).hasSaved()).isTrue());

    assertNoRoom(shard.ask(unkeyed(4, 0)));
    Request.Builder plain = unkeyed(5, 0);
    plain.getPatchBuilder().setReturnParts(false);
    assertThat(shard.ask(plain).hasSaved()).isTrue();
    assertThat(shard.ask(keyed(0)).hasSaved()).isTrue();

    shard.pass(ofSeconds(16));
    assertThat(shard.ask(unkeyed(6, 16_000)).hasSaved()).isTrue();
  }

  @Test
  void aCrowdThatWasAdmittedWhileThereWasRoomIsStoppedAtItsTurn() {
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    long lastKeyed =
        shard.send(IntStream.range(0, 50).mapToObj(this::keyed).toArray(Request.Builder[]::new));
    long behindThem = shard.send(unkeyed(0, 0));

    shard.ask(commit(token, part("pharmacy", "1")));

    assertThat(shard.report().getReceipts().getKeyedBytes())
        .as("bytes of receipts")
        .isLessThan(2_000_000);
    assertNoRoom(shard.answerTo(lastKeyed));
    assertThat(shard.answerTo(behindThem).hasSaved()).isTrue();
    assertThat(shard.report().getLockedEntities()).isZero();
  }

  @Test
  void theCountOutlastsARestartAndIsMadeUpForAnOlderVersionsSnapshot() {
    shard.ask(keyed(0));
    shard.pass(ofSeconds(35));
    shard.ask(keyed(1));
    shard.ask(unkeyed(0, 35_000));
    ReceiptsReport before = shard.report().getReceipts();
    assertThat(before.getKeyedBytes()).isGreaterThan(600_000);

    shard.restartWithFoundingList();
    assertThat(shard.report().getReceipts()).isEqualTo(before);

    shard.restartFrom(image -> image.getReceiptsBuilder().clearBytesByKeyPeriod());
    assertThat(shard.report().getReceipts()).isEqualTo(before);
  }

  @Test
  void eachHalfOfASplitCountsOnlyItsShareAndStillAnswersRepeats() {
    SeededShards world = new SeededShards(1);
    world.found(
        List.of(Database.newBuilder().setId(1).setName("records").build()),
        new SeededTables(world));
    world.pass(20);
    List<Request.Builder> patches =
        IntStream.range(0, 20).mapToObj(n -> keyed(n).setEntity("patient/" + n)).toList();
    List<Saved> answers = patches.stream().map(it -> world.ask(it).getSaved()).toList();
    world.ask(unkeyed(0, 0));
    ReceiptsReport whole = world.leaderOf(PATIENT).report().orElseThrow().getReceipts();
    assertThat(whole.getUnkeyedBytes()).isPositive();

    world.splitSomewhere();
    world.pass(50);

    assertThat(world.leaders()).hasSize(2);
    for (Shard half : world.leaders()) {
      ReceiptsReport counted = half.report().orElseThrow().getReceipts();
      assertThat(counted.getKeyedBytes()).as("of keys").isEqualTo((whole.getKeyedBytes() + 1) / 2);
      assertThat(counted.getUnkeyedBytes()).isEqualTo((whole.getUnkeyedBytes() + 1) / 2);
    }
    assertThat(patches.stream().map(it -> world.ask(it).getSaved())).isEqualTo(answers);
  }

  private Request.Builder keyed(int number) {
    Request.Builder request = patch("key-" + number, increment("records"));
    request.getPatchBuilder().setReturnParts(true);
    return request;
  }

  private Request.Builder unkeyed(int number, long bornMillis) {
    Request.Builder request = keyed(number);
    request.getPatchBuilder().getWriteIdBuilder().setSequence(number).setBornMs(bornMillis);
    return request;
  }

  private static void assertNoRoom(Response response) {
    Failure failure = response.getFailure();
    assertThat(failure.getCode()).as("the answer at the budget").isEqualTo(Code.BUSY);
    assertThat(failure.getSettled()).isFalse();
    assertThat(failure.getDetail()).contains("receipt_budget_bytes");
  }
}
