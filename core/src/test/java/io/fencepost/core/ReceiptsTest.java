package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import io.fencepost.protocol.WriteId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiptsTest {
  private final LoneShard shard =
      new LoneShard(
          Map.of("receiptMillis", 10_000, "maxHoldMillis", 2_000, "idempotencyKeyMillis", 30_000));

  @Test
  void aCommitSentAgainGetsTheSameAnswerAndOtherContentIsRefused() {
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    shard.ask(commit(token, part("records", "1")));
    shard.pass(ofSeconds(10));

    assertThat(shard.ask(commit(token, part("records", "1"))).getSaved().getVersion())
        .isEqualTo(token);
    assertThat(shard.ask(commit(token, part("records", "2"))).getFailure().getCode())
        .isEqualTo(Code.REQUEST_REUSED);
  }

  @ParameterizedTest
  @CsvSource({"'', ' '", "' ', ''", "' ', '  \t'"})
  void aKeyedPatchIsTheSameHoweverItIsLaidOut(String space, String spaceOfRepeat) {
    long version = shard.ask(charge(space, "x ray")).getSaved().getVersion();

    assertThat(shard.ask(charge(spaceOfRepeat, "x ray")).getSaved().getVersion())
        .isPositive()
        .isEqualTo(version);
    assertThat(shard.ask(charge(spaceOfRepeat, "xray")).getFailure().getCode())
        .isEqualTo(Code.REQUEST_REUSED);
  }

  private static Request.Builder charge(String space, String item) {
    String add = "[%s{\"op\":\"add\",\"path\":\"\",\"value\":1}]".formatted(space);
    Request.Builder charge = patch("invoice", part("records", add));
    charge
        .getPatchBuilder()
        .addEventsBuilder()
        .setDatabase("records")
        .setType("charge")
        .setValue(ByteString.copyFromUtf8("{\"item\":%s\"%s\"}".formatted(space, item)));
    return charge;
  }

  @Test
  void everyCommitIsFoundAgainHoweverLateItCameAndNoOtherIs() {
    List<Long> tokens = new ArrayList<>();
    for (int n = 0; n < 1_500; n++) {
      tokens.add(shard.ask(lock("patient/" + n)).getGranted().getToken());
    }
    List<Integer> order = new ArrayList<>(IntStream.range(0, 1_500).boxed().toList());
    Collections.shuffle(order, new Random(1));
    IntFunction<Response> commit =
        n -> shard.ask(commit(tokens.get(n), part("records", "1")).setEntity("patient/" + n));
    order.subList(0, 1_000).forEach(n -> assertThat(commit.apply(n).hasSaved()).isTrue());
    shard.pass(ofSeconds(3));

    for (int n : order.subList(0, 1_000)) {
      assertThat(commit.apply(n).getSaved().getVersion()).isEqualTo(tokens.get(n));
    }
    for (int n : order.subList(1_000, 1_500)) {
      assertThat(commit.apply(n).getFailure().getCode()).isEqualTo(Code.FENCED);
    }
    assertThat(shard.receipts()).isBetween(1, 50);
    shard.pass(ofSeconds(5));
    shard.ask(commit(shard.ask(lock(PATIENT)).getGranted().getToken(), part("records", "2")));
    shard.pass(ofSeconds(20));
    assertThat(shard.receipts()).as("the last commit's, at most").isLessThan(2);
  }

  @Test
  void aCommitOlderThanEveryReceiptIsUnknownRatherThanRefused() {
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    shard.ask(commit(token, part("records", "1")));
    shard.pass(ofSeconds(6));
    shard.ask(commit(shard.ask(lock(PATIENT)).getGranted().getToken(), part("records", "2")));
    shard.pass(ofSeconds(20));

    Failure failure = shard.ask(commit(token, part("records", "1"))).getFailure();

    assertThat(failure.getCode()).isEqualTo(Code.TOO_OLD);
    assertThat(failure.getSettled()).isFalse();
  }

  @Test
  void aPatchOlderThanEveryReceiptDoesNotRunAgain() {
    Request.Builder patch = patch("", increment("records"));
    patch.getPatchBuilder().setWriteId(WriteId.newBuilder().setClient(7).setSequence(1));
    Saved saved = shard.ask(patch).getSaved();
    shard.pass(ofSeconds(10));
    assertThat(shard.ask(patch).getSaved()).isEqualTo(saved);

    shard.pass(ofSeconds(10));

    assertThat(shard.ask(patch).getFailure().getCode()).isEqualTo(Code.TOO_OLD);
    assertThat(shard.receipts()).isZero();
  }

  @Test
  void waitingForTheLockUsesUpNoneOfAReceiptsTime() {
    Request.Builder holder = lock(PATIENT);
    holder.getLockBuilder().setWaitMs(60_000);
    IntStream.range(0, 10).forEach(n -> shard.send(holder));
    Request.Builder patch = patch("", increment("records"));
    patch.getPatchBuilder().setWriteId(WriteId.newBuilder().setClient(7).setSequence(1));
    long id = shard.send(patch);
    shard.pass(ofSeconds(21));
    Saved saved = shard.answerTo(id).getSaved();
    assertThat(saved.getVersion()).isPositive();

    shard.restartWithFoundingList();
    shard.pass(ofSeconds(8));

    assertThat(shard.ask(patch).getSaved()).as("the repeat's answer").isEqualTo(saved);
    shard.pass(ofSeconds(10));
    assertThat(shard.ask(patch).getFailure().getCode()).isEqualTo(Code.TOO_OLD);
  }

  @Test
  void norDoesTheLongestWaitOfAWriteIdThatWasOldWhenItCame() {
    shard.pass(ofSeconds(10));
    Request.Builder holder = lock(PATIENT);
    holder.getLockBuilder().setWaitMs(600_000);
    IntStream.range(0, 298).forEach(n -> shard.send(holder));
    Request.Builder patch = patch("", increment("records"));
    patch.getPatchBuilder().setWaitMs(600_000);
    patch.getPatchBuilder().setWriteId(WriteId.newBuilder().setClient(7).setSequence(1));
    long id = shard.send(patch);
    for (int n = 0; n < 600 && !shard.answerTo(id).hasSaved(); n++) {
      shard.pass(ofSeconds(1));
    }
    Saved saved = shard.answerTo(id).getSaved();
    assertThat(saved.getVersion()).isPositive();

    shard.pass(ofSeconds(8));

    assertThat(shard.ask(patch).getSaved()).as("the repeat's answer").isEqualTo(saved);
  }

  @Test
  void oldWriteIdsCannotKeepReceiptsForEver() {
    for (int n = 1; n <= 30; n++) {
      Request.Builder patch = patch("", increment("records"));
      patch.getPatchBuilder().setWriteId(WriteId.newBuilder().setClient(7).setSequence(n));
      shard.ask(patch);
      shard.pass(ofSeconds(1));
    }

    assertThat(shard.receipts()).as("receipts of write ids that are 30 s old").isZero();
  }

  @Test
  void aRefusedPatchStaysRefusedOnceItsConditionHolds() {
    Request.Builder patch = patch("second", increment("records"));
    patch.getPatchBuilder().setIfVersion(2);
    assertThat(shard.ask(patch).getFailure().getCode()).isEqualTo(Code.PRECONDITION_FAILED);
    assertThat(shard.ask(patch("first", increment("records"))).getSaved().getVersion())
        .isEqualTo(2);

    assertThat(shard.ask(patch).getFailure().getCode()).isEqualTo(Code.PRECONDITION_FAILED);
  }

  @Test
  void aCommitThatFollowsALongFreezeIsRefusedSinceItsReceiptWouldNotLast() {
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    shard.freeze(ofSeconds(3));

    Failure failure = shard.ask(commit(token, part("records", "1"))).getFailure();

    assertThat(failure.getCode()).as("the late commit's answer").isEqualTo(Code.FENCED);
    long next = shard.ask(lock(PATIENT)).getGranted().getToken();
    assertThat(shard.ask(commit(next, part("records", "2"))).hasSaved()).isTrue();
  }

  @Test
  void aCommitThatWasAcceptedBeforeALongFreezeIsSavedAndSoIsItsCopy() {
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    shard.stallSyncs();
    long first = shard.send(commit(token, part("records", "1")));
    shard.freeze(ofSeconds(3));

    long copy = shard.send(commit(token, part("records", "1")));
    shard.resume();

    assertThat(shard.answerTo(first).getSaved().getVersion()).isEqualTo(token);
    assertThat(shard.answerTo(copy).getSaved().getVersion()).isEqualTo(token);
  }

  /** At one of these moments, the freeze comes just before a new period of keys is due. */
  @ParameterizedTest
  @ValueSource(ints = {29, 30, 31, 32, 33})
  void aKeyUsedRightAfterALeadersFreezeLastsToo(int freezeAtSeconds) {
    shard.pass(ofSeconds(freezeAtSeconds));
    shard.ask(lock(PATIENT));
    shard.freeze(ofSeconds(40));
    Request.Builder patch = patch("key", increment("records"));
    patch.getPatchBuilder().setWaitMs(0);
    assertThat(shard.ask(patch).getFailure().getCode()).isEqualTo(Code.LOCK_TIMEOUT);

    shard.pass(ofSeconds(5));

    assertThat(shard.ask(patch).getFailure().getCode()).isEqualTo(Code.LOCK_TIMEOUT);
  }

  @Test
  void everyKeyLastsItsWholeTimeAndIsThenLetGo() {
    List<Saved> answers = new ArrayList<>();
    for (int tenth = 0; tenth < 1_000; tenth++) {
      answers.add(shard.ask(patch("key-" + tenth, increment("records"))).getSaved());
      int oldest = Math.max(0, tenth - 299);
      assertThat(shard.ask(patch("key-" + oldest, increment("records"))).getSaved())
          .isEqualTo(answers.get(oldest));
      shard.pass(Duration.ofMillis(100));
    }

    shard.pass(ofSeconds(70));

    assertThat(shard.receipts()).isZero();
  }
}
