package io.fencepost.targets.jdbc;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.FenceRule;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One transaction: hold the stamp, lock the fences and the rows, judge the writes, advance the
 * fences, change the data, run the events, note what was applied, commit.
 *
 * <p>Couriers cannot deadlock on PostgreSQL, since each locks existing rows in order, then makes
 * first rows in order, and only then changes any row. A first row has no lock to take; the primary
 * key lets one courier make it, and the other begins again.
 */
final class Attempt {
  private final WriteStrategy strategy;
  private final EventStatements events;
  private final StampTable stamps;
  private final Atomicity atomicity;
  private final List<Write> writes;
  private final LockedTokens tokens;
  private boolean inDoubt;

  Attempt(
      WriteStrategy strategy,
      EventStatements events,
      StampTable stamps,
      Atomicity atomicity,
      List<Write> writes) {
    this.events = events;
    this.stamps = stamps;
    this.atomicity = atomicity;
    this.strategy = strategy;
    this.writes = writes;
    tokens = new LockedTokens(strategy, writes);
  }

  /** After a failure the caller must roll back. Nothing that was still queued is sent then. */
  List<Answer> commit(Connection connection) throws SQLException {
    try {
      return run(connection);
    } finally {
      Transactions.of(connection).abandon();
    }
  }

  private List<Answer> run(Connection connection) throws SQLException {
    atomicity.requireBeforeWriting(connection);
    tokens.lookAhead(connection);
    boolean neverHadRows = stamps.holdFor(connection, writes);
    tokens.lock(connection);
    RowChanges rows = strategy.changes(connection, tokens, writes);
    Restores restores = new Restores(strategy, connection, writes);
    Map<String, Long> advanced = new HashMap<>();
    List<Answer> answers = new ArrayList<>(writes.size());
    List<Write> passed = new ArrayList<>(writes.size());
    Set<Write> withData = Sets.newIdentityHashSet();
    Set<String> taken = tokens.takenByRivals(connection, rows.doubted());
    Set<Write> unlike =
        unlikeTheirRows(
            connection,
            writes.stream().filter(it -> FenceRule.seemsRepeated(it, tokenBefore(it))).toList());
    Set<Write> falseRepeats = Sets.difference(unlike, rows.onceApplied(unlike));
    for (Write write : writes) {
      long held = advanced.getOrDefault(write.getEntity(), tokenBefore(write));
      boolean differs =
          FenceRule.seemsRepeated(write, held)
              ? falseRepeats.contains(write)
              : restores.differs(write);
      boolean isTaken = taken.contains(write.getEntity());
      Answer answer =
          FenceRule.judge(write, held, !isTaken && rows.hasRow(write.getEntity()), differs);
      if (answer.getVerdict() == Verdict.APPLIED && !isTaken) {
        answer = restores.refusal(write, held).or(() -> rows.refusal(write, held)).orElse(answer);
      }
      answers.add(answer);
      if (answer.getVerdict() == Verdict.APPLIED) {
        advanced.put(write.getEntity(), write.getToken());
        // A resync may find that another has given the entity a token, and so a row.
        Write passing =
            write.getFirst() && held > 0 ? write.toBuilder().clearFirst().build() : write;
        passed.add(passing);
        if (restores.pass(write, held) && write.getKind() != Write.Kind.TOKEN_ONLY) {
          withData.add(passing);
        }
      }
    }
    write(connection, rows, passed, withData);
    tokens.note(connection, rows.finish(passed));
    events.finish(connection);
    restores.requireRepaired();
    if (neverHadRows) {
      stamps.noteRows(connection);
    }
    if (passed.isEmpty()) {
      strategy.fence().syncAtCommit(connection);
    } else {
      atomicity.requireBeforeCommit(connection);
    }
    Sql.flush(connection);
    inDoubt = !passed.isEmpty();
    strategy.fence().commit(connection);
    inDoubt = false;
    return answers;
  }

  /** Whether it failed in its commit, and so may have taken effect. */
  boolean isInDoubt() {
    return inDoubt;
  }

  /** After a failure: whether a row that was missing is there now. */
  boolean lostRace(Connection connection) throws SQLException {
    return tokens.lostRace(connection);
  }

  long tokenBefore(Write write) {
    return tokens.of(write.getEntity());
  }

  private void write(
      Connection connection, RowChanges rows, List<Write> passed, Set<Write> withData)
      throws SQLException {
    if (!tokens.areWithValues()) {
      tokens.advance(connection, passed);
      // MariaDB would run the department's statements even if a rival had won a first row.
      Sql.flush(connection);
    }
    for (List<Write> stage : EventStages.of(passed)) {
      if (tokens.areWithValues()) {
        tokens.advance(connection, stage);
      }
      rows.write(stage.stream().filter(withData::contains).toList());
      events.run(connection, stage);
    }
  }

  private Set<Write> unlikeTheirRows(Connection connection, List<Write> some) throws SQLException {
    if (some.isEmpty()) {
      return Set.of();
    }
    try {
      List<HeldRow> rows =
          strategy.read(
              connection, Lists.transform(some, Write::getEntity), /* withValues= */ true);
      Set<Write> unlike = new HashSet<>();
      List<String> missing = new ArrayList<>();
      for (int i = 0; i < some.size(); i++) {
        HeldRow row = rows.get(i);
        if (row.hasValue() && strategy.contradicts(some.get(i).getValue(), row.getValue())) {
          unlike.add(some.get(i));
          if (row.getValue().isEmpty()) {
            missing.add(row.getEntity());
          }
        }
      }
      if (!missing.isEmpty()) {
        // A row that is missing, but was never deleted, lies in a table that was mapped before.
        Set<String> neverDeleted = Set.copyOf(strategy.neverDeleted(connection, missing));
        unlike.removeIf(write -> neverDeleted.contains(write.getEntity()));
      }
      return unlike;
    } catch (ReadBudget.Exceeded tooMany) {
      if (some.size() == 1) {
        return Set.copyOf(some); // Several large rows have its key.
      }
      int half = some.size() / 2;
      return Sets.union(
          unlikeTheirRows(connection, some.subList(0, half)),
          unlikeTheirRows(connection, some.subList(half, some.size())));
    }
  }
}
