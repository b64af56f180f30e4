package io.fencepost.core.state;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.BacklogEntryId;
import io.fencepost.protocol.KeyTrace;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.StoredQueueEntry;
import io.fencepost.protocol.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One update that waits for one database.
 *
 * @param position its place in the line, or {@link #SHELVED} if it was read from the backlog
 * @param previous the token of this entity's last update for this database
 * @param first whether the record had no part for this database, so that it must have no row
 * @param timeMillis when it was committed: log time, plus the gaps between reigns
 * @param wallMicros the same by its leader's commit clock, or 0 if an earlier version queued it
 * @param replaces the part that it began from, if {@link ReplacedParts} keeps that
 * @param keepsValue whether it has only events, so that its empty value is no deletion
 * @param key of its idempotency key, if it has one
 * @param bytes what it counts for in lag and against the budget. It is kept, because summing it up
 *     again would touch five objects that have long left the processor's cache
 */
public record QueueEntry(
    long position,
    String entity,
    long token,
    long previous,
    boolean first,
    long timeMillis,
    long wallMicros,
    ByteString value,
    @Nullable ByteString replaces,
    List<QueuedEvent> events,
    boolean keepsValue,
    @Nullable KeyTrace key,
    int bytes) {

  public static final long SHELVED = -1;

  /** Roughly what the tokens, the time and the framing take on disk. */
  private static final int OVERHEAD_BYTES = 32;

  /** An event takes much more room in memory than its bytes, and a batch is bounded by this. */
  private static final int EVENT_OVERHEAD_BYTES = 32;

  public QueueEntry(
      long position,
      String entity,
      long token,
      long previous,
      boolean first,
      long timeMillis,
      long wallMicros,
      ByteString value,
      @Nullable ByteString replaces,
      List<QueuedEvent> events,
      boolean keepsValue,
      @Nullable KeyTrace key) {
    this(
        position,
        entity,
        token,
        previous,
        first,
        timeMillis,
        wallMicros,
        value,
        replaces,
        events,
        keepsValue,
        key,
        OVERHEAD_BYTES
            + entity.length()
            + value.size()
            + (replaces == null ? 0 : replaces.size())
            + bytesOf(events));
  }

  static QueueEntry from(StoredQueueEntry stored) {
    return from(stored.getPosition(), stored.getEntity(), stored.getToken(), stored);
  }

  static QueueEntry from(long position, String entity, long token, StoredQueueEntry stored) {
    return new QueueEntry(
        position,
        entity,
        token,
        stored.getPrevious(),
        stored.getFirst(),
        stored.getTimeMs(),
        stored.getWallUs(),
        stored.getValue(),
        stored.hasReplaces() ? stored.getReplaces() : null,
        stored.getEventsList(),
        stored.getKeepsValue(),
        stored.hasKey() ? stored.getKey() : null);
  }

  public int eventBytes() {
    return bytesOf(events);
  }

  private static int bytesOf(List<QueuedEvent> events) {
    int eventBytes = 0;
    for (int i = 0; i < events.size(); i++) {
      QueuedEvent event = events.get(i);
      eventBytes += EVENT_OVERHEAD_BYTES + event.getType().length() + event.getValue().size();
    }
    return eventBytes;
  }

  /** In its place in the chain, but with that value and without its events. */
  public QueueEntry withOnly(ByteString other) {
    return new QueueEntry(
        position,
        entity,
        token,
        previous,
        first,
        timeMillis,
        wallMicros,
        other,
        null,
        List.of(),
        false,
        key);
  }

  /** For a decision that stands for that update, so that the database learns of its key. */
  public QueueEntry withKeyOf(QueueEntry other) {
    return new QueueEntry(
        position,
        entity,
        token,
        previous,
        first,
        timeMillis,
        wallMicros,
        value,
        replaces,
        events,
        keepsValue,
        other.key);
  }

  public Write toWrite() {
    Write.Builder write =
        Write.newBuilder()
            .setEntity(entity)
            .setToken(token)
            .setPrevious(previous)
            .setFirst(first)
            .setValue(value);
    if (!events.isEmpty()) {
      write.addAllEvents(events).setKind(keepsValue ? Write.Kind.TOKEN_ONLY : Write.Kind.UPDATE);
    }
    if (key != null) {
      write.setKey(key);
    }
    return (replaces == null ? write : write.setReplaces(replaces)).build();
  }

  public Write toTokenOnlyWrite() {
    return toWrite().toBuilder().clearValue().clearEvents().setKind(Write.Kind.TOKEN_ONLY).build();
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
    StoredQueueEntry.Builder content =
        StoredQueueEntry.newBuilder()
            .setPrevious(previous)
            .setFirst(first)
            .setTimeMs(timeMillis)
            .setWallUs(wallMicros)
            .addAllEvents(events)
            .setKeepsValue(keepsValue)
            .setValue(value);
    if (key != null) {
      content.setKey(key);
    }
    return replaces == null ? content : content.setReplaces(replaces);
  }

  StoredQueueEntry toStored() {
    return content().setPosition(position).setEntity(entity).setToken(token).build();
  }
}
