package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Write;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tokens of one transaction's entities, as it found them under their locks. */
final class LockedTokens {
  private final WriteStrategy strategy;
  private final FenceTable fence;
  private final @Nullable FenceTable givenUp;
  private final List<Write> writes;
  private final List<String> entities;
  private Map<String, Long> inFence = Map.of();
  private List<String> soughtInGivenUp = List.of();
  private Map<String, Long> inGivenUp = Map.of();

  LockedTokens(WriteStrategy strategy, List<Write> writes) {
    this.strategy = strategy;
    this.writes = writes;
    fence = strategy.fence();
    givenUp = strategy.givenUpTokens().orElse(null);
    entities = writes.stream().map(Write::getEntity).sorted().distinct().toList();
  }

  void lock(Connection connection) throws SQLException {
    inFence = fence.lock(connection, entities);
    // A write that needs the table has to miss it, so that its failure says so. Any other may be a
    // late copy of an update that was given up, and still follow the fence's own token.
    if (givenUp != null
        && (writes.stream().anyMatch(LockedTokens::isGivenUp) || givenUp.mayShowRows(connection))) {
      soughtInGivenUp = entities;
      inGivenUp = givenUp.lock(connection, entities);
    }
  }

  long of(String entity) {
    return Math.max(inFence.getOrDefault(entity, 0L), inGivenUp.getOrDefault(entity, 0L));
  }

  void advance(Connection connection, List<Write> passed) throws SQLException {
    List<Write> withData = new ArrayList<>(passed.size());
    List<Write> without = new ArrayList<>();
    passed.forEach(write -> (isGivenUp(write) ? without : withData).add(write));
    fence.advance(connection, inFence, givenUp == null ? passed : withData);
    if (without.isEmpty()) {
      return;
    }
    if (givenUp != null) {
      givenUp.advance(connection, inGivenUp, without);
    }
    strategy.keepListed(connection, without.stream().map(Write::getEntity).toList());
  }

  /** After a failure: whether a row that was missing is there now. */
  boolean lostRace(Connection connection) throws SQLException {
    return hasAppeared(connection, fence, entities, inFence)
        || (givenUp != null && hasAppeared(connection, givenUp, soughtInGivenUp, inGivenUp));
  }

  private static boolean hasAppeared(
      Connection connection, FenceTable table, List<String> sought, Map<String, Long> found)
      throws SQLException {
    List<String> missing = sought.stream().filter(each -> !found.containsKey(each)).toList();
    return !missing.isEmpty() && !table.read(connection, missing, false).isEmpty();
  }

  private static boolean isGivenUp(Write write) {
    return write.getKind() == Write.Kind.TOKEN_ONLY;
  }
}
