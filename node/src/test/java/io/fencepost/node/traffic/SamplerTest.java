package io.fencepost.node.traffic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.FrequentEntity;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import io.fencepost.protocol.TrafficReport;
import io.fencepost.protocol.Update;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The margins are at least eight standard deviations of the sample. */
class SamplerTest {
  private static final long SECOND = 1_000_000_000;
  private static final Response SAVED =
      Response.newBuilder().setSaved(Saved.getDefaultInstance()).build();

  private long version;
  private long nowNanos = -7 * SECOND;
  private final Sampler sampler = new Sampler(() -> nowNanos);

  @Test
  void aQuietNodeCountsEveryRequestAndEveryUpdateOfASharedGrant() {
    send(10, 6, number -> commit("patient/1", 3), SAVED);

    TrafficReport report = sampler.report();
    assertThat(report.getSavedUpdates()).isEqualTo(3 * 10 * Sampler.WINDOW_SECONDS);
    assertThat(report.getFrequentList())
        .extracting(FrequentEntity::getEntity)
        .containsExactly("patient/1");
    nowNanos += Sampler.WINDOW_SECONDS * SECOND;
    assertThat(sampler.report().getSavedUpdates()).isZero();
    assertThat(sampler.waitsOf(Request.OperationCase.COMMIT).count()).isEqualTo(60);
  }

  @Test
  void requestsThatWereSentBeforeAreCounted() {
    send(
        10,
        4,
        number -> commit("patient/1", 1).toBuilder().setRepeat(number % 2 == 0).build(),
        SAVED);

    assertThat(sampler.report().getRepeats()).isEqualTo(20);
    nowNanos += Sampler.WINDOW_SECONDS * SECOND;
    assertThat(sampler.report().getRepeats()).isZero();
    assertThat(sampler.repeats()).isEqualTo(20);
  }

  @Test
  void aBusyNodePicksNoMoreAndStillKnowsItsRateAndItsHotEntity() {
    int picked =
        send(
            50_000, 10, number -> commit(number % 10 == 0 ? "hot" : "patient/" + number, 1), SAVED);

    assertThat(picked)
        .as("the requests that were followed")
        .isLessThan(2 * 10 * Sampler.SAMPLES_A_SECOND);
    TrafficReport report = sampler.report();
    assertThat(report.getSavedUpdates())
        .isCloseTo(50_000 * Sampler.WINDOW_SECONDS, withinPercentage(20));
    assertThat(report.getFrequentList())
        .extracting(FrequentEntity::getEntity)
        .containsExactly("hot");
  }

  @Test
  void afterAFloodAFewRequestsAreAllCountedAgain() {
    send(50_000, 3, number -> commit("patient/1", 1), SAVED);
    for (int second = 0; second < 4; second++) {
      nowNanos += SECOND;
      sampler.report();
    }

    assertThat(send(10, 1, number -> commit("patient/1", 1), SAVED)).isEqualTo(10);
  }

  @Test
  void whatIsTurnedAwayOrSentElsewhereIsNoWait() {
    send(10, 1, number -> commit("patient/1", 1), failure(Code.BUSY));
    send(10, 1, number -> commit("patient/1", 1), failure(Code.NOT_LEADER));

    assertThat(sampler.report().getTurnedAway()).isEqualTo(10);
    assertThat(sampler.report().getSavedUpdates()).isZero();
    assertThat(sampler.waitsOf(Request.OperationCase.COMMIT).count()).isZero();
  }

  @Test
  void neitherARepeatNorAMereTestIsAnUpdate() {
    Response same = Response.newBuilder().setSaved(Saved.newBuilder().setVersion(900)).build();
    Request.Builder test = Request.newBuilder().setEntity("tested");
    test.getPatchBuilder()
        .addPartsBuilder()
        .setValue(ByteString.copyFromUtf8("[{\"op\": \"test\", \"path\": \"\", \"value\": 1}]"));

    send(10, 1, number -> commit("patient/1", 1), same);
    send(10, 1, number -> test.build(), SAVED);

    assertThat(sampler.report().getSavedUpdates()).isEqualTo(1);
  }

  @Test
  void aPercentileOfSeveralNodesIsThatOfAllTheirRequests() {
    Waits fast = new Waits();
    Waits slow = new Waits();
    fast.add(1_800, 980);
    slow.add(400_000, 20);
    fast.addAll(slow.encode());

    assertThat(fast.percentileMicros(50)).isEqualTo(1_800);
    assertThat(fast.percentileMicros(99)).isCloseTo(400_000, withinPercentage(0.1));
  }

  @ParameterizedTest
  @ValueSource(longs = {2_200, 5_500, 11_000, 590_000})
  void aLongWaitIsGivenAsItWas(long millis) {
    answerAfter(millis, patch(30_000), SAVED);

    assertThat(saveWaits().percentileMicros(99)).isCloseTo(millis * 1_000, withinPercentage(0.1));
  }

  @Test
  void aPatchThatTimedOutIsCountedAsSuchAndNotAsSlowlySaved() {
    answerAfter(30_000, patch(30_000), failure(Code.LOCK_TIMEOUT));
    answerAfter(0, patch(0), failure(Code.LOCK_TIMEOUT));
    answerAfter(1, commit("patient/1", 1), failure(Code.FENCED));

    assertThat(sampler.report().getLockTimeouts()).isEqualTo(1);
    assertThat(saveWaits().isEmpty()).isTrue();
  }

  private void answerAfter(long millis, Request request, Response answer) {
    Sampler.Sample sample = requireNonNull(sampler.pick(request));
    nowNanos += millis * 1_000_000;
    sample.answered(answer);
  }

  private Waits saveWaits() {
    Waits waits = new Waits();
    waits.addAll(sampler.report().getSaveWaits());
    return waits;
  }

  private static Request patch(int waitMillis) {
    return Request.newBuilder().setPatch(Patch.newBuilder().setWaitMs(waitMillis)).build();
  }

  /** Returns how many were picked. */
  private int send(int perSecond, int seconds, IntFunction<Request> requests, Response answer) {
    int picked = 0;
    for (int number = 0; number < perSecond * seconds; number++) {
      Sampler.Sample sample = sampler.pick(requests.apply(number));
      nowNanos += SECOND / perSecond;
      if (sample != null) {
        Saved.Builder next = Saved.newBuilder().setVersion(++version);
        sample.answered(answer.equals(SAVED) ? SAVED.toBuilder().setSaved(next).build() : answer);
        picked++;
      }
    }
    return picked;
  }

  private static Request commit(String entity, int updates) {
    Commit.Builder commit = Commit.newBuilder();
    for (int i = 0; i < updates; i++) {
      commit.addUpdates(Update.getDefaultInstance());
    }
    return Request.newBuilder().setEntity(entity).setCommit(commit).build();
  }

  private static Response failure(Code code) {
    return Response.newBuilder().setFailure(Failure.newBuilder().setCode(code)).build();
  }
}
