package io.fencepost.protocol;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;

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

  /** 0 for none. A write counts with the sum of this and its value's hash. */
  public static long ofEvents(List<QueuedEvent> events) {
    long hash = 0;
    for (QueuedEvent event : events) {
      hash = withEvent(hash, event.getType(), event.getValue());
    }
    return hash;
  }

  /** One step of {@link #ofEvents}. */
  public static long withEvent(long soFar, String type, ByteString value) {
    return next(soFar, ofValue(ByteString.copyFromUtf8(type)), ofValue(value));
  }

  public static long next(long soFar, long token, long valueHash) {
    return mix(mix(soFar + token) + valueHash);
  }

  private static long mix(long bits) {
    long product = bits * ODD_MULTIPLIER;
    return product ^ (product >>> 32);
  }
}
