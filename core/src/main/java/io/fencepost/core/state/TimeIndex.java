package io.fencepost.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fencepost.core.port.Storage;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.protocol.BacklogEntryId;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueImage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Backlog}'s entries by the time of their commits. It is kept only while the database
 * needs that order, so no other pays for it. A backlog from before is entered piece by piece, as
 * the leader logs. Workers may read it. See journal/backlog-by-time.md.
 *
 * <p>A key is the database's id, the queue's time, the token and the entity. So the record that
 * trims an entry has all of it.
 */
public final class TimeIndex {
  private static final int FRAME_BYTES = Integer.BYTES + 2 * Long.BYTES;

  /** Of one piece. Replay reads it, so it must not take long. */
  private static final int PIECE_ENTRIES = 500;

  private static final int PIECE_BYTES = 1 << 20;

  private final Storage storage;
  private final int database;
  private boolean isKept;

  /** Null unless the backlog's entries after this one may be missing. */
  private @Nullable BacklogEntryId builtTo;

  TimeIndex(Storage storage, QueueImage image) {
    this.storage = storage;
    database = image.getDatabase().getId();
    isKept = image.getOrdered();
    builtTo = image.hasIndexedTo() ? image.getIndexedTo() : null;
  }

  /** Whether the database needed the order of commits when a leader last learnt of that. */
  public boolean isKept() {
    return isKept;
  }

  public boolean isWhole() {
    return isKept && builtTo == null;
  }

  /**
   * Visits the entries from that time on, in no order within a millisecond. Returns whether it
   * reached their end.
   */
  public boolean readFrom(long timeMillis, Predicate<QueueStep> visitor) {
    return storage.scan(
        Table.BACKLOG_TIMES,
        key("", 0, timeMillis),
        Backlog.prefix(database + 1),
        (key, value) -> visitor.test(step(ByteBuffer.wrap(key), ByteBuffer.wrap(value))));
  }

  void add(QueueEntry entry) {
    if (isKept) {
      ByteBuffer value = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
      storage.put(
          Table.BACKLOG_TIMES,
          key(entry.entity(), entry.token(), entry.timeMillis()),
          value.putLong(entry.wallMicros()).putInt(entry.bytes()).array());
    }
  }

  void remove(String entity, long token, long timeMillis) {
    if (isKept) {
      storage.delete(Table.BACKLOG_TIMES, key(entity, token, timeMillis));
    }
  }

  void replay(Progress progress, Backlog backlog, boolean backlogIsEmpty) {
    if (progress.getOrdered()) {
      BacklogEntryId from = isKept ? builtTo : BacklogEntryId.getDefaultInstance();
      isKept = true;
      builtTo = from == null || backlogIsEmpty ? null : enterPiece(backlog, from);
    } else if (progress.hasOrdered()) {
      drop();
    }
  }

  void drop() {
    if (isKept) {
      storage.deleteRange(
          Table.BACKLOG_TIMES, Backlog.prefix(database), Backlog.prefix(database + 1));
    }
    isKept = false;
    builtTo = null;
  }

  void addTo(QueueImage.Builder image) {
    image.setOrdered(isKept);
    if (builtTo != null) {
      image.setIndexedTo(builtTo);
    }
  }

  /** Returns the last entry of the piece, or null if no more follow. */
  private @Nullable BacklogEntryId enterPiece(Backlog backlog, BacklogEntryId after) {
    List<QueueEntry> piece = new ArrayList<>();
    long[] bytes = {0};
    boolean reachedEnd =
        backlog.readAfter(
            after.getEntity(),
            after.getToken(),
            entry -> {
              piece.add(entry);
              bytes[0] += entry.bytes();
              return piece.size() < PIECE_ENTRIES && bytes[0] < PIECE_BYTES;
            });
    piece.forEach(this::add);
    return reachedEnd ? null : piece.get(piece.size() - 1).toId();
  }

  private byte[] key(String entity, long token, long timeMillis) {
    byte[] name = entity.getBytes(UTF_8);
    return ByteBuffer.allocate(FRAME_BYTES + name.length)
        .putInt(database)
        .putLong(timeMillis ^ Long.MIN_VALUE)
        .putLong(token)
        .put(name)
        .array();
  }

  private static QueueStep step(ByteBuffer key, ByteBuffer value) {
    return new QueueStep(
        new String(key.array(), FRAME_BYTES, key.capacity() - FRAME_BYTES, UTF_8),
        key.getLong(Integer.BYTES + Long.BYTES),
        key.getLong(Integer.BYTES) ^ Long.MIN_VALUE,
        value.getLong(),
        value.getInt());
  }
}
