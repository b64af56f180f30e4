package io.fencepost.node.transport;

import com.google.common.primitives.Longs;

/**
 * The times by which peers are judged. They are counted in this node's own beats, so that its own
 * pause is held against nobody. No promise depends on any of them.
 */
final class Pulse {
  static final int BEAT_MILLIS = 50;

  static final int BEATS_FOR_A_DIGEST = 1_000 / BEAT_MILLIS;

  static final int BEATS_TO_REDIAL = 100 / BEAT_MILLIS;

  /** A connection that carries nothing is replaced. By then TCP waits 1.6 s between its tries. */
  static final int BEATS_TO_REPLACE = 1_500 / BEAT_MILLIS;

  /** A peer's need for a connection counts for so long. */
  static final int BEATS_TO_OBLIGE = 1_000 / BEAT_MILLIS;

  /** Connections that nobody needs are closed. */
  static final int BEATS_TO_HANG_UP = 5_000 / BEAT_MILLIS;

  private static final int SILENCE_MILLIS = 350;

  private static final int HICCUPS_ALLOWED = 3;

  /** A healthy majority must still find a dead leader, and elect, within five seconds. */
  private static final int LONGEST_SILENCE_MILLIS = 2_000;

  /** A loop of a live process nearly always goes on, and an election would cost more. */
  private static final int LOOP_GRACE_MILLIS = 650;

  static final int BEATS_FOR_BALLAST = 200 / BEAT_MILLIS;

  private Pulse() {}

  /**
   * After so long a silence, a node counts as dead.
   *
   * @param hiccupMillis for how long most nodes have lately stood still
   */
  static long silenceMillis(long hiccupMillis) {
    return Longs.constrainToRange(
            HICCUPS_ALLOWED * hiccupMillis, SILENCE_MILLIS, LONGEST_SILENCE_MILLIS)
        + toleranceMillis();
  }

  /**
   * After so long a turn, a loop counts as dead. That of a slow node may be too slow to hand over.
   */
  static long stallMillis(long hiccupMillis, boolean slow) {
    return silenceMillis(hiccupMillis) + (slow ? 0 : LOOP_GRACE_MILLIS);
  }

  /** A peer's loop reads nothing during a long turn. */
  static long beatsToReplace(long hiccupMillis) {
    return BEATS_TO_REPLACE + (silenceMillis(hiccupMillis) - silenceMillis(0)) / BEAT_MILLIS;
  }

  /**
   * The property lets a test that plans no election outlast a stall of its machine, and so spares
   * it a lost grant. It is off because it delays, by as much, the replacement of a leader that has
   * frozen. See journal/bugs/F6-an-unplanned-election-fails-tests.md.
   */
  static int toleranceMillis() {
    return Integer.getInteger("fencepost.stall.patience.ms", 0);
  }
}
