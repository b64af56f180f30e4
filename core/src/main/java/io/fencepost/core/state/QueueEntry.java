package io.fencepost.core.state;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.BacklogEntryId;
import io.fencepost.protocol.StoredQueueEntry;
import io.fencepost.protocol.Write;

/**
 * One update that waits for one database.
 *
 * @param position its place in the line, or {@link #SHELVED} if it was read from the backlog
 * @param previous the token of this entity's last update for this database
 * @param first whether the record had no part for this database, so that it must have no row
 * @param timeMillis when it was committed: log time, plus the gaps between reigns
 * @param wallMicros the same by its leader's wall clock, or 0 if an earlier version queued it
 */
public record QueueEntry(
    long position,
    String entity,
    long token,
    long previous,
    boolean first,
    long timeMillis,
    long wallMicros,
    ByteString value) {

  public static final long SHELVED = -1;

  /** Roughly what the tokens, the time and the framing take on disk. */
  private static final int OVERHEAD_BYTES = 32;

  static QueueEntry from(StoredQueueEntry stored) {
    return new QueueEntry(
        stored.getPosition(),
        stored.getEntity(),
        stored.getToken(),
        stored.getPrevious(),
        stored.getFirst(),
        stored.getTimeMs(),
        stored.getWallUs(),
        stored.getValue());
  }

  /** What it counts for in lag and against the budget. */
  public int bytes() {
    return OVERHEAD_BYTES + entity.length() + value.size();
  }

  public Write toWrite() {
    return Write.newBuilder()
        .setEntity(entity)
        .setToken(token)
        .setPrevious(previous)
        .setFirst(first)
        .setValue(value)
        .build();
  }

  public Write toTokenOnlyWrite() {
    return toWrite().toBuilder().clearValue().setKind(Write.Kind.TOKEN_ONLY).build();
  }

  /** All that replay needs to trim it from the backlog, without reading. */
  public BacklogEntryId toId() {
    return BacklogEntryId.newBuilder()
        .setEntity(entity)
        .setToken(token)
        .setBytes(bytes())
        .setTimeMs(timeMillis)
        .build();
  }

  /** All but the position, the entity and the token. */
  StoredQueueEntry.Builder content() {
    return StoredQueueEntry.newBuilder()
        .setPrevious(previous)
        .setFirst(first)
        .setTimeMs(timeMillis)
        .setWallUs(wallMicros)
        .setValue(value);
  }

  StoredQueueEntry toStored() {
    return content().setPosition(position).setEntity(entity).setToken(token).build();
  }
}
