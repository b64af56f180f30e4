package io.fencepost.targets;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.GAP;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.Finding.Level;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.SeenRow;
import io.fencepost.protocol.SeenRows;
import io.fencepost.protocol.Write;
import io.fencepost.protocol.Write.Kind;
import io.fencepost.targets.jdbc.Offers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What every {@link Target} must do. Each kind of database extends this. */
@Timeout(120)
public abstract class TargetConformance extends TargetFixture {
  private static final int COURIERS = 4;
  private static final int ENTITIES = 50;
  private static final int ROUNDS = 40;

  @Test
  void appliesEachWriteThatFollowsTheLast() {
    assertThat(offer(write("a", 5, 0))).containsExactly(answer(APPLIED, 5));
    assertThat(offer(write("a", 9, 5))).containsExactly(answer(APPLIED, 9));
    assertThat(valueOf("a")).isEqualTo("9");
  }

  @Test
  void aRepairHoldsOnlyForTheTokenAndTheValueThatItSaw() {
    offer(write("a", 1, 0, "1"));
    SeenRow seen = SeenRows.of(target.read(List.of("a"), true).join().get(0));
    Write repair = of(Kind.RESTORE, write("a", 9, 0, "9")).toBuilder().setSeen(seen).build();

    if (givesValuesBack()) {
      offer(of(Kind.RESTORE, write("a", 1, 0, "7")));
      assertThat(offer(repair).get(0).getVerdict()).isEqualTo(Verdict.ROW_CHANGED);
    }
    offer(write("a", 2, 1, "1"));

    assertThat(offer(repair).get(0).getVerdict()).isEqualTo(GAP);
    assertThat(valueOf("a")).isEqualTo("1");
  }

  @Test
  void aFirstWriteOfAnyKindLeavesARowThatWasNeverAdopted() {
    if (!givesValuesBack()) {
      return; // Only the department's own SQL knows where its rows are.
    }
    offer(of(Kind.RESTORE, write("a", 0, 0, "\"nuts\"")));

    for (Kind kind : List.of(Kind.UPDATE, Kind.TOKEN_ONLY, Kind.RESTORE)) {
      for (String value : List.of("5", "")) {
        assertThat(offer(first(of(kind, write("a", 5, 0, value))), write("a", 6, 5)))
            .extracting(Answer::getVerdict)
            .containsExactly(Verdict.UNADOPTED, GAP);
      }
    }
    assertThat(offer(first(write("a", 5, 0)), first(write("b", 5, 0)), write("b", 6, 5)))
        .extracting(Answer::getToken)
        .containsExactly(0L, 5L, 6L);
    assertThat(valueOf("a")).isEqualTo("\"nuts\"");

    assertThat(offer(write("a", 5, 0))).as("after adoption").containsExactly(answer(APPLIED, 5));
    assertThat(offer(first(write("b", 5, 0)), first(of(Kind.RESTORE, write("b", 7, 0)))))
        .containsExactly(answer(STALE, 6), answer(APPLIED, 7));
  }

  @Test
  void tellsHowOldItsDataIsFromAGiveUpUntilTheNextPart() {
    if (!givesValuesBack()) {
      return;
    }
    offer(write("a", 2, 0), write("b", 2, 0), write("c", 2, 0), write("d", 2, 0));
    offer(givenUp("a", 3, 2), givenUp("b", 3, 2), givenUp("c", 3, 2), givenUp("never", 3, 0));
    offer(givenUp("a", 4, 3), write("b", 4, 3), of(Kind.RESTORE, write("c", 3, 0)));

    assertThat(target.read(List.of("a", "b", "c", "d", "never"), true).join())
        .map(it -> it.hasDataToken() ? it.getDataToken() : -1)
        .containsExactly(2L, -1L, -1L, -1L, 0L);
  }

  @Test
  void aRepairThatMovesOnlyTheTokenLeavesTheDataAsOldAsItWas() {
    if (!givesValuesBack()) {
      return;
    }
    offer(write("a", 2, 0), write("b", 2, 0));
    offer(givenUp("a", 3, 2));
    offer(
        givenUp("a", 5, 3).toBuilder().setRepair(true).build(),
        givenUp("b", 5, 2).toBuilder().setRepair(true).build());

    assertThat(target.read(List.of("a", "b"), true).join())
        .map(it -> it.getToken() + " " + (it.hasDataToken() ? it.getDataToken() : "none"))
        .containsExactly("5 2", "5 none");
  }

