package io.fencepost.node.routing;

import io.fencepost.protocol.WriteId;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Makes identities for patches that came without one, dated by each shard's log time. */
final class WriteIds {
  private final long client = new SecureRandom().nextLong();
  private final AtomicLong sequence = new AtomicLong();

  /** For each shard, how far its log time was ahead of this process's monotonic clock. */
  private final Map<Integer, Long> offsetMillis = new ConcurrentHashMap<>();

  /** Before a shard's first answer the date is 0. If that is too old, the refusal has the time. */
  WriteId next(int shard) {
    Long offset = offsetMillis.get(shard);
    return WriteId.newBuilder()
        .setBornMs(offset == null ? 0 : nowMillis() + offset)
        .setClient(client)
        .setSequence(sequence.incrementAndGet())
        .build();
  }

  void observe(int shard, long logTimeMillis) {
    offsetMillis.put(shard, logTimeMillis - nowMillis());
  }

  private static long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
