package io.fencepost.targets;

import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.KeyTrace;
import io.fencepost.protocol.Write;
import java.util.stream.Stream;

/**
 * How long every kind of target keeps the traces of idempotency keys. Times are whole hours since
 * 1970, by the database's clock.
 */
public final class KeyAges {
  /** Since when a fence has kept keys, if it has done so from its first token. */
  public static final long ALWAYS = 0;

  private KeyAges() {}

  /** Those that the write leaves if it is applied. */
  public static Stream<KeyTrace> tracesOf(Write write) {
    if (!write.hasRepairTrace()) {
      return write.hasKey() ? Stream.of(write.getKey()) : Stream.empty();
    }
    KeyTrace anyKey = write.getRepairTrace().getAnyKey();
    return write.hasKey() ? Stream.of(write.getKey(), anyKey) : Stream.of(anyKey);
  }

  /** Whether a trace that is kept through that hour answers the question. */
  public static boolean counts(AskedKey asked, long lastHour, long now) {
    return !asked.getOnlyUnexpired() || now <= lastHour;
  }

  /** A trace lasts as long as a receipt can. */
  public static long hoursToKeep(KeyTrace key) {
    return 2L * key.getHours();
  }

  /** Whether the key may have been used before the database began to keep keys, and still hold. */
  public static boolean mayPredate(KeyTrace key, long keptSince, long now) {
    return now <= keptSince + key.getHours();
  }
}
