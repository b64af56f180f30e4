package io.fencepost.client;

import static io.fencepost.protocol.Request.OperationCase.COMMIT;
import static io.fencepost.protocol.Request.OperationCase.LOCK;
import static io.fencepost.protocol.Request.OperationCase.PATCH;
import static io.fencepost.protocol.Request.OperationCase.READ;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PacerTest extends ScriptedCluster {
  private static final int CALLS = 50;
  private static final int NEAR_MILLIS = 1;
  private static final int FAR_MILLIS = 200;

  private int nodeBehindMillis;

  @Test
  void callsThatGatherBehindACongestedNetworkLeaveTogether() {
    congest();
    rounds(1, NEAR_MILLIS, 0);

    read(CALLS);

    assertThat(first.takeAll()).isEmpty();
    assertThat(nextVolley()).hasSizeBetween(2, CALLS / 2);
  }

  @Test
  void thePaceReturnsOnceTheWayIsFree() {
    congest();
    List<CompletableFuture<EntityRecord>> reads = read(CALLS);

    while (!reads.stream().allMatch(CompletableFuture::isDone)) {
      nextVolley().forEach(request -> answer(request, 0));
    }
    rounds(10, NEAR_MILLIS, 0);

    assertThat(reads).noneMatch(CompletableFuture::isCompletedExceptionally);
    assertNothingIsHeldBack();
  }

  @Test
  void aLongWaitAtTheNodeIsNoCongestion() {
    rounds(1, NEAR_MILLIS, 0);

    rounds(10, NEAR_MILLIS, 900);

    assertNothingIsHeldBack();
  }

  @Test
  void distanceIsNoCongestion() {
    rounds(10, FAR_MILLIS, 0);

    assertNothingIsHeldBack();
  }

  @Test
  void aWayThatStaysLongerIsSoonTakenForDistance() {
    congest();

    rounds(12, FAR_MILLIS, 0);

    assertNothingIsHeldBack();
  }

  @Test
  void aWayThatIsUnsteadyWhateverItCarriesIsNotSparedForLong() {
    congest();

    for (int turn = 0; turn < 20; turn++) {
      rounds(1, NEAR_MILLIS, 0);
      rounds(4, 50, 0);
    }

    assertNothingIsHeldBack();
  }

  @Test
  void aWayThatIsLateHalfTheTimeDoesNotWearThePaceDown() {
    congest();
    for (int turn = 0; turn < 20; turn++) {
      rounds(1, NEAR_MILLIS, 0);
      rounds(1, 25, 0);
    }

    assertNothingIsHeldBack();
  }

  @Test
  void aNodeThatIsShortOfProcessorTimeIsNoCongestion() {
    rounds(1, NEAR_MILLIS, 0);
    nodeBehindMillis = FAR_MILLIS;
    rounds(8, FAR_MILLIS, 0);

    assertNothingIsHeldBack();
  }

  @Test
  void norIsAClientThatIs() {
    rounds(1, NEAR_MILLIS, 0);
    loop.lagBy(Duration.ofMillis(FAR_MILLIS / 2));
    rounds(8, FAR_MILLIS, 0);

    assertNothingIsHeldBack();
  }

  @Test
  void onePauseIsNoCongestionHoweverManyAnswersItDelays() {
    rounds(1, NEAR_MILLIS, 0);
    read(CALLS);
    List<Request> sent = first.takeAll();

    loop.freeze(Duration.ofSeconds(1));
    sent.forEach(request -> answer(request, 0));

    assertNothingIsHeldBack();
  }

  @Test
  void anOldPaceIsForgotten() {
    congest();

    loop.advance(Duration.ofSeconds(11));

    assertNothingIsHeldBack();
  }

  @Test
  void aCommitIsNeverHeldBack() {
    CompletableFuture<Result> update = client.updateAsync(PATIENT, ScriptedCluster::noteVersion);
    Request lock = first.expect(LOCK);
    congest();
    read(CALLS);
    first.takeAll();

    first.grant(lock, 10, 1);

    first.save(first.expect(COMMIT));
    assertSaved(update, 10);
  }

  @Test
  void aWriteThatNeverLeftIsRefusedAndNeverSent() {
    congest();
    read(CALLS);
    CompletableFuture<?> patch = client.patchAsync(PATIENT, within(1_000), visit());

    loop.advance(TIMEOUT);

    assertRefused(patch, Code.BUSY);
    assertThat(first.takeAll()).noneMatch(Request::hasPatch);
  }

  @Test
  void aWriteInDoubtStaysUnknownWhileItIsHeldBack() {
    CompletableFuture<?> patch = client.patchAsync(PATIENT, within(5_000), visit());
    Request copy = first.expect(PATCH);
    congest();
    read(CALLS);
    first.takeAll();
    first.failCopy(copy, Code.OUTCOME_UNKNOWN);
    first.announceLeading(1);

    loop.advance(Duration.ofSeconds(5));

    assertThat(first.takeAll()).noneMatch(Request::hasPatch);
    assertUnknown(patch);
  }

  @Test
  void aNewLeaderGetsAllThatWasHeldBack() {
    congest();
    read(CALLS);
    first.takeAll();

    second.announceLeading(2);

    assertThat(second.takeAll()).hasSize(CALLS);
  }

  @Test
  void allShardsOfANodeShareOnePace() {
    congest();
    first.announce(first.leading(1).toBuilder().setShard(2).setFrom(KeyHash.SPACE / 2).build());

    read(CALLS);

    assertThat(first.takeAll()).hasSizeLessThan(2);
  }

  private void congest() {
    rounds(1, NEAR_MILLIS, 0);
    rounds(5, FAR_MILLIS, 0);
  }

  private void rounds(int count, int transitMillis, int millisAtNode) {
    for (int round = 0; round < count; round++) {
      read(1);
      Request request = nextVolley().get(0);
      assertThat(request.getOperationCase()).isEqualTo(READ);
      loop.advance(Duration.ofMillis(transitMillis + millisAtNode));
      answer(request, millisAtNode);
      loop.advance(Duration.ofNanos(TransitWatch.ROUND_NANOS));
    }
  }

  private List<Request> nextVolley() {
    for (int millis = 0; millis < 3_000; millis++) {
      List<Request> volley = first.takeAll();
      if (!volley.isEmpty()) {
        return volley;
      }
      loop.advance(Duration.ofMillis(1));
    }
    throw new AssertionError("Nothing was sent for 3 s.");
  }

  private void answer(Request read, int millisAtNode) {
    Response.Builder response = Response.newBuilder();
    response.getRecordBuilder();
    if (read.getTimed()) {
      response.setMicrosAtNode(1_000L * millisAtNode).setMicrosBehind(1_000L * nodeBehindMillis);
    }
    first.answer(read, response);
  }

  private void assertNothingIsHeldBack() {
    read(CALLS);
    assertThat(first.takeAll()).hasSize(CALLS);
  }

  private List<CompletableFuture<EntityRecord>> read(int calls) {
    return IntStream.range(0, calls).mapToObj(call -> client.getAsync("other/" + call)).toList();
  }

  private static Patch visit() {
    return Patch.create().increment("billing", "/visits", 1);
  }
}
