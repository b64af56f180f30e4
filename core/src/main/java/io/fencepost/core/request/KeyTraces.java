package io.fencepost.core.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import io.fencepost.protocol.KeyTrace;
import java.math.RoundingMode;

/** Makes what databases keep of idempotency keys that hold for that long. */
public record KeyTraces(long keyMillis) {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long MAX_HOURS = 10 * 366 * 24;

  public KeyTrace of(String entity, String key) {
    long hash =
        Hashing.sha256()
            .newHasher()
            .putInt(entity.length())
            .putString(entity, UTF_8)
            .putString(key, UTF_8)
            .hash()
            .asLong();
    long hours = LongMath.divide(keyMillis, HOUR_MILLIS, RoundingMode.CEILING);
    return KeyTrace.newBuilder().setHash(hash).setHours((int) Math.min(hours, MAX_HOURS)).build();
  }

  /** It stands for all that the entity has had. No patch has an empty key. */
  public KeyTrace ofAnyKey(String entity) {
    return of(entity, "");
  }
}
