package io.fencepost.core;

import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.QueueControl;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The database answers that it already has the very token that it is offered. */
class TakenTokenTest {
  private final LoneShard shard = new LoneShard(Map.of());
  private final Answer.Builder stale = Answer.newBuilder().setVerdict(Answer.Verdict.STALE);

  @Test
  void anUpdateThatWasNeverOfferedIsKeptAndRaisesAnAlarmThatOutlastsARetry() {
    shard.ask(patch("a", increment("pharmacy")));
    hearStale();

    assertThat(shard.pharmacyQueue().getPending()).as("Updates kept").isOne();
    assertThat(shard.pharmacyQueue().getParked()).isOne();
    shard.control(QueueControl.newBuilder().setDatabase("pharmacy").setRetryParked(true));
    shard.pass(Duration.ofSeconds(1));
    assertThat(shard.pharmacyQueue().hasAlarm()).isTrue();
  }

  @Test
  void oneWhoseEarlierOfferGotNoAnswerIsConfirmed() {
    shard.ask(patch("a", increment("pharmacy")));
    shard.pass(Duration.ofSeconds(1));
    assertConfirmed();
  }

  @Test
  void oneOfAnEarlierReignIsConfirmed() {
    shard.ask(patch("a", increment("pharmacy")));
    shard.interruptReign(Duration.ZERO, Duration.ZERO);
    assertConfirmed();
  }

  @Test
  void oneThatTheTargetItselfTriedTwiceIsConfirmed() {
    stale.setTriedBefore(true);
    shard.ask(patch("a", increment("pharmacy")));
    assertConfirmed();
  }

  @Test
  void oneThatMayHaveBeenOfferedRaisesAnAlarmIfTheDatabaseHoldsAnotherValue() {
    stale.setHoldsOther(true);
    shard.ask(patch("a", increment("pharmacy")));
    shard.interruptReign(Duration.ZERO, Duration.ZERO);
    hearStale();

    assertThat(shard.pharmacyQueue().hasAlarm()).as("An alarm is raised").isTrue();
    assertThat(shard.pharmacyQueue().getPending()).isZero();
  }

  /** The repair gives the database the token, and on purpose not the value. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "false, true"})
  void oneThatARepairHasPassedOverRaisesNoAlarm(boolean isUnanswered, boolean isAccepted) {
    stale.setHoldsOther(true);
    long token = shard.ask(patch("a", increment("pharmacy"))).getSaved().getVersion();
    shard.pass(Duration.ofSeconds(1));
    Loss.Builder run =
        Loss.newBuilder()
            .setEntity(Requests.PATIENT)
            .setCause(Loss.Cause.PASSED_OVER)
            .setThrough(token)
            .setUnsure(isUnanswered);
    shard.control(QueueControl.newBuilder().setDatabase("pharmacy").addLosses(run));
    if (isAccepted) {
      shard.control(QueueControl.newBuilder().setDatabase("pharmacy").addAcceptedLosses(run));
    }
    assertConfirmed();
  }

  @Test
  void twoReignsThatGoOnFromTheSameLogDoNotGiveTheSameTokens() {
    List<Long> tokens = new ArrayList<>();
    for (long noise : List.of(0L, 7L, -7L, Long.MIN_VALUE)) {
      LoneShard twin = new LoneShard(Map.of());
      twin.draw(noise);
      assertThat(tokenOfAnUpdate(twin, "a")).isOne();
      twin.interruptReign(Duration.ZERO, Duration.ZERO);
      tokens.add(tokenOfAnUpdate(twin, "b"));
    }

    assertThat(tokens).as("Tokens of the second reign").doesNotHaveDuplicates();
    assertThat(tokens).allMatch(token -> token > 10_000_000 && token < 20_000_000);
  }

  private static long tokenOfAnUpdate(LoneShard of, String id) {
    return of.ask(patch(id, increment("records"))).getSaved().getVersion();
  }

  private void assertConfirmed() {
    hearStale();
    assertThat(shard.pharmacyQueue().getPending()).isZero();
    assertThat(shard.pharmacyQueue().hasAlarm()).isFalse();
  }

  private void hearStale() {
    shard.answerAll(stale);
    shard.bringPharmacyBack();
    shard.pass(Duration.ofSeconds(3));
  }
}
