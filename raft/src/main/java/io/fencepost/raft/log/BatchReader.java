package io.fencepost.raft.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads segments batch by batch, through two small buffers that stay in the processor's cache. A
 * batch's bytes last until the second batch after it is asked for.
 */
final class BatchReader {
  private static final int WINDOW_BYTES = 1 << 20;

  private ByteBuffer window = ByteBuffer.allocate(0);
  private ByteBuffer other = ByteBuffer.allocate(0);

  /** Whether the last batch that was found lies in the window, and not in the other buffer. */
  private boolean isLent;

  private @Nullable Segment shown;
  private long shownFrom;
  private long fileBytes;

  /** The batch that begins there, if its head and table are intact. */
  @Nullable Batch read(Segment segment, int offset) throws IOException {
    if (segment != shown) {
      fileBytes = segment.file.size();
      shown = segment;
      window.limit(0);
    }
    if (!show(segment, offset, Batch.HEAD_BYTES)) {
      return null;
    }
    int length = Batch.claimedLength(segment.stamp, window, (int) (offset - shownFrom));
    if (!show(segment, offset, length)) {
      return null;
    }
    Batch batch = Batch.decode(segment.stamp, window, (int) (offset - shownFrom));
    isLent |= batch != null;
    return batch;
  }

  /** Makes the window hold those bytes, and says whether the file has them. */
  private boolean show(Segment segment, long offset, int length) throws IOException {
    if (length <= 0 || offset + length > fileBytes) {
      return false;
    } else if (offset >= shownFrom && offset + length <= shownFrom + window.limit()) {
      return true;
    }
    if (isLent) {
      ByteBuffer lent = window;
      window = other;
      other = lent;
      isLent = false;
    }
    int bytes = (int) Math.max(length, Math.min(WINDOW_BYTES, fileBytes - offset));
    if (window.capacity() < bytes) {
      window = ByteBuffer.allocate(bytes);
    }
    segment.file.read(offset, window.clear().limit(bytes));
    shownFrom = offset;
    return window.flip().limit() >= length;
  }
}
