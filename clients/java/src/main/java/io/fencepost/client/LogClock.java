package io.fencepost.client;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An estimate of one shard's log time, which dates write ids. A wrong date is never unsafe, but the
 * patch is turned away, and if one of its copies was lost by then, its outcome stays unknown.
 */
final class LogClock {
  private final Timers timers;
  private final @Nullable LogClock ofAnyShard;
  private boolean heard;
  private long aheadMillis;

  /**
   * @param ofAnyShard the best guess until this shard has told its own time, since all logs began
   *     together
   */
  LogClock(Timers timers, @Nullable LogClock ofAnyShard) {
    this.timers = timers;
    this.ofAnyShard = ofAnyShard;
  }

  LogClock copy() {
    LogClock copy = new LogClock(timers, ofAnyShard);
    copy.heard = heard;
    copy.aheadMillis = aheadMillis;
    return copy;
  }

  void set(long logTimeMillis) {
    heard = true;
    aheadMillis = logTimeMillis - nowMillis();
    if (ofAnyShard != null) {
      ofAnyShard.set(logTimeMillis);
    }
  }

  /** By a replica that may be far behind, and so never sets the clock back. */
  void guess(long logTimeMillis) {
    if (!heard || logTimeMillis > millis()) {
      set(logTimeMillis);
    }
  }

  /** 0 if neither a shard nor a node has told the time. */
  long millis() {
    if (heard) {
      return nowMillis() + aheadMillis;
    }
    return ofAnyShard == null ? 0 : ofAnyShard.millis();
  }

  private long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(timers.nanos());
  }
}
