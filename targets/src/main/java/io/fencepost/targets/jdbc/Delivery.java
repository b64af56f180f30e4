package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.Write;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Answers one batch, in one transaction if all goes well. If the database rejects it, each half is
 * tried in a transaction of its own, which also finds a constraint that fails only at commit.
 * {@link Suspects} take their turns afterwards, and get no answer if they fail again.
 */
final class Delivery {
  /** Well within MariaDB's and MySQL's default packet. */
  private static final int FULL_BYTES = 2 << 20;

  /** After this long, what is settled is reported, or a slow batch might fail for ever. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(Calls.DEADLINE_SECONDS) / 2;

  /** A conflict that comes this often is no accident. */
  private static final int MAX_CONFLICTS = 20;

  private final Dialect dialect;
  private final Way way;
  private final Stride stride;
  private final Suspects suspects;
  private final Function<SQLException, String> words;

  /** For each of {@link #writes}, its place in the batch. */
  private final List<Integer> places = new ArrayList<>();

  /** Where each turn ends in {@link #writes}. */
  private final List<Integer> turnEnds = new ArrayList<>();

  /** In the order of their turns. */
  private final List<Write> writes;

  private final int batchSize;
  private final List<Answer> answers = new ArrayList<>();
  private final long startNanos = System.nanoTime();

  /** The answers beyond these rest on a transaction that was rolled back, and so never synced. */
  private int durableAnswers;

  private int turn;
  private int conflicts;

  Delivery(
      Dialect dialect,
      Way way,
      Stride stride,
      Suspects suspects,
      Function<SQLException, String> words,
      List<Write> batch) {
    this.dialect = dialect;
    this.way = way;
    this.stride = stride;
    this.suspects = suspects;
    this.words = words;
    for (List<Integer> each : suspects.turnsFor(batch)) {
      places.addAll(each);
      turnEnds.add(places.size());
    }
    writes = places.stream().map(batch::get).toList();
    batchSize = batch.size();
  }

  /** Run again after a failure, it goes on from the first write that has no answer. */
  List<Answer> run(Connection connection) throws SQLException {
    Answer.Builder none = Answer.newBuilder();
    try {
      for (; turn < turnEnds.size(); turn++) {
        takeTurn(connection);
      }
    } catch (SQLException failure) {
      if (durableAnswers == 0 || (turn == 0 && !isLate())) {
        throw failure;
      }
      none.setMessage(words.apply(failure));
    }
    List<Answer> all = new ArrayList<>(Collections.nCopies(batchSize, none.build()));
    for (int i = 0; i < durableAnswers; i++) {
      all.set(places.get(i), answers.get(i));
    }
    return all;
  }

  private void takeTurn(Connection connection) throws SQLException {
    while (answers.size() < turnEnds.get(turn) && !shouldReport()) {
      settle(connection, nextWrites());
    }
    if (durableAnswers < answers.size()) {
      way.fence().syncAtCommit(connection);
      way.fence().commit(connection);
      durableAnswers = answers.size();
    }
  }

  private List<Write> nextWrites() {
    int from = answers.size();
    int most = Math.min(turnEnds.get(turn), from + stride.writes());
    int until = from;
    for (long bytes = 0; until < most && bytes < FULL_BYTES; until++) {
      bytes += writes.get(until).getValue().size();
    }
    return writes.subList(from, until);
  }

  private void settle(Connection connection, List<Write> some) throws SQLException {
    boolean isSettled = false;
    while (!isSettled && !shouldReport()) {
      Attempt attempt = new Attempt(way, some);
      try {
        answers.addAll(stride.time(some.size(), attempt::commit, connection));
        durableAnswers = answers.size();
        suspects.acquit(some);
        isSettled = true;
      } catch (SQLException failure) {
        isSettled = recover(connection, some, attempt, failure);
      }
    }
  }

  /** Returns false if the same writes should be tried again. */
  private boolean recover(
      Connection connection, List<Write> some, Attempt attempt, SQLException failure)
      throws SQLException {
    Trouble trouble = failure instanceof Unfit ? Trouble.REJECTION : dialect.troubleOf(failure);
    if (Set.of(Trouble.OUTAGE, Trouble.LOST_CONNECTION, Trouble.MISSING_TABLE).contains(trouble)) {
      throw blame(some, failure);
    }
    connection.rollback();
    if (trouble == Trouble.LOCK_TIMEOUT) {
      dialect.endStalledTransactions(connection);
    } else if (trouble == Trouble.REJECTION
        || trouble == Trouble.DUPLICATE && !attempt.lostRace(connection)) {
      isolate(connection, some, attempt, failure);
      return true;
    }
    if (isLate()
        || (trouble == Trouble.LOCK_TIMEOUT && turn > 0)
        || (trouble == Trouble.CONFLICT && ++conflicts > MAX_CONFLICTS)) {
      throw blame(some, failure);
    }
    return false;
  }

  private SQLException blame(List<Write> some, SQLException failure) {
    suspects.blame(some, Math.min(System.nanoTime() - startNanos, 2 * PATIENCE_NANOS));
    return failure;
  }

  private void isolate(
      Connection connection, List<Write> some, Attempt attempt, SQLException rejection)
      throws SQLException {
    if (some.size() > 1) {
      settle(connection, some.subList(0, some.size() / 2));
      settle(connection, some.subList(some.size() / 2, some.size()));
      return;
    }
    suspects.acquit(some);
    answers.add(
        Answer.newBuilder()
            .setVerdict(Verdict.REJECTED)
            .setToken(attempt.tokenBefore(some.get(0)))
            .setMessage(
                rejection instanceof Unfit
                    ? String.valueOf(rejection.getMessage())
                    : dialect.wordsOf(rejection))
            .build());
  }

  /** Once true it stays true, so the answers never skip a write. */
  private boolean shouldReport() {
    return isLate() && !answers.isEmpty();
  }

  private boolean isLate() {
    return System.nanoTime() - startNanos > PATIENCE_NANOS;
  }
}
