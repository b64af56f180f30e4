package io.fencepost.node.transport;

import io.fencepost.protocol.PeerWire.Beat;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Times the way to one peer and back, on the thread of the beats. Beats are timed exactly. But they
 * are small, and may pass where entries do not, so what waits for a receipt counts too.
 */
final class Transit {
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** So much had been given to the kernel by then. */
  private record Mark(long bytes, long nanos) {}

  private final Map<Line, ArrayDeque<Mark>> marks = new HashMap<>();
  private @Nullable Long lacksLineSinceNanos;
  private @Nullable Long theirSentNanos;
  private long heardNanos;
  private long roundTripNanos;

  /**
   * Call it at each beat.
   *
   * @param whole whether all the lines are open that should be
   */
  void watch(Collection<Line> open, boolean whole, long nowNanos) {
    if (whole) {
      lacksLineSinceNanos = null;
    } else if (lacksLineSinceNanos == null) {
      lacksLineSinceNanos = nowNanos;
    }
    marks.keySet().retainAll(open);
    for (Line line : open) {
      ArrayDeque<Mark> waiting = marks.computeIfAbsent(line, unknown -> new ArrayDeque<>());
      long bytes = line.writtenBytes();
      if (bytes > (waiting.isEmpty() ? line.arrivedBytes() : waiting.getLast().bytes)) {
        waiting.add(new Mark(bytes, nowNanos));
      }
    }
  }

  void stamp(Beat.Builder beat, long nowNanos) {
    beat.setSentNanos(nowNanos);
    if (theirSentNanos != null) {
      beat.setReturnedNanos(theirSentNanos + (nowNanos - heardNanos));
    }
  }

  /** Its next process has another clock. */
  void forgetClock() {
    theirSentNanos = null;
  }

  /** Call it once the lines have taken the beat's receipts. */
  void hear(Beat beat, long nowNanos) {
    theirSentNanos = beat.getSentNanos();
    heardNanos = nowNanos;
    roundTripNanos = beat.hasReturnedNanos() ? Math.max(0, nowNanos - beat.getReturnedNanos()) : 0;
    if (lacksLineSinceNanos != null) {
      roundTripNanos = Math.max(roundTripNanos, nowNanos - lacksLineSinceNanos);
    }
    marks.forEach(
        (line, waiting) -> {
          waiting.removeIf(mark -> mark.bytes <= line.arrivedBytes());
          if (!waiting.isEmpty()) {
            roundTripNanos = Math.max(roundTripNanos, nowNanos - waiting.element().nanos);
          }
        });
  }

  /** Empty unless a beat has come lately. */
  OptionalLong roundTripNanos(long nowNanos) {
    return theirSentNanos != null && nowNanos - heardNanos < FRESH_NANOS
        ? OptionalLong.of(roundTripNanos)
        : OptionalLong.empty();
  }
}
