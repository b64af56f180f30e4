package io.fencepost.core.state;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Author;
import io.fencepost.protocol.BacklogEntryId;
import io.fencepost.protocol.KeyTrace;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;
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
 * @param wallMillis the same by its leader's wall clock. The commit clock never goes back, so it
 *     stays ahead of this once any node's clock has been
 * @param replaces the part that it began from, if {@link ReplacedParts} keeps that
 * @param keepsValue whether it has only events, so that its empty value is no deletion
 * @param key of its idempotency key, if it has one
 * @param logIndex of the entry that it was replayed from, or 0 if this replica has it from
 *     elsewhere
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
    long wallMillis,
    ByteString value,
    @Nullable ByteString replaces,
    List<QueuedEvent> events,
    boolean keepsValue,
    @Nullable KeyTrace key,
    @Nullable Author author,
    long logIndex,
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
      long wallMillis,
      ByteString value,
      @Nullable ByteString replaces,
      List<QueuedEvent> events,
      boolean keepsValue,
      @Nullable KeyTrace key,
      @Nullable Author author) {
    this(
        position,
        entity,
        token,
        previous,
        first,
        timeMillis,
        wallMicros,
        wallMillis,
        value,
        replaces,
        events,
        keepsValue,
        key,
        author,
        /* logIndex= */ 0,
        bytesOf(entity, value, replaces, events, author));
  }

  /** All that is not passed apart comes from the log, which {@link Trims#filledIn} relies on. */
  static QueueEntry of(
      long position,
      LogEntry logged,
      long logIndex,
      String entity,
      Step step,
      StepPart part,
      @Nullable ByteString replaces,
      long timeMillis) {
    Author author = step.hasAuthor() ? step.getAuthor() : null;
    return new QueueEntry(
        position,
        entity,
        step.getToken(),
        part.getPrevious(),
        part.getFirst(),
        timeMillis,
        ShardState.commitMicrosOf(logged),
        logged.getWallMs(),
        part.getValue(),
        replaces,
        part.getEventsList(),
        part.getKeepsValue(),
        part.hasKey() ? part.getKey() : null,
        author,
        logIndex,
        bytesOf(entity, part.getValue(), replaces, part.getEventsList(), author));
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
        stored.getWallUs() / 1_000 - stored.getAheadMs(),
        stored.getValue(),
        stored.hasReplaces() ? stored.getReplaces() : null,
        stored.getEventsList(),
        stored.getKeepsValue(),
        stored.hasKey() ? stored.getKey() : null,
        stored.hasAuthor() ? stored.getAuthor() : null);
  }

  public int eventBytes() {
    return bytesOf(events);
  }

  private static int bytesOf(
      String entity,
      ByteString value,
      @Nullable ByteString replaces,
      List<QueuedEvent> events,
      @Nullable Author author) {
    return OVERHEAD_BYTES
        + (author == null ? 0 : author.getSerializedSize())
        + entity.length()
        + value.size()
        + (replaces == null ? 0 : replaces.size())
        + bytesOf(events);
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
        wallMillis,
        other,
        null,
        List.of(),
        false,
        key,
        author);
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
        wallMillis,
        value,
        replaces,
        events,
        keepsValue,
        other.key,
        author);
  }

  public Write toWrite() {
    Write.Builder write =
        Write.newBuilder()
            .setEntity(entity)
            .setToken(token)
            .setPrevious(previous)
            .setFirst(first)
            .setTimeMs(wallMillis)
            .setValue(value);
    if (author != null) {
      write.setAuthor(author);
    }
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
            .setAheadMs(wallMicros / 1_000 - wallMillis)
            .addAllEvents(events)
            .setKeepsValue(keepsValue)
            .setValue(value);
    if (key != null) {
      content.setKey(key);
    }
    if (author != null) {
      content.setAuthor(author);
    }
    return replaces == null ? content : content.setReplaces(replaces);
  }

  StoredQueueEntry toStored() {
    return content().setPosition(position).setEntity(entity).setToken(token).build();
  }
}
