package io.fencepost.node.storage.memory;

import java.nio.ByteBuffer;

/**
 * One chunk of the {@link Cache}. An entry is a list of small blocks, so that any free block serves
 * an entry of any size. The chunk is touched only under this object's lock, and never once it has
 * been given up.
 *
 * <pre>
 * | for each block: stamp: 4 | next block: 2 | used lately: 2 | ... | the blocks |
 * an entry's blocks: | length: 4 | key: 8 | version: 8 | value |
 * </pre>
 *
 * Only an entry's first block has a stamp. A ticket is that block with its stamp, so it stops
 * working when the entry goes, and whoever holds it need not be told.
 */
final class Arena {
  static final int TICKET_BITS = 46;
  static final long NO_TICKET = 0;

  private static final int BLOCK_BYTES = 256;
  private static final int NOTE_BYTES = 8;
  private static final int NEXT_AT = 4;
  private static final int USED_AT = 6;
  private static final int KEY_AT = 4;
  private static final int VERSION_AT = 12;
  private static final int VALUE_AT = 20;
  private static final int BLOCKS = Chunk.BYTES / BLOCK_BYTES;

  /** The notes take the room of those before it. */
  private static final int FIRST_BLOCK = BLOCKS * NOTE_BYTES / BLOCK_BYTES;

  private final Chunk chunk;
  private final ByteBuffer memory;
  private int firstFree = FIRST_BLOCK;
  private int freeBlocks = BLOCKS - FIRST_BLOCK;
  private int lastStamp;
  private int hand = BLOCKS;
  private boolean isGivenUp;

  Arena(Chunk fresh) {
    chunk = fresh;
    memory = fresh.bytes;
    for (int block = FIRST_BLOCK; block < BLOCKS; block++) {
      setNext(block, block + 1);
    }
  }

  /** Appends the value and returns its version, or 0 if there is none of at least that version. */
  synchronized long read(long ticket, long key, long leastVersion, Buffer into) {
    int first = blockOf(ticket);
    if (!holds(ticket, key) || memory.getLong(first * BLOCK_BYTES + VERSION_AT) < leastVersion) {
      return 0;
    }
    setUsed(first, true);
    int length = length(first);
    into.makeRoomFor(length);
    copy(first, into.bytes, into.length, length, /* toBlocks= */ false);
    into.length += length;
    return memory.getLong(first * BLOCK_BYTES + VERSION_AT);
  }

  /** False if the entry was gone, or has gone now for lack of room. */
  synchronized boolean replace(long ticket, long key, long version, Buffer value) {
    if (!holds(ticket, key)) {
      return false;
    }
    // Its blocks are then the first free ones, so it gets them back and keeps its ticket.
    free(blockOf(ticket));
    if (freeBlocks < blocksFor(value.length)) {
      return false;
    }
    setUsed(write((int) ticket, key, version, value), true);
    return true;
  }

  /** Lets {@link #add} go over all entries once more. */
  synchronized void rewind() {
    hand = FIRST_BLOCK;
  }

  /** To make room it drops entries that have not been used since it last passed them. */
  synchronized long add(long key, long version, Buffer value) {
    int needed = blocksFor(value.length);
    for (; !isGivenUp && freeBlocks < needed && hand < BLOCKS; hand++) {
      if (stamp(hand) != 0 && memory.get(hand * NOTE_BYTES + USED_AT) == 0) {
        free(hand);
      }
      setUsed(hand, false);
    }
    if (isGivenUp || freeBlocks < needed) {
      return NO_TICKET;
    }
    lastStamp = lastStamp % Integer.MAX_VALUE + 1;
    int first = write(lastStamp, key, version, value);
    setUsed(first, first >= hand); // So that it lasts one round of the hand.
    return (long) first << Integer.SIZE | lastStamp;
  }

  synchronized Chunk giveUp() {
    isGivenUp = true;
    return chunk;
  }

  private boolean holds(long ticket, long key) {
    return !isGivenUp
        && stamp(blockOf(ticket)) == (int) ticket
        && memory.getLong(blockOf(ticket) * BLOCK_BYTES + KEY_AT) == key;
  }

  private int write(int stamp, long key, long version, Buffer value) {
    int first = firstFree;
    int at = first * BLOCK_BYTES;
    memory.putInt(first * NOTE_BYTES, stamp);
    memory.putInt(at, value.length).putLong(at + KEY_AT, key).putLong(at + VERSION_AT, version);
    firstFree = next(copy(first, value.bytes, 0, value.length, /* toBlocks= */ true));
    freeBlocks -= blocksFor(value.length);
    return first;
  }

  /** Neighbouring blocks go in one copy. Returns the last block. */
  private int copy(int first, byte[] value, int offset, int length, boolean toBlocks) {
    int block = first;
    int at = first * BLOCK_BYTES + VALUE_AT;
    for (int done = 0; ; block = next(block), at = block * BLOCK_BYTES) {
      while ((block + 1) * BLOCK_BYTES - at < length - done && next(block) == block + 1) {
        block++;
      }
      int run = Math.min((block + 1) * BLOCK_BYTES - at, length - done);
      if (toBlocks) {
        memory.put(at, value, offset + done, run);
      } else {
        memory.get(at, value, offset + done, run);
      }
      done += run;
      if (done == length) {
        return block;
      }
    }
  }

  private void free(int first) {
    int blocks = blocksFor(length(first));
    int last = first;
    for (int each = 1; each < blocks; each++) {
      last = next(last);
    }
    memory.putInt(first * NOTE_BYTES, 0);
    setNext(last, firstFree);
    firstFree = first;
    freeBlocks += blocks;
  }

  private int length(int first) {
    return memory.getInt(first * BLOCK_BYTES);
  }

  private int stamp(int block) {
    return memory.getInt(block * NOTE_BYTES);
  }

  private int next(int block) {
    return memory.getChar(block * NOTE_BYTES + NEXT_AT);
  }

  private void setNext(int block, int next) {
    memory.putChar(block * NOTE_BYTES + NEXT_AT, (char) next);
  }

  private void setUsed(int block, boolean used) {
    memory.put(block * NOTE_BYTES + USED_AT, (byte) (used ? 1 : 0));
  }

  private static int blockOf(long ticket) {
    return (int) (ticket >>> Integer.SIZE) & BLOCKS - 1;
  }

  private static int blocksFor(int valueBytes) {
    return (VALUE_AT + valueBytes + BLOCK_BYTES - 1) / BLOCK_BYTES;
  }
}