  private static Write givenUp(String entity, long token, long previous) {
    return of(Kind.TOKEN_ONLY, write(entity, token, previous, ""));
  }

  @Test
  void tellsItsHighestToken() {
    assertThat(target.highestToken(100).join()).isZero();
    offer(write("a", 5, 0), write("b", 9, 0, ""), write("c", 7, 0), write("d", 100, 0));
    assertThat(target.highestToken(100).join()).isEqualTo(9);
  }

  @Test
  void refusesARepeatAndAnOlderToken() {
    offer(write("a", 5, 0));
    assertThat(offer(write("a", 5, 0, "\"repeat\""), write("a", 4, 5), write("a", 5, 5)))
        .containsExactly(staleWithAnotherValue(5), answer(STALE, 5), answer(STALE, 5));
    assertThat(valueOf("a")).isEqualTo("5");
  }

  @Test
  void tellsARepeatFromAnotherUpdateWithTheSameToken() {
    offer(write("a", 5, 0), write("b", 5, 0), write("gone", 4, 0), write("gone", 5, 4, ""));
    assertThat(offer(write("a", 5, 0), write("gone", 4, 0), write("gone", 5, 4, "")))
        .containsOnly(answer(STALE, 5));
    assertThat(offer(of(Kind.TOKEN_ONLY, write("a", 5, 0, "")))).containsOnly(answer(STALE, 5));

    assertThat(offer(write("a", 5, 0, "50"), write("b", 5, 0, ""), write("gone", 5, 4)))
        .containsOnly(staleWithAnotherValue(5));
    assertThat(offer(write("a", 5, 0, "50"), write("a", 6, 5), write("a", 6, 5)))
        .containsExactly(staleWithAnotherValue(5), answer(APPLIED, 6), answer(STALE, 6));
  }

  private Answer staleWithAnotherValue(long token) {
    return answer(STALE, token).toBuilder().setHoldsOther(givesValuesBack()).build();
  }

  @Test
  void aNewerWriteCannotOvertakeItsPredecessor() {
    assertThat(offer(write("a", 7, 5))).containsExactly(answer(GAP, 0));
    assertThat(valueOf("a")).isEmpty();
    assertThat(offer(write("a", 5, 0), write("a", 7, 5)))
        .containsExactly(answer(APPLIED, 5), answer(APPLIED, 7));
  }

  @Test
  void aNewerWriteThatMissedAnUpdateIsAGap() {
    offer(write("a", 5, 0), write("a", 7, 5));
    assertThat(offer(write("a", 9, 5))).containsExactly(answer(GAP, 7));
  }

  @Test
  void takesABatchInOrderAndReportsTheTokenAfterEachWrite() {
    assertThat(
            offer(
                write("a", 1, 0),
                write("b", 2, 0),
                write("a", 4, 3),
                write("a", 3, 1),
                write("a", 1, 0),
                write("a", 4, 3)))
        .containsExactly(
            answer(APPLIED, 1),
            answer(APPLIED, 2),
            answer(GAP, 1),
            answer(APPLIED, 3),
            answer(STALE, 3),
            answer(APPLIED, 4));
    assertThat(offer()).isEmpty();
  }

  @Test
  void deletingAValueKeepsItsToken() {
    offer(write("a", 5, 0), write("a", 6, 5, ""));
    assertThat(valueOf("a")).isEmpty();
    assertThat(offer(write("a", 5, 0), write("a", 7, 6)))
        .containsExactly(answer(STALE, 6), answer(APPLIED, 7));
  }

  @Test
  void keysThatLookAlikeAreDifferentEntities() {
    assertThat(offer(write("e", 1, 0), write("E", 1, 0), write("é", 1, 0), write("e ", 1, 0)))
        .containsOnly(answer(APPLIED, 1));
  }

