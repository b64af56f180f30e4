package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.Write;
import io.fencepost.targets.FenceRule;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One transaction: lock the fences, judge the writes, advance the fences, change the data, commit.
 *
 * <p>Couriers cannot deadlock on PostgreSQL, since each locks existing rows in order, then makes
 * first rows in order, and only then changes any row. A first row has no lock to take; the primary
 * key lets one courier make it, and the other begins again.
 */
final class Attempt {
  private final Way way;
  private final FenceTable fence;
  private final List<Write> writes;
  private final List<String> entities;
  private Map<String, Long> locked = Map.of();

  Attempt(Way way, List<Write> writes) {
    this.way = way;
    this.writes = writes;
    fence = way.fence();
    entities = writes.stream().map(Write::getEntity).sorted().distinct().toList();
  }

  List<Answer> commit(Connection connection) throws SQLException {
    locked = fence.lock(connection, entities);
    Map<String, Long> tokens = new HashMap<>(locked);
    List<Answer> answers = new ArrayList<>(writes.size());
    List<Write> passed = new ArrayList<>(writes.size());
    for (Write write : writes) {
      Answer answer = FenceRule.judge(write, tokens.getOrDefault(write.getEntity(), 0L));
      answers.add(answer);
      if (answer.getVerdict() == Verdict.APPLIED) {
        tokens.put(write.getEntity(), write.getToken());
        passed.add(write);
      }
    }
    advance(connection, passed);
    way.write(connection, passed.stream().filter(Attempt::hasData).toList());
    if (tokens.equals(locked)) {
      fence.syncAtCommit(connection);
    }
    fence.commit(connection);
    return answers;
  }

  /** After a failure: whether a row that was missing is there now. */
  boolean lostRace(Connection connection) throws SQLException {
    List<String> missing = entities.stream().filter(each -> !locked.containsKey(each)).toList();
    return !missing.isEmpty() && !fence.read(connection, missing, false).isEmpty();
  }

  long tokenBefore(Write write) {
    return locked.getOrDefault(write.getEntity(), 0L);
  }

  private static boolean hasData(Write write) {
    return write.getKind() != Write.Kind.TOKEN_ONLY;
  }

  private void advance(Connection connection, List<Write> passed) throws SQLException {
    List<Write> sorted = new ArrayList<>(passed);
    // The sort is stable, so each entity's writes keep their order.
    sorted.sort(Comparator.comparing(Write::getEntity));
    List<Write> firsts = new ArrayList<>();
    List<Write> others = new ArrayList<>();
    String last = "";
    for (Write write : sorted) {
      boolean isFirst = !write.getEntity().equals(last) && !locked.containsKey(write.getEntity());
      (isFirst ? firsts : others).add(write);
      last = write.getEntity();
    }
    fence.insert(connection, firsts);
    fence.update(connection, Rounds.of(others));
  }
}
