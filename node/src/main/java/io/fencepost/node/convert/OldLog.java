package io.fencepost.node.convert;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Members;
import io.fencepost.raft.Position;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The entries of one replica's own log, as the node's log will hold them. */
final class OldLog implements Closeable {
  // An entry of SOFAJRaft's own has a header, and then a protobuf message.
  private static final int HEADER_BYTES = 6;
  private static final int VOTERS = 4;
  private static final int OUTGOING = 5;
  private static final int LEARNERS = 8;

  private final LogIndex index;
  private final List<Segment> segments;
  private final Names names;

  /**
   * @throws DamagedDataException if it is not what was written
   */
  OldLog(Path replica, Names names) throws IOException {
    Path folder = Files.createDirectories(replica.resolve("log"));
    Path end = replica.resolve("log-end");
    LogRecovery recovery = new LogRecovery(folder, end);
    if (recovery.live.isEmpty() && SyncedEnd.read(end).offset() > 0) {
      throw new DamagedDataException("the log's files are missing");
    }
    this.names = names;
    index = recovery.index;
    segments = recovery.live;
  }

  long firstIndex() {
    return index.firstIndex();
  }

  boolean contains(long entry) {
    return index.contains(entry);
  }

  /** {@link Position#NONE} if it has no entries. */
  Position last() throws IOException {
    long last = index.nextIndex() - 1;
    return contains(last) ? read(last).position() : Position.NONE;
  }

  Entry read(long entry) throws IOException {
    Segment segment = segments.get((int) (index.segmentOf(entry) - segments.get(0).sequence));
    LogRecord record = requireNonNull(segment.read(index.offsetOf(entry)));
    Position position = new Position(record.term(), record.index());
    ByteString body = ByteString.copyFrom(record.body().duplicate());
    if (record.kind() == LogRecord.DATA) {
      return new Entry(position, body, null);
    }
    Fields own = Fields.of(body.substring(Math.min(HEADER_BYTES, body.size())));
    Members members = names.of(own.texts(VOTERS), own.texts(OUTGOING), own.texts(LEARNERS));
    return new Entry(position, ByteString.EMPTY, members.voters().isEmpty() ? null : members);
  }

  @Override
  public void close() throws IOException {
    for (Segment segment : segments) {
      segment.close();
    }
  }
}
