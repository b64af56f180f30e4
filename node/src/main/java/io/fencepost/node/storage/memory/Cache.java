package io.fencepost.node.storage.memory;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/**
 * Values outside the heap, each with a key and a version. It has no table of its own: the caller
 * keeps a ticket for each value, in the index that it must look at anyway. When it is full, a hand
 * goes round its {@link Arena}s and drops what has not been used since the last round.
 */
public final class Cache {
  public static final long NO_TICKET = Arena.NO_TICKET;

  /** A larger one would take the shard's thread too long to copy. */
  public static final int LARGEST_BYTES = 128 << 10;

  /** If all their entries are in use, the new value is not kept. */
  private static final int ARENAS_TO_TRY = 3;

  private final Supplier<Optional<Chunk>> source;

  /** By number. One that is given up keeps its number, since tickets may still name it. */
  private final List<Arena> arenas = new CopyOnWriteArrayList<>();

  /** The numbers of those in use. The hand is at the last, and goes on to the first. */
  private final Deque<Integer> round = new ArrayDeque<>();

  Cache(Supplier<Optional<Chunk>> source) {
    this.source = source;
  }

  /** Appends the value and returns its version, or 0 if there is none of at least that version. */
  public long read(long ticket, long key, long leastVersion, Buffer into) {
    return ticket == NO_TICKET ? 0 : arenaOf(ticket).read(ticket, key, leastVersion, into);
  }

  /** Returns the value's ticket, which may be the same, another, or none. */
  public long replace(long ticket, long key, long version, Buffer value) {
    if (value.length > LARGEST_BYTES) {
      return NO_TICKET;
    }
    return ticket != NO_TICKET && arenaOf(ticket).replace(ticket, key, version, value)
        ? ticket
        : add(key, version, value);
  }

  /** Drops all the values of one chunk, if it has any. */
  synchronized Optional<Chunk> giveUpChunk() {
    return Optional.ofNullable(round.pollFirst()).map(number -> arenas.get(number).giveUp());
  }

  private synchronized long add(long key, long version, Buffer value) {
    for (int tried = 0; tried < ARENAS_TO_TRY; tried++, moveHand()) {
      Integer number = round.peekLast();
      if (number != null) {
        long ticket = arenas.get(number).add(key, version, value);
        if (ticket != NO_TICKET) {
          return (long) number << Arena.TICKET_BITS | ticket;
        }
      }
    }
    return NO_TICKET;
  }

  private void moveHand() {
    Optional<Chunk> more = source.get();
    if (more.isPresent()) {
      arenas.add(new Arena(more.get()));
      round.addLast(arenas.size() - 1);
    } else if (!round.isEmpty()) {
      round.addLast(round.removeFirst());
      arenas.get(round.getLast()).rewind();
    }
  }

  private Arena arenaOf(long ticket) {
    return arenas.get((int) (ticket >>> Arena.TICKET_BITS));
  }
}
