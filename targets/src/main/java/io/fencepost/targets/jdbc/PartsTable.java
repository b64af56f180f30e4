package io.fencepost.targets.jdbc;

import com.google.common.collect.Sets;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The default way: the fence's own row holds the value. Any change of that row fires the
 * department's triggers, so the token of an update that was given up goes into a second table, and
 * an entity's token is the higher of the two. That table may be missing until it is needed.
 */
final class PartsTable implements WriteStrategy {
  private final FenceTable fence;
  private final FenceTable givenUp;

  PartsTable(Dialect dialect, String name) {
    fence = dialect.fenceTable(name, true);
    givenUp = dialect.tableBeside(name, "_given_up");
  }

  @Override
  public FenceTable fence() {
    return fence;
  }

  @Override
  public List<String> definition() {
    return Stream.concat(givenUp.definition().stream(), fence.definition().stream())
        .distinct()
        .toList();
  }

  @Override
  public Optional<FenceTable> givenUpTokens() {
    return Optional.of(givenUp);
  }

  /** Advancing the fence has written them, unless a trigger put the old row back unnoticed. */
  @Override
  public void write(Connection connection, List<Write> writes) throws SQLException {
    if (writes.isEmpty()) {
      return;
    }
    Map<String, Long> wanted = new HashMap<>();
    writes.forEach(write -> wanted.put(write.getEntity(), write.getToken()));
    for (HeldRow row : fence.readEach(connection, List.copyOf(wanted.keySet()), false)) {
      if (row.getToken() < wanted.getOrDefault(row.getEntity(), 0L)) {
        throw new RejectedValue(
            "After the write, %s did not have its token. A trigger or rule kept the old row without an error."
                .formatted(fence.name()));
      }
    }
  }

  @Override
  public List<HeldRow> read(Connection connection, List<String> entities, boolean withValues)
      throws SQLException {
    List<HeldRow> rows = fence.readEach(connection, entities, withValues);
    // A hidden token passes for a lost one, which raises an alarm. A hidden value would raise none.
    if (withValues && rows.stream().anyMatch(row -> row.getToken() == 0)) {
      fence.requireAllRowsShown(connection);
    }
    if (!givenUp.isReadable(connection)) {
      return rows;
    }
    Map<String, Long> tokens = new HashMap<>();
    givenUp
        .read(connection, entities, false)
        .forEach(row -> tokens.put(row.getEntity(), row.getToken()));
    return rows.stream()
        .map(row -> atLeast(tokens.getOrDefault(row.getEntity(), 0L), row))
        .toList();
  }

  @Override
  public List<HeldRow> page(Connection connection, String after, int mostRows, boolean withValues)
      throws SQLException {
    List<HeldRow> rows = fence.page(connection, after, mostRows, withValues);
    fence.requireAllRowsShown(connection);
    List<HeldRow> others =
        givenUp.isReadable(connection)
            ? givenUp.page(connection, after, mostRows, false)
            : List.of();
    if (others.isEmpty()) {
      return rows;
    }
    List<String> entities =
        Stream.concat(rows.stream(), others.stream())
            .map(HeldRow::getEntity)
            .distinct()
            .sorted(fence.order())
            .limit(mostRows)
            .toList();
    return read(connection, entities, withValues);
  }

  private static HeldRow atLeast(long token, HeldRow row) {
    return token > row.getToken() ? row.toBuilder().setToken(token).build() : row;
  }

  /** A row that is inserted after this collides with the fence's own insert. */
  @Override
  public Set<String> withRows(Connection connection, List<String> entities) throws SQLException {
    try {
      return fence.read(connection, entities, /* withValues= */ true).stream()
          .filter(row -> !row.getValue().isEmpty())
          .map(HeldRow::getEntity)
          .collect(Collectors.toSet());
    } catch (ReadBudget.Exceeded tooMany) {
      int half = entities.size() / 2;
      return Sets.union(
          withRows(connection, entities.subList(0, half)),
          withRows(connection, entities.subList(half, entities.size())));
    }
  }
}
