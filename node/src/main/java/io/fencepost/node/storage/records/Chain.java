package io.fencepost.node.storage.records;

import io.fencepost.node.storage.memory.Cache;
import java.util.Arrays;

/** A key's live rows at one moment: the whole record as it once was, and the changes since. */
final class Chain {
  /** More would write less, and cost a read more system calls and the index more memory. */
  static final int MAX_ROWS = 4;

  static final Chain EMPTY = new Chain(0, Cache.NO_TICKET, new long[0], new int[0]);

  /** Changes up to this size are kept however small the record is. */
  private static final int SMALL_BYTES = 4096;

  /** A row with this much that is live is not written again for the sake of later changes. */
  private static final int LARGE_BYTES = 64 << 10;

  /** Nor is a first row that is this many times as large as they are. */
  private static final int LARGE_TIMES = 3;

  /** About what is left of a row, and of each of its parts, when their values are gone. */
  private static final int EMPTY_ROW_BYTES = 56;

  private static final int EMPTY_PART_BYTES = 14;

  final long version;

  /** For the whole record in the {@link Cache}, which may be of another version, or be gone. */
  final long ticket;

  /** Oldest first. A row's index here is its depth. */
  final long[] places;

  /** For each row, {@link Parts#heavy}. */
  private final int[] parts;

  Chain(long version, long ticket, long[] places, int[] parts) {
    this.version = version;
    this.ticket = ticket;
    this.places = places;
    this.parts = parts;
  }

  /** An estimate, which takes a row's values to be of one size. */
  static int replacedBytes(long place, int parts, int laterParts) {
    if ((parts & laterParts) == 0) {
      return 0;
    }
    int count = Integer.bitCount(parts);
    int valueBytes = Math.max(0, Place.length(place) - EMPTY_ROW_BYTES - count * EMPTY_PART_BYTES);
    return valueBytes / count * Integer.bitCount(parts & laterParts);
  }

  int replacedBytes(int depth) {
    return replacedBytes(places[depth], parts[depth], partsAfter(depth));
  }

  /**
   * What a row counts as holding once the cleaner has been over it. If two databases share a bit,
   * the cleaner finds nothing to drop, and must not be sent to look again and again.
   */
  int unreplacedParts(int depth) {
    return parts[depth] & ~partsAfter(depth);
  }

  int bytesFrom(int depth) {
    int bytes = 0;
    for (int each = depth; each < places.length; each++) {
      bytes += Place.length(places[each]);
    }
    return bytes;
  }

  /**
   * The depth at which to write a change. It must first be merged with any rows from that depth on,
   * so at 0 the whole record is written.
   */
  int depthFor(int changeBytes, int changeParts) {
    boolean isLarge = changeBytes >= LARGE_BYTES;
    if (places.length == 0 || (!isLarge && hasRoomFor(changeBytes))) {
      return places.length;
    }
    int mergedBytes = changeBytes;
    for (int depth = places.length; depth > 0; depth--) {
      int liveBytes = liveBytes(depth - 1, changeParts);
      if (liveBytes >= LARGE_BYTES || (depth == 1 && liveBytes > LARGE_TIMES * mergedBytes)) {
        // A large row leaves a depth free, or the next small change would write it again.
        boolean fits = depth < (isLarge ? MAX_ROWS - 1 : MAX_ROWS);
        return fits && isMostlyLiveBefore(depth, changeParts) ? depth : 0;
      }
      mergedBytes += liveBytes - EMPTY_ROW_BYTES;
    }
    return 0;
  }

  /** Once those parts are replaced too. Otherwise each read would go through much that is dead. */
  boolean isMostlyLiveBefore(int depth, int changeParts) {
    long liveBytes = 0;
    for (int each = 0; each < depth; each++) {
      liveBytes += liveBytes(each, changeParts);
    }
    return 2 * liveBytes >= bytesFrom(0) - bytesFrom(depth);
  }

  private int liveBytes(int depth, int changeParts) {
    return Place.length(places[depth])
        - replacedBytes(places[depth], parts[depth], partsAfter(depth) | changeParts);
  }

  /** Changes may not outgrow the record, or its parts would be kept and read many times over. */
  private boolean hasRoomFor(int changeBytes) {
    return places.length < MAX_ROWS
        && bytesFrom(1) + changeBytes <= Math.max(SMALL_BYTES, Place.length(places[0]));
  }

  boolean isAt(Chain other) {
    return Arrays.equals(places, other.places);
  }

  int partsAfter(int depth) {
    int later = 0;
    for (int each = depth + 1; each < parts.length; each++) {
      later |= parts[each];
    }
    return later;
  }
}
