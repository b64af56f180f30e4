package io.fencepost.targets.jdbc;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.HeldRow;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads rows with their values, so that one that cannot be read keeps no other from it. */
public record Reading(Dialect dialect, WriteStrategy strategy) {
  /** It is no JSON, so an import refuses that row, and verify finds it different from any part. */
  static final ByteString UNREADABLE = ByteString.copyFromUtf8("(unreadable)");

  public void begin(Connection connection) throws SQLException {
    dialect.beginSnapshot(connection);
    strategy.beginReading(connection);
  }

  /** Right after {@link #begin}. Tokens can be read while the department's tables are locked. */
  void holdTables(Connection connection, boolean onlyTokens) throws SQLException {
    List<Step> queries = new ArrayList<>(List.of(noRowOf(strategy.fence().name())));
    if (!onlyTokens) {
      strategy.queryOfValues().ifPresent(queries::add);
    }
    dialect.holdTablesOf(connection, queries);
  }

  static Step noRowOf(String table) {
    return Step.of("SELECT 1 FROM " + table + " WHERE 1 = 0");
  }

  /** Within a snapshot. After a failure it goes on in others, each row's token and value in one. */
  List<HeldRow> read(Connection connection, List<String> entities) throws SQLException {
    Optional<List<HeldRow>> all = attempt(connection, it -> strategy.read(it, entities, true));
    if (all.isPresent()) {
      return all.get();
    }
    if (entities.size() <= 1) {
      return strategy.read(connection, entities, false).stream()
          .map(row -> row.toBuilder().setValue(UNREADABLE).build())
          .toList();
    }
    List<HeldRow> rows =
        new ArrayList<>(read(connection, entities.subList(0, entities.size() / 2)));
    dialect.requireNoneReplaced(connection);
    rows.addAll(read(connection, entities.subList(entities.size() / 2, entities.size())));
    return rows;
  }

  public List<HeldRow> page(Connection connection, String after, int mostRows) throws SQLException {
    Optional<List<HeldRow>> all =
        attempt(connection, it -> strategy.page(it, after, mostRows, true));
    if (all.isPresent()) {
      return all.get();
    }
    List<HeldRow> keys = strategy.page(connection, after, mostRows, false);
    dialect.requireNoneReplaced(connection);
    return read(connection, keys.stream().map(HeldRow::getEntity).toList());
  }

  /** Empty if it failed for a reason that may lie with a row. A new snapshot has then begun. */
  private Optional<List<HeldRow>> attempt(
      Connection connection, DatabaseCalls.Work<List<HeldRow>> work) throws SQLException {
    try {
      return Optional.of(work.run(connection));
    } catch (SQLException failure) {
      if (failure instanceof RejectedValue || dialect.troubleOf(failure) == FailureKind.REJECTION) {
        return beginAgain(connection);
      }
      throw failure;
    } catch (RuntimeException | StackOverflowError thrown) {
      return beginAgain(connection);
    }
  }

  private Optional<List<HeldRow>> beginAgain(Connection connection) throws SQLException {
    connection.rollback();
    begin(connection);
    return Optional.empty();
  }
}
