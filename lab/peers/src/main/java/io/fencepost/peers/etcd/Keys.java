package io.fencepost.peers.etcd;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * The keys of one run: a letter and then big-endian numbers, so that they sort as the numbers do.
 *
 * @param run the revision at which it began, so that members can be used again
 */
record Keys(long run) {
  private static final int HEAD_BYTES = 1 + Long.BYTES;

  ByteString record(int entity) {
    return key('r', entity);
  }

  /** Holds the key of the last lock in an entity's queue. */
  ByteString tail(int entity) {
    return key('t', entity);
  }

  ByteString lock(int entity, long caller) {
    return key('l', entity, caller);
  }

  ByteString outboxEntry(int database, long token, int entity) {
    return key('o', database, token, entity);
  }

  /** One of the numbers that a key was made from. */
  static long number(ByteString key, int position) {
    return ByteBuffer.wrap(key.toByteArray()).getLong(HEAD_BYTES + position * Long.BYTES);
  }

  private ByteString key(char kind, long... numbers) {
    ByteBuffer key = ByteBuffer.allocate(HEAD_BYTES + numbers.length * Long.BYTES);
    key.put((byte) kind).putLong(run);
    for (long number : numbers) {
      key.putLong(number);
    }
    return ByteString.copyFrom(key.array());
  }
}
