package io.fencepost.node.storage.records;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;

/** Stands for a key in memory. It is half of a SHA-256, so that no caller can make two collide. */
record Fingerprint(long high, long low) {
  static Fingerprint of(byte[] bytes, int offset, int length) {
    ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256().hashBytes(bytes, offset, length).asBytes());
    return new Fingerprint(hash.getLong(), hash.getLong());
  }
}
