package io.fencepost.core.marks;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.marks.MarkReadings.Proof;
import io.fencepost.core.marks.MarkReadings.Question;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.LineageImage;
import io.fencepost.protocol.MarksReport;
import io.fencepost.protocol.ShardMark;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MarkReadingsTest {
  private static final long SECOND = 1_000_000_000;
  private static final Database RECORDS = Database.newBuilder().setId(1).setName("records").build();
  private static final Database LAB = Database.newBuilder().setId(2).setName("lab").build();
  private static final MarksReport READING = MarksReport.getDefaultInstance();

  private final MarkReadings readings = new MarkReadings();
  private final LineageImage.Builder known = LineageImage.newBuilder().addMarked(1).addMarked(2);
  private List<Database> listed = List.of(RECORDS, LAB);
  private long nowNanos;
  private long sinceNanos;
  private long lastHistory;
  private Proof proof = Proof.WITNESS;

  @Test
  void aLogMustReachTheBestMarkOfItsShardByTermAndThenByIndex() {
    answer(RECORDS, mark(3, 5), mark(9, 900).toBuilder().setShard(1).build());
    answer(LAB, mark(4, 20));

    assertThat(objection(4, 19).orElseThrow().getUnreachedIn()).isEqualTo("lab");
    assertThat(objection(3, 99).orElseThrow().getUnreachedIn()).isEqualTo("lab");
    assertThat(objection(4, 20)).isEmpty();
    assertThat(objection(5, 19)).isEmpty();
    assertThat(readings.furthest(new Question(0, known.build(), 0, 0, 5, 19), listed))
        .contains(mark(4, 20));
  }

  @Test
  void itWaitsForTheFirstDatabaseHoweverLongAndOneIsEnough() {
    fail(RECORDS);
    fail(LAB);
    nowNanos += 3_600 * SECOND;
    assertThat(objection(1, 1).orElseThrow().getUnreadList()).containsExactly("records", "lab");

    answer(LAB);
    assertThat(objection(1, 1)).as("After an answer without a mark").contains(unread(RECORDS));
    answer(LAB, mark(1, 1));
    assertThat(objection(1, 1)).isEmpty();
  }

  @Test
  void aNewAddressAccusesDisksButNeverVouchesForThem() {
    listed = List.of(RECORDS);
    fail(RECORDS);
    readings.foundElsewhere(RECORDS, List.of(), nowNanos, nowNanos);
    assertThat(objection(1, 1)).contains(unread(RECORDS));

    readings.foundElsewhere(RECORDS, List.of(mark(1, 2)), nowNanos, nowNanos);
    fail(RECORDS);
    assertThat(objection(1, 1).orElseThrow().getUnreachedIn()).isEqualTo("records");
    assertThat(objection(1, 2)).contains(unread(RECORDS));

    proof = Proof.GIVEN;
    assertThat(objection(1, 1).orElseThrow().getUnreachedIn()).isEqualTo("records");
    assertThat(objection(1, 2)).isEmpty();
    proof = Proof.ANY_DATABASE;
    assertThat(objection(1, 2)).as("While a majority has a sound replica").isEmpty();
  }

  @Test
  void norDoesOneThatWasListedDuringTheWait() {
    listed = List.of(RECORDS);
    fail(RECORDS);
    Database moved = RECORDS.toBuilder().setAddress("elsewhere:7500").build();
    listed = List.of(moved);
    answer(moved, mark(1, 2));
    answer(moved, mark(1, 2));
    assertThat(objection(1, 2)).contains(unread(RECORDS));

    sinceNanos = ++nowNanos;
    answer(moved, mark(1, 2));
    assertThat(objection(1, 2)).as("In a later wait").isEmpty();
  }

  @Test
  void anOldCopyAtANewAddressHidesNoMarkThatWasSeen() {
    listed = List.of(RECORDS);
    answer(RECORDS, mark(2, 9));

    readings.foundElsewhere(RECORDS, List.of(mark(1, 20)), nowNanos, nowNanos);

    assertThat(objection(1, 20).map(MarksReport::getUnreachedIn)).contains("records");
    answer(RECORDS, mark(2, 9));
    assertThat(objection(2, 9)).isEmpty();
  }

  @Test
  void aDatabaseThatWasPausedOrSilentEndsNoWaitAndIfAllWereOnlyAnOperatorDoes() {
    known.addPaused(RECORDS.getId());
    answer(RECORDS, mark(1, 1));
    fail(LAB);
    nowNanos += 3_600 * SECOND;
    assertThat(objection(1, 1)).contains(unread(LAB));

    known.clearPaused().addSilent(RECORDS.getId());
    assertThat(objection(1, 1)).contains(unread(LAB));

    known.addPaused(LAB.getId());
    answer(LAB, mark(1, 1));
    assertThat(objection(1, 1).orElseThrow().getUnmarked()).isTrue();

    proof = Proof.ANY_DATABASE;
    assertThat(objection(1, 1)).as("While a majority has a sound replica").isEmpty();
    proof = Proof.GIVEN;
    assertThat(objection(1, 1)).isEmpty();
  }

  @Test
  void oneThatNeverHadAMarkDoesNotStandInForThoseThatWereSilent() {
    known.clearMarked().addMarked(RECORDS.getId()).addSilent(RECORDS.getId());
    answer(RECORDS, mark(1, 1));
    answer(LAB);

    assertThat(objection(1, 1).orElseThrow().getUnmarked()).isTrue();
  }

  @Test
  void anOperatorsWordNeedsNoDatabaseButWaitsForTheReadsAndYieldsToAMark() {
    proof = Proof.GIVEN;
    fail(RECORDS);
    assertThat(objection(1, 1)).contains(READING);
    fail(LAB);
    assertThat(objection(1, 1)).isEmpty();

    answer(LAB, mark(1, 2));
    assertThat(objection(1, 1).orElseThrow().getUnreachedIn()).isEqualTo("lab");
  }

  @Test
  void aVoteHeedsEveryMarkThatComesInTimeAndNeedsNone() {
    answer(RECORDS, mark(2, 5));
    assertThat(objectionToVote(2, 5)).contains(READING);
    nowNanos += 2 * SECOND;
    assertThat(objectionToVote(2, 5)).isEmpty();
    assertThat(objectionToVote(2, 4).orElseThrow().getUnreachedIn()).isEqualTo("records");

    lastHistory = 5;
    assertThat(objectionToVote(2, 4)).as("After an override").isEmpty();
  }

  @Test
  void oneThatIsSlowIsWaitedForButNotForEver() {
    assertThat(readings.begin(LAB, 0, nowNanos)).isTrue();
    nowNanos += 3 * SECOND;
    answer(RECORDS);
    fail(RECORDS);
    answer(RECORDS, mark(1, 1));
    nowNanos = 14 * SECOND;
    assertThat(objection(1, 1)).contains(READING);

    nowNanos += SECOND;

    assertThat(objection(1, 1)).isEmpty();
    assertThat(readings.begin(LAB, 0, nowNanos)).as("Whether it is asked twice at once").isFalse();
  }

  @Test
  void anAnswerWithoutAMarkCutsNoOtherShort() {
    answer(RECORDS);
    nowNanos += 9 * SECOND;

    assertThat(objection(1, 1)).contains(READING);
  }

  @Test
  void ifNoListedDatabaseIsKnownToHaveAMarkAnyAnswerIsEnoughButOneIsNeeded() {
    known.clearMarked().addMarked(7);
    fail(RECORDS);
    assertThat(objection(1, 1)).contains(READING);
    fail(LAB);
    assertThat(objection(1, 1)).contains(unread(RECORDS, LAB));
    answer(LAB);
    assertThat(objection(1, 1)).isEmpty();

    listed = List.of();
    assertThat(objection(1, 1)).isEmpty();
  }

  @Test
  void aReadingFromBeforeTheDoubtAllowsNothing() {
    answer(RECORDS, mark(1, 1));
    answer(LAB, mark(1, 1));
    nowNanos += 60 * SECOND;
    sinceNanos = nowNanos;
    nowNanos += 2 * SECOND;

    assertThat(objection(1, 1)).contains(READING);
  }

  @Test
  void aHistoryForgivesTheMarksOfEarlierOnesOnly() {
    answer(RECORDS, mark(9, 9).toBuilder().setHistory(5).build());
    fail(LAB);

    known.setHistory(6);
    assertThat(objection(1, 1)).isEmpty();
    known.setHistory(5);
    assertThat(objection(1, 1)).isPresent();
    known.setHistory(4);
    assertThat(objection(1, 1)).isPresent();
  }

  @Test
  void noLogReachesAMarkOfAHistoryThatItsNodeNeverHeardOf() {
    answer(RECORDS, mark(1, 3).toBuilder().setHistory(5).build());
    fail(LAB);

    assertThat(objection(7, 90)).as("Before the node has heard of it").isPresent();
    lastHistory = 5;
    assertThat(objection(7, 90)).isEmpty();
  }

  private void answer(Database database, ShardMark... marks) {
    read(database, Optional.of(List.of(marks)));
  }

  private void fail(Database database) {
    read(database, Optional.empty());
  }

  private void read(Database database, Optional<List<ShardMark>> marks) {
    nowNanos += SECOND / 2;
    assertThat(readings.begin(database, 0, nowNanos)).isTrue();
    readings.ended(database, marks, nowNanos);
  }

  private Optional<MarksReport> objection(long term, long index) {
    return readings.objection(question(term, index), proof, listed, nowNanos);
  }

  private Optional<MarksReport> objectionToVote(long term, long index) {
    return readings.objectionToVote(question(term, index), listed, nowNanos);
  }

  private Question question(long term, long index) {
    return new Question(0, known.build(), lastHistory, sinceNanos, term, index);
  }

  private static MarksReport unread(Database... databases) {
    return MarksReport.newBuilder()
        .addAllUnread(Stream.of(databases).map(Database::getName).toList())
        .build();
  }

  private static ShardMark mark(long term, long index) {
    return ShardMark.newBuilder().setTerm(term).setIndex(index).build();
  }
}
