package io.fencepost.node.storage.records;

import java.util.Arrays;

/** A key's live rows at one moment: the whole record as it once was, and the changes since. */
final class Chain {
  /** More would write less, and cost a read more system calls and the index more memory. */
  static final int MAX_ROWS = 4;

  static final Chain EMPTY = new Chain(0, new long[0]);

  /** Changes up to this size are kept however small the record is. More costs too much disk. */
  private static final int SMALL_BYTES = 1024;

  /** The cleaner cannot see the replaced parts inside a chain, so a tight disk affords few. */
  private static final int TIGHT_DIVISOR = 8;

  final long version;

  /** Oldest first. A row's index here is its depth. */
  final long[] places;

  Chain(long version, long[] places) {
    this.version = version;
    this.places = places;
  }

  int bytes() {
    int bytes = 0;
    for (long place : places) {
      bytes += Place.length(place);
    }
    return bytes;
  }

  /** Changes may not outgrow the record, or large parts would be kept and read many times over. */
  boolean hasRoomFor(int changeBytes, boolean tightDisk) {
    if (places.length == 0) {
      return true;
    }
    int wholeBytes = Place.length(places[0]);
    int mostChangeBytes =
        tightDisk ? wholeBytes / TIGHT_DIVISOR : Math.max(SMALL_BYTES, wholeBytes);
    return places.length < MAX_ROWS && bytes() - wholeBytes + changeBytes <= mostChangeBytes;
  }

  boolean isAt(Chain other) {
    return Arrays.equals(places, other.places);
  }
}
