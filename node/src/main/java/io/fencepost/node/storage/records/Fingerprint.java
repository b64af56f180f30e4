package io.fencepost.node.storage.records;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.zip.CRC32C;

/**
 * Stands for a key in memory: the hash by which shards divide keys, and then 96 bits of a SHA-256.
 * Anyone can make the first collide. The second is salted, so that no caller can search for a pair.
 */
record Fingerprint(long high, long low) {
  private static final byte[] SALT = Longs.toByteArray(new SecureRandom().nextLong());
  private static final ThreadLocal<MessageDigest> SHA = ThreadLocal.withInitial(Fingerprint::sha);

  static Fingerprint of(byte[] bytes, int offset, int length) {
    CRC32C keyHash = new CRC32C();
    keyHash.update(bytes, offset, length);
    MessageDigest sha = SHA.get();
    sha.reset();
    sha.update(SALT);
    sha.update(bytes, offset, length);
    ByteBuffer digest = ByteBuffer.wrap(sha.digest());
    return new Fingerprint(
        keyHash.getValue() << Integer.SIZE | Integer.toUnsignedLong(digest.getInt()),
        digest.getLong());
  }

  private static MessageDigest sha() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JVM must have SHA-256", e);
    }
  }

  /** The key's {@link io.fencepost.protocol.KeyHash}. */
  long keyHash() {
    return keyHashIn(high);
  }

  static long keyHashIn(long high) {
    return high >>> Integer.SIZE;
  }
}
