package io.fencepost.targets.jdbc;

import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The default way: the fence's own row holds the value. */
record PartsTable(FenceTable fence) implements Way {
  /** Advancing the fence has written them. */
  @Override
  public void write(Connection connection, List<Write> writes) {}

  @Override
  public List<HeldRow> read(Connection connection, List<String> entities, boolean withValues)
      throws SQLException {
    return fence.readEach(connection, entities, withValues);
  }

  @Override
  public List<HeldRow> page(Connection connection, String after, int mostRows, boolean withValues)
      throws SQLException {
    return fence.page(connection, after, mostRows, withValues);
  }
}
