package io.fencepost.node.fitness;

import com.google.common.primitives.Ints;
import io.fencepost.protocol.Figures;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Samples the disk, the loops and the links at each beat, and sums the samples up as figures. */
public final class Gauges {
  /** A loop, as another thread sees it. */
  public interface Worker {
    /** For how long its present turn has lasted. */
    long lateNanos();

    /** For how long every turn has left work over. */
    long behindNanos();

    /** The processor time that it has used, or the time itself if that cannot be read. */
    long usedNanos();
  }

  /** A loop that has work, and gets less of a processor than this, is starved. */
  static final double FAIR_SHARE = 0.75;

  private final List<? extends Worker> loops;
  private final WriteTimes writes;
  private final long beatNanos;
  private final long[] usedNanos;

  private @Nullable Long sampledNanos;
  private long spanNanos;
  private long pausedNanos;
  private long longestTurnNanos;

  // Each sample counts for as long as it is since the one before.
  private double disk;
  private double links;
  private double behind;
  private double starved;
  private double turn;

  public Gauges(List<? extends Worker> loops, WriteTimes writes, Duration beat) {
    this.loops = loops;
    this.writes = writes;
    beatNanos = beat.toNanos();
    usedNanos = new long[loops.size()];
  }

  /** Returns for how long it has sampled since {@link #take}. */
  long sample(long linksNanos, long nowNanos) {
    long gapNanos = sampledNanos == null ? beatNanos : nowNanos - sampledNanos;
    sampledNanos = nowNanos;
    // A beat that is late shows a pause of the whole process, which no loop may remember by now.
    long pauseNanos = Math.max(0, gapNanos - beatNanos);
    long behindNanos = pauseNanos;
    long starvedNanos = pauseNanos;
    long turnNanos = pauseNanos;
    for (int index = 0; index < usedNanos.length; index++) {
      Worker loop = loops.get(index);
      long nanos = loop.behindNanos();
      long used = loop.usedNanos();
      behindNanos = Math.max(behindNanos, nanos);
      if (nanos >= gapNanos && used - usedNanos[index] < FAIR_SHARE * gapNanos) {
        starvedNanos = Math.max(starvedNanos, nanos);
      }
      usedNanos[index] = used;
      turnNanos = Math.max(turnNanos, loop.lateNanos());
    }
    longestTurnNanos = Math.max(longestTurnNanos, turnNanos);
    turn += (double) gapNanos * turnNanos;
    disk += (double) gapNanos * writes.nanos(nowNanos);
    links += (double) gapNanos * linksNanos;
    behind += (double) gapNanos * behindNanos;
    starved += (double) gapNanos * starvedNanos;
    spanNanos += gapNanos;
    pausedNanos += pauseNanos;
    return spanNanos;
  }

  /**
   * @param triedShare of a processor. A trial is short, and may fall between two pauses
   */
  Figures.Builder take(double triedShare) {
    Figures.Builder figures =
        Figures.newBuilder()
            .setProcessorShare((float) (triedShare * (spanNanos - pausedNanos) / spanNanos))
            .setDiskMicros(meanMicros(disk))
            .setLinksMicros(meanMicros(links))
            .setBehindMicros(meanMicros(behind))
            .setStarvedMicros(meanMicros(starved))
            .setMeanTurnMicros(meanMicros(turn))
            .setLongestTurnMicros(Ints.saturatedCast(longestTurnNanos / 1_000));
    disk = 0;
    links = 0;
    behind = 0;
    starved = 0;
    turn = 0;
    spanNanos = 0;
    pausedNanos = 0;
    longestTurnNanos = 0;
    return figures;
  }

  private int meanMicros(double sum) {
    return (int) (sum / spanNanos / 1_000);
  }
}
