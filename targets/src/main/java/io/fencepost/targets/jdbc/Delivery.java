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

/**
 * Answers one batch, in one transaction if all goes well. If the database rejects it, each half is
 * tried in a transaction of its own, which also finds a constraint that fails only at commit.
 */
final class Delivery {
  /** Well within MariaDB's and MySQL's default packet. */
  private static final int FULL_BYTES = 2 << 20;

  /** After this long, what is settled is reported, or a slow batch might fail for ever. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(Calls.DEADLINE_SECONDS) / 2;

  private final Dialect dialect;
  private final Way way;
  private final Stride stride;
  private final List<Write> writes;
  private final List<Answer> answers = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private boolean endedInRollback;

  Delivery(Dialect dialect, Way way, Stride stride, List<Write> writes) {
    this.dialect = dialect;
    this.way = way;
    this.stride = stride;
    this.writes = writes;
  }

  /** Run again after a failure, it goes on from the first write that has no answer. */
  List<Answer> run(Connection connection) throws SQLException {
    while (answers.size() < writes.size() && !shouldReport()) {
      settle(connection, nextWrites());
    }
    if (endedInRollback) {
      way.fence().syncAtCommit(connection);
      connection.commit();
    }
    List<Answer> all = new ArrayList<>(answers);
    all.addAll(Collections.nCopies(writes.size() - answers.size(), Answer.getDefaultInstance()));
    return all;
  }

  private List<Write> nextWrites() {
    int from = answers.size();
    int most = Math.min(writes.size(), from + stride.writes());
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
        endedInRollback = false;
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
      throw failure;
    }
    connection.rollback();
    if (trouble == Trouble.LOCK_TIMEOUT) {
      dialect.endStalledTransactions(connection);
    } else if (trouble == Trouble.REJECTION
        || trouble == Trouble.DUPLICATE && !attempt.lostRace(connection)) {
      isolate(connection, some, attempt, failure);
      return true;
    }
    if (isLate() && answers.isEmpty()) {
      throw failure;
    }
    return false;
  }

  private void isolate(
      Connection connection, List<Write> some, Attempt attempt, SQLException rejection)
      throws SQLException {
    if (some.size() > 1) {
      settle(connection, some.subList(0, some.size() / 2));
      settle(connection, some.subList(some.size() / 2, some.size()));
      return;
    }
    endedInRollback = true;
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
