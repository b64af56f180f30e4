package io.fencepost.node.storage.memory;

import java.util.Arrays;

/** A record's bytes while one thread works on them, in an array that may be used again. */
public final class Buffer {
  private static final byte[] NONE = {};

  /** A larger array is not kept for the next record. */
  private static final int KEPT_BYTES = 256 << 10;

  public byte[] bytes = NONE;
  public int length;

  /** The array becomes the buffer's. */
  public static Buffer around(byte[] bytes) {
    Buffer buffer = new Buffer();
    buffer.bytes = bytes;
    buffer.length = bytes.length;
    return buffer;
  }

  public Buffer clear() {
    length = 0;
    if (bytes.length > KEPT_BYTES) {
      bytes = NONE;
    }
    return this;
  }

  public void makeRoomFor(int more) {
    if (length + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, length + more);
    }
  }

  public Buffer append(byte[] more) {
    return append(more, 0, more.length);
  }

  public Buffer append(byte[] source, int from, int until) {
    makeRoomFor(until - from);
    System.arraycopy(source, from, bytes, length, until - from);
    length += until - from;
    return this;
  }

  /** The buffer is empty afterwards, and has no hold on the result. */
  public byte[] take() {
    byte[] taken = bytes;
    if (length == taken.length) {
      bytes = NONE;
    } else {
      taken = Arrays.copyOf(taken, length);
    }
    clear();
    return taken;
  }
}
