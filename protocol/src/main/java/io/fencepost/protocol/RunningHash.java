package io.fencepost.protocol;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;

/**
 * Sums up everything that a database applied to one entity, in order, so that a checker can compare
 * it with what callers were told. It starts at 0.
 */
public final class RunningHash {
  private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private RunningHash() {}

  public static long ofValue(ByteString value) {
    return Hashing.farmHashFingerprint64().hashBytes(value.toByteArray()).asLong();
  }

  public static long next(long soFar, long token, long valueHash) {
    return mix(mix(soFar + token) + valueHash);
  }

  private static long mix(long bits) {
    long product = bits * ODD_MULTIPLIER;
    return product ^ (product >>> 32);
  }
}
