package io.fencepost.harness.raft;

import io.fencepost.harness.timeline.Timeline;
import io.fencepost.raft.RaftSettings;
import io.fencepost.raft.Tolerance;
import io.fencepost.raft.log.LogSettings;

/**
 * What lasts for a whole run. Bounds are far below their defaults, so that what is rare in
 * production is common here.
 *
 * @param silenceMicros after which a peer counts as dead
 * @param keepsNotes whether a machine has memory that outlives a process
 * @param hasMarks whether there is a database
 */
public record Conditions(
    RaftSettings raft,
    LogSettings log,
    long wireMicros,
    long syncMicros,
    long silenceMicros,
    boolean keepsNotes,
    boolean hasMarks) {
  private static final long MILLISECOND_NANOS = 1_000_000;

  /** A healthy cluster's. */
  public static Conditions draw(Timeline timeline) {
    return new Conditions(
        new RaftSettings(
            timeline.oneOf(10, 40, 150) * MILLISECOND_NANOS,
            timeline.oneOf(200, 2_000) * MILLISECOND_NANOS,
            timeline.oneOf(20, 50) * MILLISECOND_NANOS,
            timeline.oneOf(50, 300) * MILLISECOND_NANOS,
            /* appendBytes= */ timeline.oneOf(1, 150, 100_000),
            /* windowBytes= */ timeline.oneOf(1, 400, 1_000_000),
            /* cacheBytes= */ timeline.oneOf(0, 300, 1_000_000)),
        new LogSettings(timeline.oneOf(2_000, 8_000, 8_000), 512),
        timeline.oneOf(100, 1_000, 5_000),
        timeline.oneOf(200, 2_000, 10_000),
        timeline.oneOf(120, 120, 350) * Timeline.MILLISECOND,
        timeline.chance(0.3),
        timeline.chance(0.3));
  }

  /** Silent peers are given up within the time that a fault lasts, in some runs. */
  Conditions impatient(Timeline timeline) {
    long lastAnswerNanos =
        timeline.chance(0.5) ? Long.MAX_VALUE : timeline.oneOf(20, 400) * MILLISECOND_NANOS;
    Tolerance tolerance =
        new Tolerance(
            timeline.oneOf(20, 300, 3_000, 3_000) * MILLISECOND_NANOS,
            20 * MILLISECOND_NANOS,
            lastAnswerNanos);
    return new Conditions(
        raft.with(tolerance), log, wireMicros, syncMicros, silenceMicros, keepsNotes, hasMarks);
  }

  /** Whether four of five go on without the fifth, which assumes one old disk at most. */
  boolean sparesLastAnswer() {
    return raft.tolerance().lastAnswerNanos() != Long.MAX_VALUE;
  }

  /** Syncs or round trips take longer than a first election is given. */
  Conditions slowed(Timeline timeline) {
    boolean disks = timeline.chance(0.5);
    long slow = 200 * Timeline.MILLISECOND;
    return new Conditions(
        raft,
        log,
        disks ? wireMicros : slow / 2,
        disks ? slow : syncMicros,
        silenceMicros,
        keepsNotes,
        hasMarks);
  }
}
