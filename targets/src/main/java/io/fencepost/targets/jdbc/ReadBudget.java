package io.fencepost.targets.jdbc;

import io.fencepost.targets.jdbc.session.Sql;
import java.sql.SQLException;

/**
 * Bounds the values that one read brings into memory. The rows before say nothing of the next, so
 * they are fetched some megabytes at a time, and the read fails once they come to too much. One row
 * always fits.
 */
public final class ReadBudget {
  public static final long MAX_BYTES = 8 << 20;

  /** Fewer at a time may do. */
  public static final class Exceeded extends SQLException {
    private static final long serialVersionUID = 1;

    Exceeded() {
      super("The rows are too large to be read together.");
    }
  }

  private final long mostBytes;
  private long bytes;

  public ReadBudget(boolean bounded) {
    mostBytes = bounded ? MAX_BYTES : Long.MAX_VALUE;
  }

  /** For a reader that keeps no values, and so may see any number. */
  public static ReadBudget inPassing() {
    return new ReadBudget(/* bounded= */ false);
  }

  /** The reader has to {@link #count} what it keeps. */
  public <T> Sql.RowReader<T> guarding(Sql.RowReader<T> reader) {
    return row -> {
      requireRoom();
      return reader.read(row);
    };
  }

  public void requireRoom() throws Exceeded {
    if (bytes > mostBytes) {
      throw new Exceeded();
    }
  }

  public void count(int moreBytes) {
    bytes += moreBytes;
  }
}
