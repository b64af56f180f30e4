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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the databases have said of their marks, by which a node decides whether a shard may elect a
 * leader after most of its replicas have restarted. A mark names a committed entry, so no rightful
 * leader lacks it. All the node's shards share one of these, and its owner guards it.
 */
public final class MarkReadings {
  private static final long REREAD_NANOS = 500_000_000;

  /** How long a read that hangs is waited for, once another database has vouched for the disks. */
  private static final long GRACE_NANOS = 15_000_000_000L;

  /** How long a vote waits for the databases, if no disk is in doubt. */
  private static final long GLANCE_NANOS = 2_000_000_000;

  /**
   * One replica's question.
   *
   * @param known what its disk says of the shard's history, and of the databases that had marks or
   *     were paused. That disk is in doubt, so it never excuses a wait.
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

  /**
   * Says whether it is time to read that database, for one who has doubted since then. If so,
   * {@link #ended} must follow.
   */
  public boolean begin(Database database, long sinceNanos, long nowNanos) {
    Reading last = latest.get(database.getId());
    return (last == null
            || last.beganNanos() - sinceNanos < 0
            || nowNanos - last.endedNanos() >= REREAD_NANOS)
        && underWaySince.putIfAbsent(database.getId(), nowNanos) == null;
  }

  /** The marks are empty if the database could not be reached. */
  public void ended(Database database, Optional<List<ShardMark>> marks, long nowNanos) {
    int id = database.getId();
    Reading reading = new Reading(requireNonNull(underWaySince.remove(id)), nowNanos, marks);
    latest.put(id, reading);
    if (marks.isPresent()) {
      latestAnswer.put(id, reading);
    }
  }

  /** Empty if the election may go ahead. Otherwise why not. */
  public Optional<MarksReport> objection(
      Question question, List<Database> databases, long nowNanos) {
    boolean allEnded = haveAllEnded(question, databases);
    boolean heardEnough =
        isVouchedFor(question, databases)
            && (allEnded || nowNanos - question.sinceNanos() >= GRACE_NANOS);
    return unreached(question, databases, mark -> true)
        .or(
            () ->
                heardEnough
                    ? Optional.empty()
                    : Optional.of(MarksReport.newBuilder().setUnread(allEnded).build()));
  }

  /**
   * The same for the vote of a replica that has merely been away. No disk is in doubt then, so no
   * database need answer, and an override or an upgrade that was rolled back has left no mark that
   * counts.
   */
  public Optional<MarksReport> objectionToVote(
      Question question, List<Database> databases, long nowNanos) {
    boolean heardEnough =
        haveAllEnded(question, databases) || nowNanos - question.sinceNanos() >= GLANCE_NANOS;
    return unreached(
            question,
            databases,
            mark -> mark.getHistory() >= question.lastHistory() && mark.getIdleSince() == 0)
        .or(() -> heardEnough ? Optional.empty() : Optional.of(MarksReport.getDefaultInstance()));
  }

  private Optional<MarksReport> unreached(
      Question question, List<Database> databases, Predicate<ShardMark> counts) {
    return databases.stream()
        .filter(
            it ->
                markIn(it, question)
                    .filter(counts)
                    .filter(mark -> isBeyondLog(mark, question))
                    .isPresent())
        .findFirst()
        .map(it -> MarksReport.newBuilder().setUnreachedIn(it.getName()).build());
  }

  private boolean haveAllEnded(Question question, List<Database> databases) {
    return databases.stream().allMatch(it -> isFresh(latest.get(it.getId()), question));
  }

  /**
   * A paused database gets no marks, so its answer counts only if there is no other kind. Nor does
   * an answer without a mark, while a database that has had one is silent.
   */
  private boolean isVouchedFor(Question question, List<Database> databases) {
    LineageImage known = question.known();
    List<Database> unpaused =
        databases.stream().filter(it -> !known.getPausedList().contains(it.getId())).toList();
    boolean anyAnswered = databases.isEmpty();
    boolean aMarkIsUnread = false;
    for (Database witness : unpaused.isEmpty() ? databases : unpaused) {
      if (!isFresh(latestAnswer.get(witness.getId()), question)) {
        aMarkIsUnread |= known.getMarkedList().contains(witness.getId());
      } else if (markOfAnyHistoryIn(witness, question).isPresent()) {
        return true;
      } else {
        anyAnswered = true;
      }
    }
    return anyAnswered && !aMarkIsUnread;
  }

  /** The furthest place in the shard's log that any database has shown a mark of. */
  public Optional<ShardMark> furthest(Question question, List<Database> databases) {
    return databases.stream()
        .flatMap(database -> markIn(database, question).stream())
        .max(Comparator.comparingLong(ShardMark::getTerm).thenComparingLong(ShardMark::getIndex));
  }

  private static boolean isFresh(@Nullable Reading reading, Question question) {
    return reading != null && reading.beganNanos() - question.sinceNanos() >= 0;
  }

  /** Other shards' marks are places in other logs. A leader judges those. */
  private Optional<ShardMark> markOfAnyHistoryIn(Database database, Question question) {
    return Stream.ofNullable(latestAnswer.get(database.getId()))
        .flatMap(answer -> answer.marks().orElseThrow().stream())
        .filter(mark -> mark.getShard() == question.shard())
        .findAny();
  }

  private Optional<ShardMark> markIn(Database database, Question question) {
    return markOfAnyHistoryIn(database, question)
        .filter(mark -> mark.getHistory() >= question.known().getHistory());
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
