package io.fencepost.core.marks;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.LineageImage;
import io.fencepost.protocol.MarksReport;
import io.fencepost.protocol.ShardMark;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BinaryOperator;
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

  private static final Comparator<ShardMark> BY_PLACE =
      Comparator.comparingLong(ShardMark::getHistory)
          .thenComparingLong(ShardMark::getTerm)
          .thenComparingLong(ShardMark::getIndex);

  /** What it takes to believe disks that no mark shows to be old. */
  public enum Proof {
    /** An answer from one of the {@link Witnesses}, or from any database if there are none. */
    ANY_DATABASE,

    /** An answer from one of those, or an operator's word if there are none. */
    WITNESS,

    /** An operator's word. */
    OPERATOR,

    /** Nothing more, since that word was given. */
    GIVEN
  }

  /**
   * One replica's question.
   *
   * @param known what the disks say of the shard's history, and of the databases that were getting
   *     marks. They are in doubt, so they never excuse a wait.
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

  /**
   * It is an answer only if {@code marks} is present.
   *
   * @param newAtNanos when the database was last known to be listed at another address
   */
  private record Reading(
      long beganNanos, long endedNanos, Optional<List<ShardMark>> marks, OptionalLong newAtNanos) {}

  /** The listed address that was last tried, and when. */
  private record Place(String address, long triedNanos, OptionalLong newAtNanos) {}

  private final Map<Integer, Long> underWaySince = new HashMap<>();
  private final Map<Integer, Place> places = new HashMap<>();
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
    long beganNanos = requireNonNull(underWaySince.remove(id));
    Place last = places.get(id);
    OptionalLong newAtNanos = OptionalLong.empty();
    if (last != null) {
      boolean hasMoved = !last.address().equals(database.getAddress());
      newAtNanos = hasMoved ? OptionalLong.of(last.triedNanos()) : last.newAtNanos();
    }
    places.put(id, new Place(database.getAddress(), beganNanos, newAtNanos));
    Reading reading = new Reading(beganNanos, nowNanos, marks, newAtNanos);
    latest.put(id, reading);
    if (marks.isPresent()) {
      latestAnswer.put(id, reading);
    }
  }

  /**
   * For an answer from an address that is not listed yet. Without a mark of this cluster, nothing
   * shows that it is that database. It may be an old copy, so no mark that was seen goes back, and
   * it is no witness for disks that may be as old.
   */
  public void foundElsewhere(
      Database database, List<ShardMark> marks, long beganNanos, long nowNanos) {
    if (!marks.isEmpty()) {
      Map<Integer, ShardMark> furthest =
          Stream.concat(marks.stream(), marksSeenIn(database))
              .collect(toMap(ShardMark::getShard, mark -> mark, BinaryOperator.maxBy(BY_PLACE)));
      Reading reading =
          new Reading(
              beganNanos,
              nowNanos,
              Optional.of(List.copyOf(furthest.values())),
              OptionalLong.of(beganNanos));
      latest.put(database.getId(), reading);
      latestAnswer.put(database.getId(), reading);
    }
  }

  /** Empty if the election may go ahead. Otherwise why not. No proof outweighs a mark. */
  public Optional<MarksReport> objection(
      Question question, Proof proof, List<Database> databases, long nowNanos) {
    boolean allEnded = haveAllEnded(question, databases);
    boolean waitedEnough = allEnded || nowNanos - question.sinceNanos() >= GRACE_NANOS;
    return unreached(question, databases, mark -> true)
        .or(() -> lackOf(proof, question, databases, waitedEnough))
        .or(() -> waitedEnough ? Optional.empty() : Optional.of(MarksReport.getDefaultInstance()));
  }

  private Optional<MarksReport> lackOf(
      Proof proof, Question question, List<Database> databases, boolean waitedEnough) {
    MarksReport.Builder report = MarksReport.newBuilder();
    if (proof == Proof.OPERATOR) {
      return Optional.of(report.setConfirmationDemanded(true).build());
    } else if (proof == Proof.GIVEN || databases.isEmpty()) {
      return Optional.empty();
    }
    List<Database> witnesses = Witnesses.among(databases, question.known());
    if (witnesses.isEmpty() && proof == Proof.WITNESS) {
      return Optional.of(report.setUnmarked(true).build());
    }
    List<Database> asked = witnesses.isEmpty() ? databases : witnesses;
    Predicate<Database> hasAnswered = it -> hasAnswered(it, question, proof);
    if (waitedEnough) {
      asked.stream().filter(hasAnswered.negate()).forEach(it -> report.addUnread(it.getName()));
    }
    return isVouchedFor(question, asked, hasAnswered)
        ? Optional.empty()
        : Optional.of(report.build());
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

  /** An address that the disks do not know can accuse them, but is no witness for them. */
  private boolean hasAnswered(Database database, Question question, Proof proof) {
    Reading answer = latestAnswer.get(database.getId());
    return answer != null
        && isFresh(answer, question)
        && (proof != Proof.WITNESS
            || !Witnesses.hasMoved(database, question.known())
                && answer.newAtNanos().stream()
                    .allMatch(nanos -> nanos - question.sinceNanos() < 0));
  }

  /** An answer without a mark does not count while a database that has had one is silent. */
  private boolean isVouchedFor(
      Question question, List<Database> witnesses, Predicate<Database> hasAnswered) {
    LineageImage known = question.known();
    boolean anyAnswered = false;
    boolean aMarkIsUnread = false;
    for (Database witness : witnesses) {
      if (!hasAnswered.test(witness)) {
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
    return marksSeenIn(database).filter(mark -> mark.getShard() == question.shard()).findAny();
  }

  private Stream<ShardMark> marksSeenIn(Database database) {
    return Stream.ofNullable(latestAnswer.get(database.getId()))
        .flatMap(answer -> answer.marks().orElseThrow().stream());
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
