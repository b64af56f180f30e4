package io.fencepost.targets.jdbc;

import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.delivery.RowGuard;
import io.fencepost.targets.jdbc.values.RowDigest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The default way: the fence's own row holds the value. Any change of that row fires the
 * department's triggers, so the token of an update that was given up or has only events goes into a
 * second table, and an entity's token is the higher of the two. That table may be missing until it
 * is needed. For the same reason, what was {@link Applied} goes into a third.
 */
final class PartsTable implements WriteStrategy {
  private final FenceTable fence;
  private final FenceTable givenUp;
  private final AppliedTable applied;
  private final List<String> moreTables;

  PartsTable(Dialect dialect, String name) {
    this(dialect, name, List.of());
  }

  /**
   * @param moreTables the statements that make what else the database needs
   */
  PartsTable(Dialect dialect, String name, List<String> moreTables) {
    this.moreTables = moreTables;
    fence = dialect.fenceTable(name, true);
    givenUp = dialect.tableBeside(name, "_given_up");
    applied = new AppliedTable(dialect.tableBeside(name, "_applied"), /* isFence= */ false);
  }

  @Override
  public FenceTable fence() {
    return fence;
  }

  @Override
  public List<String> definition() {
    return Stream.of(
            moreTables,
            givenUp.definition(),
            List.of(applied.table().definitionWithApplied()),
            fence.definition())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  @Override
  public Optional<FenceTable> givenUpTokens() {
    return Optional.of(givenUp);
  }

  @Override
  public Optional<AppliedTable> applied() {
    return Optional.of(applied);
  }

  @Override
  public RowChanges changes(Connection connection, LockedTokens tokens, List<Write> writes)
      throws SQLException {
    return new RowGuard(
        new PartsRows(connection, fence, tokens), /* beganEmpty= */ false, tokens, writes);
  }

  @Override
  public List<HeldRow> read(Connection connection, List<String> entities, boolean withValues)
      throws SQLException {
    List<HeldRow> rows = readWithTokens(connection, entities, withValues);
    return withValues ? judged(connection, rows) : rows;
  }

  private List<HeldRow> judged(Connection connection, List<HeldRow> rows) throws SQLException {
    Map<String, RowDigest> digests = new HashMap<>();
    rows.forEach(
        it -> digests.put(it.getEntity(), PartsRows.digestOfValue(it.getEntity(), it.getValue())));
    return applied.judge(
        connection, rows, digests, /* beganEmpty= */ false, place -> PartsRows.COLUMN);
  }

  private List<HeldRow> readWithTokens(
      Connection connection, List<String> entities, boolean withValues) throws SQLException {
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
      return withValues ? judged(connection, rows) : rows;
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
}
