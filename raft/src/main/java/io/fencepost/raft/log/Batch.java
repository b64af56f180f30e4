package io.fencepost.raft.log;

import com.google.protobuf.ByteString;
import io.fencepost.raft.Entry;
import io.fencepost.raft.LogRecord;
import io.fencepost.raft.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The records of one sync, as they lie in a segment.
 *
 * <pre>
 * head     stamp 8 | run 8 | number 8 | ticket 8 | offset 4 | length 4 | count 4
 * table    for each record: shard 4 | term 8 | index 8 | length 4 | checksum 4
 *          checksum of the head and the table 4
 * records  one after the other
 * </pre>
 *
 * <p>The table says whose record each is, so that a damaged one harms only its own shard. A state's
 * term and index are 0. An entry that was carried forward from an older segment has the complement
 * of its shard.
 *
 * @param number one more than the previous batch's, over all segments
 * @param end of the log, with this batch
 * @param offset its place in the segment, also if these bytes are the copy in a slot
 */
record Batch(long number, LogEnd end, int offset, ByteBuffer bytes, List<Batch.Row> rows) {
  static final int HEAD_BYTES = 44;
  private static final int LENGTH_AT = 36;
  private static final int ROW_BYTES = 28;

  /**
   * @param carried whether it is a copy of an entry that the log holds, and so replaces no other
   */
  record Item(int shard, LogRecord record, boolean carried) {
    Item(int shard, LogRecord record) {
      this(shard, record, false);
    }
  }

  /**
   * @param start within the batch
   */
  record Row(int shard, boolean carried, Position position, int start, int length, int checksum) {
    boolean isEntry() {
      return position.index() > 0;
    }
  }

  static Batch encode(long stamp, long number, LogEnd end, int offset, List<Item> items)
      throws IOException {
    int tableEnd = HEAD_BYTES + items.size() * ROW_BYTES;
    int length = tableEnd + Integer.BYTES;
    List<ByteString> bodies = new ArrayList<>(items.size());
    for (Item item : items) {
      ByteString body = RecordCodec.encode(item.record);
      bodies.add(body);
      length = Math.addExact(length, body.size());
    }
    ByteBuffer bytes = ByteBuffer.allocate(length);
    bytes.putLong(stamp).putLong(end.run()).putLong(number).putLong(end.ticket());
    bytes.putInt(offset).putInt(length).putInt(items.size());
    ByteBuffer records = bytes.duplicate().position(tableEnd + Integer.BYTES);
    List<Row> rows = new ArrayList<>(items.size());
    for (int i = 0; i < items.size(); i++) {
      Item item = items.get(i);
      Position position = item.record instanceof Entry entry ? entry.position() : Position.NONE;
      int start = records.position();
      int size = bodies.get(i).size();
      bodies.get(i).copyTo(records);
      Row row =
          new Row(
              item.shard, item.carried, position, start, size, checksum(bytes.slice(start, size)));
      rows.add(row);
      bytes
          .putInt(row.carried ? ~row.shard : row.shard)
          .putLong(position.term())
          .putLong(position.index());
      bytes.putInt(size).putInt(row.checksum);
    }
    bytes.putInt(checksum(bytes.slice(0, tableEnd)));
    return new Batch(number, end, offset, bytes.clear(), rows);
  }

  /** What the head that begins there says, unchecked. It is 0 for a head without that stamp. */
  static int claimedLength(long stamp, ByteBuffer file, int at) {
    return file.getLong(at) == stamp ? file.getInt(at + LENGTH_AT) : 0;
  }

  /** The batch that begins there, if it has that stamp and its head and table are intact. */
  static @Nullable Batch decode(long stamp, ByteBuffer file, int at) {
    int room = file.limit() - at;
    if (room < HEAD_BYTES + Integer.BYTES || file.getLong(at) != stamp) {
      return null;
    }
    ByteBuffer in = file.slice(at, room).position(Long.BYTES);
    long run = in.getLong();
    long number = in.getLong();
    LogEnd end = new LogEnd(run, in.getLong());
    int offset = in.getInt();
    int length = in.getInt();
    int count = in.getInt();
    if (count < 0
        || length > room
        || HEAD_BYTES + (long) count * ROW_BYTES + Integer.BYTES > length) {
      return null;
    }
    int tableEnd = HEAD_BYTES + count * ROW_BYTES;
    if (in.getInt(tableEnd) != checksum(in.slice(0, tableEnd))) {
      return null;
    }
    List<Row> rows = new ArrayList<>(count);
    int start = tableEnd + Integer.BYTES;
    for (int i = 0; i < count; i++) {
      int shard = in.getInt();
      Position position = new Position(in.getLong(), in.getLong());
      Row row =
          new Row(shard < 0 ? ~shard : shard, shard < 0, position, start, in.getInt(), in.getInt());
      rows.add(row);
      start += row.length;
    }
    return new Batch(number, end, offset, in.slice(0, length), rows);
  }

  static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }

  int length() {
    return bytes.limit();
  }

  /** Null if that record is damaged. */
  @Nullable ByteBuffer body(Row row) {
    ByteBuffer body = bytes.slice(row.start, row.length);
    return checksum(body) == row.checksum ? body : null;
  }

  boolean isWhole() {
    return rows.stream().allMatch(row -> body(row) != null);
  }
}