  @Test
  void keysAndValuesThatLookLikeSqlOrNeedEscapingAreJustData() {
    List<String> keys =
        List.of("'; DROP TABLE x; --", "\\", "{\"a\",b}", "NULL", "?", "\1\3", "😀");
    String value = "{\"z\":\"');--\\\\ \\u0000 😀\",\"a\":[1.50,12345678901234567890123]}";
    for (int token = 1; token <= 2; token++) {
      for (String key : keys) {
        assertThat(offer(write(key, token, token - 1, value))).containsOnly(answer(APPLIED, token));
        assertThat(valueOf(key)).isEqualTo(value);
      }
    }
    assertThat(pageAll(3)).extracting(HeldRow::getEntity).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void anUpdateThatWasGivenUpAdvancesTheTokenAndLeavesTheValue() {
    assertThat(
            offer(
                write("a", 1, 0),
                of(Kind.TOKEN_ONLY, write("a", 2, 1)),
                of(Kind.TOKEN_ONLY, write("a", 4, 3)),
                of(Kind.TOKEN_ONLY, write("new", 3, 0))))
        .containsExactly(
            answer(APPLIED, 1), answer(APPLIED, 2), answer(GAP, 2), answer(APPLIED, 3));
    assertThat(valueOf("a")).isEqualTo("1");
    assertThat(valueOf("new")).isEmpty();
    assertThat(offer(write("a", 5, 2), write("new", 5, 3))).containsOnly(answer(APPLIED, 5));
  }

  @Test
  void anUpdateThatWasGivenUpIsReadAndListedWithItsToken() {
    offer(write("a", 1, 0), write("c", 1, 0), write("d", 1, 0));
    offer(of(Kind.TOKEN_ONLY, write("b", 2, 0)), of(Kind.TOKEN_ONLY, write("c", 3, 1)));
    List<String> entities = List.of("a", "b", "c", "d");
    List<HeldRow> rows = target.read(entities, false).join();
    assertThat(rows).extracting(HeldRow::getToken).containsExactly(1L, 2L, 3L, 1L);
    assertThat(target.highestToken(99).join()).isEqualTo(3);
    assertThat(pageAll(2)).containsExactlyInAnyOrderElementsOf(target.read(entities, true).join());
  }

  @Test
  void aRestoreThatComesAgainIsStale() {
    offer(write("gone", 1, 0));
    Write[] page = {of(Kind.RESTORE, write("a", 4, 0)), of(Kind.RESTORE, write("gone", 4, 0, ""))};
    assertThat(offer(page)).containsOnly(answer(APPLIED, 4));
    assertThat(offer(page)).containsOnly(answer(STALE, 4));
  }

  @Test
  void aRestoreSkipsGapsAndRepairsAValueButNeverGoesBack() {
    // Where only tokens can be read, nothing says that a value under the right token is wrong.
    boolean repairs = givesValuesBack();
    offer(write("a", 5, 0), write("gone", 1, 0));
    assertThat(
            offer(
                of(Kind.RESTORE, write("a", 9, 0)),
                of(Kind.RESTORE, write("a", 9, 0, "99")),
                of(Kind.RESTORE, write("a", 8, 0)),
                of(Kind.RESTORE, write("gone", 4, 0, "")),
                of(Kind.RESTORE, write("adopted", 0, 0, "7"))))
        .containsExactly(
            answer(APPLIED, 9),
            answer(repairs ? APPLIED : STALE, 9),
            answer(STALE, 9),
            answer(APPLIED, 4),
            answer(repairs ? APPLIED : STALE, 0));
    assertThat(Stream.of("a", "gone", "adopted").map(this::valueOf))
        .containsExactly(repairs ? "99" : "9", "", repairs ? "7" : "");
    assertThat(offer(write("adopted", 3, 0))).containsExactly(answer(APPLIED, 3));
  }

  @Test
  void readsOneRowForEachEntityInTheOrderAsked() {
    assertThat(target.read(List.of("a"), false).join())
        .extracting(HeldRow::getToken)
        .containsExactly(0L);
    offer(write("a", 5, 0), write("gone", 6, 0), write("gone", 7, 6, ""));
    List<String> entities = List.of("gone", "never", "a", "A", "a");
    List<HeldRow> rows = target.read(entities, true).join();
    assertThat(rows).extracting(HeldRow::getEntity).isEqualTo(entities);
    assertThat(rows).extracting(HeldRow::getToken).containsExactly(7L, 0L, 5L, 0L, 5L);
    assertThat(rows).extracting(HeldRow::hasValue).containsOnly(givesValuesBack());
    assertThat(target.read(entities, false).join()).noneMatch(HeldRow::hasValue);
    if (givesValuesBack()) {
      ByteString five = ByteString.copyFromUtf8("5");
      assertThat(rows)
          .map(row -> target.matches(five, row.getValue()))
          .containsExactly(false, false, true, false, true);
      assertThat(target.matches(ByteString.EMPTY, rows.get(0).getValue())).isTrue();
    }
  }

  @Test
  void pagesListEachEntityOnceAndTheDeletedOnesToo() {
    assertThat(pageAll(7)).isEmpty();
    List<String> entities = IntStream.range(0, 40).mapToObj(i -> "e" + i).toList();
    offer(entities.stream().map(entity -> write(entity, 1, 0)).toArray(Write[]::new));
    offer(write("e3", 2, 1, ""), write("e4", 2, 1, ""), write("e4", 3, 2), write("gap", 2, 1));
    assertThat(pageAll(7))
        .isEqualTo(target.read(pageAll(5).stream().map(HeldRow::getEntity).toList(), true).join());
    assertThat(pageAll(7))
        .extracting(HeldRow::getEntity)
        .containsExactlyInAnyOrderElementsOf(entities);
  }

  @Test
  void aCheckFindsNoProblemAndChangesNothing() {
    assertThat(target.check().join())
        .isNotEmpty()
        .allMatch(found -> found.getLevel() == Level.GOOD);
    assertThat(pageAll(7)).isEmpty();
    offer(write("a", 5, 0));
    assertThat(target.check().join()).allMatch(found -> found.getLevel() == Level.GOOD);
    assertThat(pageAll(7)).hasSize(1);
  }

  @Test
  void aRejectedWriteHarmsNoOtherInItsBatch() {
    List<Answer> answers = offer(write("a", 0, 0), write("", 1, 0), write("a", 1, 0));
    assertThat(answers).extracting(Answer::getVerdict).containsExactly(REJECTED, REJECTED, APPLIED);
    assertThat(answers.get(0).getMessage()).isNotEmpty();
  }

  @Test
  void takesTheLargestKeysTokensAndValues() {
    String value = '"' + "v".repeat(Limits.MAX_PART_BYTES - 2) + '"';
    String prefix = "k".repeat(Limits.MAX_KEY_BYTES - 1);
    long token = Limits.TOKEN_LIMIT - 1;
    Write[] batch =
        IntStream.range(0, 9)
            .mapToObj(i -> write(prefix + i, token, 0, value))
            .toArray(Write[]::new);
    assertThat(offer(batch)).hasSize(9).containsOnly(answer(APPLIED, token));
    assertThat(valueOf(prefix + 8)).isEqualTo(value);
  }

  @Test
  void aHostileValueIsKeptExactlyOrRejectedAndHarmsNoOther() {
    for (int i = 0; i < HostileValues.ALL.size(); i++) {
      String value = HostileValues.ALL.get(i);
      List<Answer> answers = offer(write("e" + i, 1, 0, value), write("other", i + 1, i));
      assertThat(answers.get(1)).isEqualTo(answer(APPLIED, i + 1));
      if (answers.get(0).getVerdict() == APPLIED) {
        assertThat(valueOf("e" + i)).isEqualTo(asKept(value));
      } else {
        assertThat(answers.get(0).getVerdict()).isEqualTo(REJECTED);
        assertThat(answers.get(0).getMessage()).doesNotContain("java.lang.");
        assertThat(valueOf("e" + i)).isEmpty();
      }
    }
  }

  @Test
  void couriersThatRaceWithTheSameWritesApplyEachExactlyOnce() {
    Multiset<Write> applied = ConcurrentHashMultiset.create();
    ExecutorService couriers = Executors.newFixedThreadPool(COURIERS);
    try {
      IntStream.range(0, COURIERS)
          .mapToObj(seed -> CompletableFuture.runAsync(() -> deliverAll(seed, applied), couriers))
          .toList()
          .forEach(CompletableFuture::join);
    } finally {
      couriers.shutdownNow();
    }
    assertThat(applied.size()).isEqualTo(ENTITIES * ROUNDS);
    assertThat(applied.elementSet()).hasSize(ENTITIES * ROUNDS);
    for (int entity = 0; entity < ENTITIES; entity++) {
      assertThat(valueOf("e" + entity)).isEqualTo(Integer.toString(ROUNDS));
    }
  }

  @Test
  void losingTheRaceForAnEntitysFirstRowIsStaleAndNoRejection() {
    for (int entity = 0; entity < ENTITIES; entity++) {
      List<Write> first = List.of(write("e" + entity, 1, 0));
      var calls = Stream.generate(() -> new Offers().deliver(target, first)).limit(3).toList();
      assertThat(calls)
          .map(call -> call.join().get(0))
          .containsExactlyInAnyOrder(answer(APPLIED, 1), answer(STALE, 1), answer(STALE, 1));
    }
  }

  @Test
  void ofRivalSuccessorsInFlightTogetherExactlyOneIsApplied() {
    List<CompletableFuture<List<Answer>>> calls =
        IntStream.rangeClosed(1, 100)
            .mapToObj(token -> new Offers().deliver(target, List.of(write("a", token, 0))))
            .toList();
    List<Answer> answers = calls.stream().map(call -> call.join().get(0)).toList();
    long winner = Long.parseLong(valueOf("a"));
    assertThat(answers).filteredOn(answer -> answer.getVerdict() == APPLIED).hasSize(1);
    assertThat(answers).extracting(Answer::getToken).containsOnly(winner);
  }

  @Test
  void anOutageFailsTheCallAndARestartForgetsNothing() throws Exception {
    offer(write("a", 5, 0), write("deleted", 6, 0, ""));
    stopDatabase();
    assertThatThrownBy(() -> offer(write("a", 7, 5))).isInstanceOf(CompletionException.class);
    assertThat(target.check().join()).anyMatch(found -> found.getLevel() == Level.PROBLEM);
    startDatabase();
    await().atMost(Duration.ofSeconds(60)).ignoreExceptions().until(() -> offer().isEmpty());
    assertThat(valueOf("a")).isEqualTo("5");
    assertThat(offer(write("a", 5, 0), write("deleted", 3, 0), write("a", 7, 5)))
        .containsExactly(answer(STALE, 5), answer(STALE, 6), answer(APPLIED, 7));
  }

  /** Shuffles each round, so that a database that locks rows must cope with any order. */
  private void deliverAll(int seed, Multiset<Write> applied) {
    Random random = new Random(seed);
    try (Target own = connect()) {
      for (int token = 1; token <= ROUNDS; token++) {
        List<Write> batch = new ArrayList<>();
        for (int entity = 0; entity < ENTITIES; entity++) {
          batch.add(write("e" + entity, token, token - 1));
        }
        Collections.shuffle(batch, random);
        List<Answer> answers = new Offers().deliver(own, batch).join();
        for (int i = 0; i < batch.size(); i++) {
          assertThat(answers.get(i).getVerdict()).isIn(APPLIED, STALE);
          assertThat(answers.get(i).getToken()).isGreaterThanOrEqualTo(token);
          if (answers.get(i).getVerdict() == APPLIED) {
            applied.add(batch.get(i));
          }
        }
      }
    }
  }

  public static Write first(Write write) {
    return write.toBuilder().setFirst(true).build();
  }

  public static Write of(Kind kind, Write write) {
    return write.toBuilder().setKind(kind).build();
  }

  /** A write whose value is its own token. */
  public static Write write(String entity, long token, long previous) {
    return write(entity, token, previous, Long.toString(token));
  }

  public static Write write(String entity, long token, long previous, String value) {
    return Write.newBuilder()
        .setEntity(entity)
        .setToken(token)
        .setPrevious(previous)
        .setValue(ByteString.copyFromUtf8(value))
        .build();
  }

  public static Answer answer(Verdict verdict, long token) {
    return Answer.newBuilder().setVerdict(verdict).setToken(token).build();
  }
}
