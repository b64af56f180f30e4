package io.fencepost.core.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The young end of an apply queue: in memory, in commit order, and numbered alike on every replica.
 * A healthy database's entries pass through here and never touch the disk again. Batches finish out
 * of order, so it has holes.
 */
public final class MemoryQueue {
  private final List<@Nullable QueueEntry> slots = new ArrayList<>();
  private final Multiset<Long> withOnlyEvents = HashMultiset.create();
  private long start;
  private long count;
  private long bytes;

  MemoryQueue(List<QueueEntry> entries, long end) {
    start = entries.isEmpty() ? end : entries.get(0).position();
    while (end() < end) {
      slots.add(null);
    }
    entries.forEach(this::put);
  }

  /** The position of the oldest entry, or {@link #end} if there is none. */
  public long start() {
    return start;
  }

  /** The position that the next entry will get. */
  public long end() {
    return start + slots.size();
  }

  public long count() {
    return count;
  }

  public long bytes() {
    return bytes;
  }

  /** Null if that entry has left the line. */
  public @Nullable QueueEntry get(long position) {
    return position < start ? null : slots.get((int) (position - start));
  }

  /** The entries from one position up to, but not including, another. */
  public List<QueueEntry> between(long from, long until) {
    List<QueueEntry> entries = new ArrayList<>();
    for (long position = Math.max(from, start); position < until; position++) {
      QueueEntry entry = get(position);
      if (entry != null) {
        entries.add(entry);
      }
    }
    return entries;
  }

  /** Slow. Null if the entity has no entry here. */
  public @Nullable QueueEntry oldestOf(String entity) {
    int hash = entity.hashCode();
    for (QueueEntry entry : slots) {
      if (entry != null && entry.entity().hashCode() == hash && entry.entity().equals(entity)) {
        return entry;
      }
    }
    return null;
  }

  @Nullable QueueEntry entry(String entity, long token) {
    for (QueueEntry entry : slots) {
      if (entry != null && entry.token() == token && entry.entity().equals(entity)) {
        return entry;
      }
    }
    return null;
  }

  boolean holdsOnlyEvents(long token) {
    return withOnlyEvents.contains(token);
  }

  void add(QueueEntry entry) {
    slots.add(null);
    put(entry);
  }

  /** Leaves a hole until the next {@link #closeUp}. */
  QueueEntry remove(long position) {
    QueueEntry entry = get(position);
    if (entry == null) {
      throw new IllegalStateException("Position " + position + " left the line twice");
    }
    slots.set((int) (position - start), null);
    if (entry.keepsValue()) {
      withOnlyEvents.remove(entry.token());
    }
    count--;
    bytes -= entry.bytes();
    return entry;
  }

  void closeUp() {
    int holes = 0;
    while (holes < slots.size() && slots.get(holes) == null) {
      holes++;
    }
    slots.subList(0, holes).clear();
    start += holes;
  }

  private void put(QueueEntry entry) {
    QueueEntry replaced = slots.set((int) (entry.position() - start), entry);
    checkState(replaced == null, "Position %s was given out twice", entry.position());
    if (entry.keepsValue()) {
      withOnlyEvents.add(entry.token());
    }
    count++;
    bytes += entry.bytes();
  }
}
