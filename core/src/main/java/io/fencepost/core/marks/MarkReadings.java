package io.fencepost.core.marks;

import static java.util.Objects.requireNonNull;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.LineageImage;
import io.fencepost.protocol.MarksReport;
import io.fencepost.protocol.ShardMark;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the databases have said of their marks, by which a node decides whether a shard may elect a
 * leader after most of its replicas have restarted. A mark names a committed entry, so no rightful
 * leader lacks it. All the node's shards share one of these, and its owner guards it.
 */
public final class MarkReadings {
  private static final long REREAD_NANOS = 500_000_000;

  /** How long the slower databases are waited for, once one has shown a mark of the shard. */
  private static final long GRACE_NANOS = 1_000_000_000;

  /**
   * One replica's question.
   *
   * @param known what its disk says of the shard's history, and of the databases that had marks
   * @param lastHistory the latest that its node has heard of
   * @param sinceNanos when it began to doubt. A reading from before that may lack the latest mark.
   * @param logTerm with {@code logIndex}, the end of the best log among the shard's replicas
   */
  public record Question(
      int shard,
      LineageImage known,
      long lastHistory,
      long sinceNanos,
      long logTerm,
      long logIndex) {}

  /** It is an answer only if {@code marks} is present. */
  private record Reading(long beganNanos, long endedNanos, Optional<List<ShardMark>> marks) {}

  private final Map<Integer, Long> underWaySince = new HashMap<>();
  private final Map<Integer, Reading> latest = new HashMap<>();
  private final Map<Integer, Reading> latestAnswer = new HashMap<>();

  /** For each database, when it gave the first of an unbroken series of answers. */
  private final Map<Integer, Long> answeringSince = new HashMap<>();

  /** Says whether it is time to read that database. If so, {@link #ended} must follow. */
  public boolean begin(Database database, long nowNanos) {
    Reading last = latest.get(database.getId());
    return (last == null || nowNanos - last.endedNanos() >= REREAD_NANOS)
        && underWaySince.putIfAbsent(database.getId(), nowNanos) == null;
  }

  /** The marks are empty if the database could not be reached. */
  public void ended(Database database, Optional<List<ShardMark>> marks, long nowNanos) {
    int id = database.getId();
    Reading reading = new Reading(requireNonNull(underWaySince.remove(id)), nowNanos, marks);
    latest.put(id, reading);
    if (marks.isPresent()) {
      latestAnswer.put(id, reading);
      answeringSince.putIfAbsent(id, nowNanos);
    } else {
      answeringSince.remove(id);
    }
  }

  /** Empty if the election may go ahead. Otherwise why not. */
  public Optional<MarksReport> objection(
      Question question, List<Database> databases, long nowNanos) {
    boolean allEnded = true;
    boolean anyAnswered = false;
    boolean graceIsOver = false;
    for (Database database : databases) {
      Reading answer = latestAnswer.get(database.getId());
      Optional<ShardMark> mark = Optional.ofNullable(answer).flatMap(it -> markIn(it, question));
      if (mark.isPresent() && isBeyondLog(mark.get(), question)) {
        return Optional.of(MarksReport.newBuilder().setUnreachedIn(database.getName()).build());
      }
      allEnded &= isFresh(latest.get(database.getId()), question);
      anyAnswered |= isFresh(answer, question);
      graceIsOver |=
          isFresh(answer, question)
              && mark.isPresent()
              && nowNanos - answeringSince.getOrDefault(database.getId(), nowNanos) >= GRACE_NANOS;
    }
    boolean anyHadMarks =
        databases.stream().anyMatch(it -> question.known().getMarkedList().contains(it.getId()));
    boolean heardEnough =
        allEnded
            ? anyAnswered || !anyHadMarks
            : graceIsOver && nowNanos - question.sinceNanos() >= GRACE_NANOS;
    return heardEnough
        ? Optional.empty()
        : Optional.of(MarksReport.newBuilder().setUnread(allEnded).build());
  }

  /** The furthest place in the shard's log that any database has shown a mark of. */
  public Optional<ShardMark> furthest(Question question, List<Database> databases) {
    return databases.stream()
        .flatMap(database -> Stream.ofNullable(latestAnswer.get(database.getId())))
        .flatMap(answer -> markIn(answer, question).stream())
        .max(Comparator.comparingLong(ShardMark::getTerm).thenComparingLong(ShardMark::getIndex));
  }

  private static boolean isFresh(@Nullable Reading reading, Question question) {
    return reading != null && reading.beganNanos() - question.sinceNanos() >= 0;
  }

  /** Other shards' marks are places in other logs. A leader judges those. */
  private static Optional<ShardMark> markIn(Reading answer, Question question) {
    return answer.marks().orElseThrow().stream()
        .filter(mark -> mark.getShard() == question.shard())
        .filter(mark -> mark.getHistory() >= question.known().getHistory())
        .findAny();
  }

  /** Each history counts its terms anew, so no place in an earlier one reaches a later one. */
  private static boolean isBeyondLog(ShardMark mark, Question question) {
    if (mark.getHistory() > Math.max(question.lastHistory(), question.known().getHistory())) {
      return true;
    }
    return mark.getTerm() != question.logTerm()
        ? mark.getTerm() > question.logTerm()
        : mark.getIndex() > question.logIndex();
  }
}
