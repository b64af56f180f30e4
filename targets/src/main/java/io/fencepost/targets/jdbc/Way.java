package io.fencepost.targets.jdbc;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Where a database keeps its values. Its methods run within a transaction that others end. */
interface Way {
  FenceTable fence();

  /** Statements that make Fencepost's own tables, if they are missing. */
  default List<String> definition() {
    return fence().definition();
  }

  /** The statements on those tables that a delivery needs the rights for. */
  default List<String> ownStatements() {
    return fence().statements();
  }

  /**
   * Changes the data for writes that have passed the fence, each entity's in order. None is
   * TOKEN_ONLY.
   */
  void write(Connection connection, List<Write> writes) throws SQLException;

  List<HeldRow> read(Connection connection, List<String> entities, boolean withValues)
      throws SQLException;

  List<HeldRow> page(Connection connection, String after, int mostRows, boolean withValues)
      throws SQLException;

  /** Tests what lies beyond the fence table, which may not exist yet. */
  default List<Finding> check(Connection connection) throws SQLException {
    return List.of();
  }

  /** Judged by the first rows alone. */
  default boolean hasUnfencedRows(Connection connection, boolean hasFence) throws SQLException {
    return hasFence
        && page(connection, "", 1_000, false).stream().anyMatch(row -> row.getToken() == 0);
  }

  default boolean matches(ByteString part, ByteString held) {
    return part.equals(held);
  }
}
