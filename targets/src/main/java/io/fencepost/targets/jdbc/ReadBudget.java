package io.fencepost.targets.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Bounds the values that one read brings into memory. The rows before say nothing of the next, so
 * they are fetched a few at a time, and the read fails once they come to too much. One row always
 * fits.
 */
final class ReadBudget {
  private static final long MAX_BYTES = 8 << 20;
  private static final int ROWS_AT_ONCE = 8;

  /** Fewer at a time may do. */
  static final class Exceeded extends SQLException {
    private static final long serialVersionUID = 1;

    Exceeded() {
      super("The rows are too large to be read together.");
    }
  }

  private final int rowsAtOnce;
  private final long mostBytes;
  private long bytes;

  ReadBudget(boolean bounded) {
    this(bounded ? ROWS_AT_ONCE : 0, bounded ? MAX_BYTES : Long.MAX_VALUE);
  }

  private ReadBudget(int rowsAtOnce, long mostBytes) {
    this.rowsAtOnce = rowsAtOnce;
    this.mostBytes = mostBytes;
  }

  /** For a reader that keeps no values, and so may see any number. */
  static ReadBudget inPassing() {
    return new ReadBudget(ROWS_AT_ONCE, Long.MAX_VALUE);
  }

  /** The reader has to {@link #count} what it keeps. */
  <T> List<T> query(Connection connection, String sql, List<?> parameters, Sql.RowReader<T> reader)
      throws SQLException {
    return Sql.query(
        connection,
        sql,
        parameters,
        rowsAtOnce,
        row -> {
          requireRoom();
          return reader.read(row);
        });
  }

  void requireRoom() throws Exceeded {
    if (bytes > mostBytes) {
      throw new Exceeded();
    }
  }

  void count(int moreBytes) {
    bytes += moreBytes;
  }
}
