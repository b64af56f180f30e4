package io.fencepost.raft.log;

import com.google.protobuf.ByteString;
import io.fencepost.raft.Position;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Where a synced entry lies. Whoever gives that file a second name may read the entry for as long
 * as he keeps the name, because the log never reuses such a file.
 *
 * @param file its name in the log's folder
 */
public record EntryPlace(String file, int offset, int length, int checksum) {
  /** The log reuses a file that is moved into its folder, with this before its name. */
  public static final String RETURNED = "returned-";

  /** Of the segment in such a file. Later ones have higher numbers. */
  public static long sequenceOf(String file) {
    return Long.parseLong(file, 0, file.indexOf('-'), 10);
  }

  /**
   * @param bytes what the file has at this place
   */
  public ByteString commandIn(ByteBuffer bytes) throws IOException {
    if (bytes.remaining() != length || Batch.checksum(bytes) != checksum) {
      throw new DamagedLogException("The entry at byte " + offset + " of " + file + " is damaged");
    }
    return RecordCodec.decodeEntry(new Position(1, 1), bytes).command();
  }
}
