package io.fencepost.raft;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a shard's log: a command, a change of members, or neither, as a leader's first is.
 * As a record, it replaces every earlier entry whose index is the same or higher.
 */
public record Entry(Position position, ByteString command, @Nullable Members members)
    implements LogRecord {
  /** About what an entry costs besides its command, so that empty ones fill a window too. */
  public static final int OVERHEAD_BYTES = 32;

  public long index() {
    return position.index();
  }

  public long term() {
    return position.term();
  }

  /** What it counts for in every bound on bytes. */
  public int bytes() {
    return OVERHEAD_BYTES + command.size();
  }

  /** Leaves out the command, which holds patients' values. */
  @Override
  public String toString() {
    return members == null ? position.toString() : position + " " + members;
  }
}
