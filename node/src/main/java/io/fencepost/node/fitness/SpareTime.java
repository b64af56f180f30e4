package io.fencepost.node.fitness;

import com.google.common.collect.EvictingQueue;
import com.google.common.util.concurrent.RateLimiter;
import io.fencepost.protocol.Figures;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * How fast a node may do the work that no caller waits for: copies, backups and catching up. That
 * work shares disks and links with the log, and nobody knows beforehand how much they carry. So the
 * rate halves whenever a busy node's rounds take longer than they usually do, and otherwise rises
 * by steps. Nodes may share a disk or a link, so the peers count too (journal/spare-time.md).
 *
 * <p>The thread of the beats adjusts it, and any thread may use it.
 */
public final class SpareTime {
  static final long MOST_BYTES_PER_SECOND = 250 << 20;
  static final long LEAST_BYTES_PER_SECOND = 2 << 20;

  /** A copy must end, and a backup must keep up with the peak. */
  static final long LEAST_COPIED_BYTES_PER_SECOND = 32 << 20;

  private static final long STEP_BYTES_PER_SECOND = 4 << 20;

  /** A minute. */
  private static final int USUAL_LOOKS = 150;

  private static final long HARMLESS_MICROS = 1_000;
  private static final long BURST_NANOS = 50_000_000;

  /** Longer than the pause between two shards of a backup. */
  static final long REST_NANOS = 5_000_000_000L;

  private final LongSupplier nanoClock;
  private final Queue<Long> busyRoundsMicros = EvictingQueue.create(USUAL_LOOKS);
  private volatile long bytesPerSecond = MOST_BYTES_PER_SECOND;
  private volatile long spentUntilNanos;
  private boolean isAnyBusy;
  private long copiedNanos;

  public SpareTime(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    spentUntilNanos = nanoClock.getAsLong();
    copiedNanos = spentUntilNanos - REST_NANOS;
  }

  /** For one stream of copied bytes. It is given each part's size, and waits until that is due. */
  public IntConsumer newPace() {
    RateLimiter limiter = RateLimiter.create(MOST_BYTES_PER_SECOND);
    return bytes -> {
      limiter.setRate((double) nextCopyRate());
      limiter.acquire(Math.max(1, bytes));
    };
  }

  /** For work that cannot wait for its turn. It asks first, and then {@link #spend}s. */
  public boolean isLeft() {
    return spentUntilNanos - nanoClock.getAsLong() < BURST_NANOS;
  }

  public synchronized void spend(long bytes) {
    long nowNanos = nanoClock.getAsLong();
    long aheadNanos = Math.max(0, spentUntilNanos - nowNanos);
    spentUntilNanos = nowNanos + aheadNanos + bytes * 1_000_000_000 / bytesPerSecond;
  }

  /**
   * The rate has risen unopposed while nothing was copied, and so says nothing of what the disk
   * carries. Beside callers, copying therefore begins slowly after each rest.
   */
  synchronized long nextCopyRate() {
    long nowNanos = nanoClock.getAsLong();
    if (isAnyBusy && nowNanos - copiedNanos >= REST_NANOS) {
      bytesPerSecond = Math.min(bytesPerSecond, LEAST_COPIED_BYTES_PER_SECOND);
    }
    copiedNanos = nowNanos;
    return copiedBytesPerSecond();
  }

  long copiedBytesPerSecond() {
    return Math.max(LEAST_COPIED_BYTES_PER_SECOND, bytesPerSecond);
  }

  /**
   * Call it at each look. Returns the node's own figures, which then say whether it is strained.
   *
   * @param own says whether the node is busy
   */
  synchronized Figures look(Figures own, List<Figures> peers) {
    boolean strained =
        own.getBusy() && isUnusual((long) own.getDiskMicros() + own.getLinksMicros());
    long busyPeers = peers.stream().filter(Figures::getBusy).count();
    long strainedPeers = peers.stream().filter(Figures::getStrained).count();
    isAnyBusy = own.getBusy() || busyPeers > 0;
    long rate = bytesPerSecond;
    if (strained || (strainedPeers > 0 && 2 * strainedPeers >= busyPeers)) {
      bytesPerSecond = Math.max(LEAST_BYTES_PER_SECOND, rate / 2);
    } else if (isAnyBusy) {
      bytesPerSecond = Math.min(MOST_BYTES_PER_SECOND, rate + STEP_BYTES_PER_SECOND);
    } else {
      bytesPerSecond = MOST_BYTES_PER_SECOND;
    }
    return own.toBuilder().setStrained(strained).build();
  }

  private boolean isUnusual(long roundMicros) {
    busyRoundsMicros.add(roundMicros);
    long usualMicros =
        busyRoundsMicros.stream()
            .sorted()
            .skip(busyRoundsMicros.size() / 4)
            .findFirst()
            .orElseThrow();
    return roundMicros > usualMicros * 3 / 2 + HARMLESS_MICROS;
  }
}
