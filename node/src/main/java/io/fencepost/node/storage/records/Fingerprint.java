package io.fencepost.node.storage.records;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.zip.CRC32C;

/**
 * Stands for a key in memory: the hash by which shards divide keys, and then 96 bits of a SHA-256.
 * Anyone can make the first collide. The second is salted, so that no caller can search for a pair.
 */
record Fingerprint(long high, long low) {
  private static final long SALT = new SecureRandom().nextLong();

  static Fingerprint of(byte[] bytes, int offset, int length) {
    CRC32C keyHash = new CRC32C();
    keyHash.update(bytes, offset, length);
    ByteBuffer digest =
        ByteBuffer.wrap(
            Hashing.sha256()
                .newHasher()
                .putLong(SALT)
                .putBytes(bytes, offset, length)
                .hash()
                .asBytes());
    return new Fingerprint(
        keyHash.getValue() << Integer.SIZE | Integer.toUnsignedLong(digest.getInt()),
        digest.getLong());
  }

  /** The key's {@link io.fencepost.protocol.KeyHash}. */
  long keyHash() {
    return keyHashIn(high);
  }

  static long keyHashIn(long high) {
    return high >>> Integer.SIZE;
  }
}
