package io.fencepost.node.convert;

import io.fencepost.node.base.DamagedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Says which of the entries before it still count. One opens every segment, and every truncation is
 * just another: nothing that was synced is ever changed, and there is no second file to keep in
 * step.
 *
 * @param nextIndex that of the next entry; earlier records of this index or above are void
 * @param firstSegment the sequence of the oldest segment that is needed
 * @param previousSegmentBytes where the records of the segment before this one end
 */
public record LogBounds(
    long firstIndex, long nextIndex, long firstSegment, int previousSegmentBytes) {
  private static final byte FORMAT = 1;
  private static final int BODY_BYTES = 1 + 2 * Long.BYTES + Integer.BYTES;

  public LogRecord toRecord() {
    ByteBuffer body = ByteBuffer.allocate(BODY_BYTES);
    body.put(FORMAT).putLong(firstIndex).putLong(firstSegment).putInt(previousSegmentBytes);
    return new LogRecord(LogRecord.BOUNDS, nextIndex, 0, body.flip());
  }

  public static LogBounds of(LogRecord record) throws IOException {
    ByteBuffer body = record.body().duplicate();
    if (body.hasRemaining() && body.get() != FORMAT) {
      throw new IOException("The log was written by a newer version of Fencepost.");
    }
    if (record.body().remaining() != BODY_BYTES) {
      throw new DamagedDataException("a record of the log's bounds has the wrong length");
    }
    return new LogBounds(body.getLong(), record.index(), body.getLong(), body.getInt());
  }
}
