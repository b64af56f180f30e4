package io.fencepost.node.storage.records;

/**
 * Where a row is, packed into a long that is never 0: a segment's handle, an offset and a length.
 */
final class Place {
  static final long NOWHERE = 0;
  static final int HANDLES = 1 << 24;

  private static final int FIELD_BITS = 20;
  private static final long FIELD_MASK = (1 << FIELD_BITS) - 1;

  private Place() {}

  /** The offset and the length are multiples of {@link Rows#ALIGNMENT}, and below 16 MiB. */
  static long of(int handle, int offset, int length) {
    return (long) handle << 2 * FIELD_BITS
        | (long) (offset / Rows.ALIGNMENT) << FIELD_BITS
        | length / Rows.ALIGNMENT;
  }

  static int handle(long place) {
    return (int) (place >>> 2 * FIELD_BITS);
  }

  static int offset(long place) {
    return (int) (place >>> FIELD_BITS & FIELD_MASK) * Rows.ALIGNMENT;
  }

  static int length(long place) {
    return (int) (place & FIELD_MASK) * Rows.ALIGNMENT;
  }
}
