package io.fencepost.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.port.MemoryTables;
import io.fencepost.core.state.Fates.Fate;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.RestoreAlarm;
import io.fencepost.protocol.StoredQueueEntry;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EarlierOffersTest {
  private static final Database DATABASE =
      Database.newBuilder().setId(1).setRestoredThrough(99).build();

  private final MemoryTables tables = new MemoryTables();
  private ApplyQueue queue =
      new ApplyQueue(tables, QueueImage.newBuilder().setDatabase(DATABASE).build());

  @Test
  void whatAnEarlierReignQueuedMayBeARepeatAndADoubtOutlastsASnapshot() {
    add("a", 10, 0);
    queue.replay(controlOfNow().setFenceWentBack(true).build());
    add("b", 20, 0);
    assertThat(tokensThat(Write::getMayBeRepeat)).isEmpty();

    queue = new ApplyQueue(tables, queue.image().get());
    queue.earlierOffers().beganReign(100, /* followsLostPast= */ false);
    add("c", 100, 0);

    assertThat(tokensThat(Write::getMayBeRepeat)).containsExactly(10L, 20L);
    assertThat(tokensThat(Write::getFenceWentBack)).containsExactly(10L);
  }

  @Test
  void anOperatorsWordCoversOnlyWhatWasQueuedAndEndsWithTheNextLoss() {
    add("a", 10, 0);
    add("b", 20, 0);
    queue.replay(Progress.newBuilder().setDoubtedThrough(30).build());
    queue.replay(controlOfNow().setRunUndecided(true).setRetryEntity("b").build());
    assertThat(tokensThat(Write::getMayRunAgain)).containsExactly(20L);

    queue.replay(controlOfNow().setRunUndecided(true).build());
    add("b", 30, 20);
    assertThat(tokensThat(Write::getMayRunAgain)).containsExactly(10L, 20L);

    queue.replay(Progress.newBuilder().setAlarm(RestoreAlarm.getDefaultInstance()).build());
    assertThat(tokensThat(Write::getMayRunAgain)).isEmpty();
  }

  @Test
  void aResyncWithoutAWordDoubtsWhatIsQueuedAndOnlyALaterWordFreesIt() {
    add("a", 10, 0);
    queue.replay(controlOfNow().setTokensWentBack(true).build());
    add("b", 20, 0);
    assertThat(tokensThat(Write::getFenceWentBack)).containsExactly(10L);
    assertThat(tokensThat(Write::getMayRunAgain)).isEmpty();

    queue.earlierOffers().beganReign(100, /* followsLostPast= */ false);
    queue.replay(controlOfNow().setDataWentBack(true).build());
    assertThat(tokensThat(Write::getMayRunAgain)).containsExactly(10L, 20L);
  }

  @Test
  void aResyncOfARestoredDatabaseFreesAllButWhatWasQueuedOverALostFence() {
    add("a", 10, 0);
    queue.replay(controlOfNow().setFenceWentBack(true).build());
    add("b", 20, 0);
    queue.earlierOffers().beganReign(100, /* followsLostPast= */ false);
    queue.replay(Progress.newBuilder().setDoubtedThrough(99).build());

    queue.replay(controlOfNow().setDataWentBack(true).build());

    assertThat(tokensThat(Write::getMayRunAgain)).containsExactly(20L);
    assertThat(tokensThat(Write::getFenceWentBack)).containsExactly(10L);
  }

  @ParameterizedTest
  @CsvSource({
    "true, STALE, 10, GIVEN_UP",
    "false, STALE, 10, GIVEN_UP",
    "false, STALE, 5, UNKNOWN",
    "true, STALE, 20, CONFIRMED",
    "true, STALE, 30, UNKNOWN",
    "true, STALE, , UNKNOWN",
    "false, STALE, , CONFIRMED",
    "true, APPLIED, , CONFIRMED"
  })
  void aTokenAloneDoesNotShowThatARestoredUpdateArrived(
      boolean wasParked, Answer.Verdict verdict, @Nullable Long dataToken, Fate fate) {
    add("a", 20, 10);
    if (wasParked) {
      ParkedChain chain = ParkedChain.newBuilder().setEntity("a").setToken(20).build();
      queue.replay(Progress.newBuilder().addParked(chain).build());
    }
    queue.earlierOffers().beganReign(100, /* followsLostPast= */ true);
    queue.replay(QueueControl.newBuilder().setRetryParked(true).build());
    Answer.Builder answer = Answer.newBuilder().setVerdict(verdict);
    if (dataToken != null) {
      answer.setDataToken(dataToken);
    }

    Progress.Builder confirmed = Progress.newBuilder().addAllConfirmedRanges(List.of(0L, 0L));
    queue
        .earlierOffers()
        .giveUpBehind(entries().get(0), answer.build(), DATABASE)
        .ifPresent(confirmed::addEarlierGiveUps);
    queue.replay(confirmed.build());

    assertThat(queue.fates().of("a", Fates.Span.exactly(20))).isEqualTo(fate);
    assertThat(queue.repairNotes().lossesOf("a")).hasSize(fate == Fate.CONFIRMED ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource({"true, 10, true", "true, 20, false", "true, 30, false", "false, 10, false"})
  void aGiveUpThatAnOverrideForgotIsFoundEvenAfterTheImport(
      boolean overridden, long dataToken, boolean found) {
    add("a", 20, 10);
    queue.earlierOffers().beganReign(100, /* followsLostPast= */ overridden);
    queue = new ApplyQueue(tables, queue.image().get());
    queue.earlierOffers().beganReign(200, /* followsLostPast= */ false);
    Answer stale =
        Answer.newBuilder().setVerdict(Answer.Verdict.STALE).setDataToken(dataToken).build();
    Database neverRestored = DATABASE.toBuilder().clearRestoredThrough().build();

    assertThat(
            queue.earlierOffers().giveUpBehind(entries().get(0), stale, neverRestored).isPresent())
        .isEqualTo(found);
  }

  @ParameterizedTest
  @CsvSource({"false, false, LOST", "true, false, UNKNOWN", "false, true, UNKNOWN"})
  void whatALostPastHasPassedOverIsListedOnceAndAsSuch(boolean partly, boolean unsure, Fate fate) {
    add("a", 20, 10);
    ParkedChain chain = ParkedChain.newBuilder().setEntity("a").setToken(20).build();
    queue.replay(Progress.newBuilder().addParked(chain).build());
    queue.earlierOffers().beganReign(100, /* followsLostPast= */ true);
    Answer.Builder stale = Answer.newBuilder().setVerdict(Answer.Verdict.STALE).setDataToken(30);
    stale
        .addLostBuilder()
        .setAfter(10)
        .setThrough(20)
        .setPassedOver(true)
        .setPartly(partly)
        .setUnsure(unsure);

    assertThat(queue.earlierOffers().giveUpBehind(entries().get(0), stale.build(), DATABASE))
        .isEmpty();
    queue.replay(
        Progress.newBuilder()
            .addAllEarlierLosses(queue.fates().unnoted("a", stale.getLostList()))
            .build());

    assertThat(queue.fates().of("a", Fates.Span.exactly(20))).isEqualTo(fate);
    assertThat(queue.repairNotes().lossesOf("a"))
        .map(Loss::getCause)
        .containsExactly(Loss.Cause.PASSED_OVER);
    assertThat(queue.fates().unnoted("a", stale.getLostList())).isEmpty();
  }

  private QueueControl.Builder controlOfNow() {
    return QueueControl.newBuilder().setQueuedThrough(queue.earlierOffers().queuedThrough());
  }

  private void add(String entity, long token, long previous) {
    queue.add(
        QueueEntry.from(
            queue.line().end(),
            entity,
            token,
            StoredQueueEntry.newBuilder().setPrevious(previous).build()));
  }

  private List<QueueEntry> entries() {
    return queue.line().between(0, queue.line().end());
  }

  private List<Long> tokensThat(Predicate<Write> test) {
    return entries().stream().map(queue::toWrite).filter(test).map(Write::getToken).toList();
  }
}
