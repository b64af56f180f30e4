package io.fencepost.node.disk;

import io.fencepost.node.charter.Charters;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * The note that proves that this node has never promised anything in a group, as in the child of a
 * split that it missed. It can tell only of groups that were made after it was begun. Any thread
 * may call.
 */
public final class HeldGroups {
  private static final int MOST_GROUPS = 2 * Charters.MAX_SHARDS;

  /** The epoch, and the highest id that a shard had when the list was begun. */
  private static final int HEAD = 2;

  private static final long NOT_BEGUN = Long.MAX_VALUE;

  private final NoteFile file;
  private final long epoch;
  private final Set<Long> held = new TreeSet<>();
  private long completeAbove = NOT_BEGUN;

  HeldGroups(Notes notes) {
    file = notes.file("held", HEAD + MOST_GROUPS);
    epoch = notes.epoch();
    long[] numbers = file.read().orElse(new long[0]);
    if (numbers.length >= HEAD && numbers[0] == epoch) {
      completeAbove = numbers[1];
      Arrays.stream(numbers).skip(HEAD).forEach(held::add);
    }
  }

  public synchronized boolean isBegun() {
    return completeAbove != NOT_BEGUN;
  }

  /** Rule list_begins_above_all_shards: none had a higher id at some time since this start. */
  public synchronized void beginAbove(int highestShard) {
    if (!isBegun()) {
      completeAbove = highestShard;
      write();
    }
  }

  /** Rule note_lists_each_floor. Call it before the replica can promise anything. */
  public synchronized void add(int group) {
    if (held.add((long) group) && isBegun()) {
      write();
    }
  }

  public synchronized boolean hasNeverHeld(int group) {
    return group > completeAbove
        && group != Charters.PLACEMENT_GROUP
        && !held.contains((long) group);
  }

  private void write() {
    if (held.size() > MOST_GROUPS) {
      file.delete();
    } else {
      LongStream groups = held.stream().mapToLong(Long::longValue);
      file.write(LongStream.concat(LongStream.of(epoch, completeAbove), groups).toArray());
    }
  }
}
