package io.fencepost.harness.torture;

import java.util.Locale;

/** What torture can do, to whom, and how often compared with the rest. */
enum Mischief {
  KILL(Victim.NODE, 4),
  RESTART(Victim.NODE, 2),
  POWER_LOSS(Victim.NODE, 3),
  POWER_LOSS_EVERYWHERE(Victim.NOBODY_IN_PARTICULAR, 3),
  PAUSE(Victim.NODE, 5),
  ISOLATE(Victim.NODE, 4),
  /** It hears the others, but they do not hear it. */
  MUTE(Victim.NODE, 3),
  /** The others hear it, but it does not hear them. */
  DEAFEN(Victim.NODE, 3),
  /** Two nodes lose each other, and both still reach the third. */
  CUT_PAIR(Victim.NODE, 3),
  CUT_PAIR_ONE_WAY(Victim.NODE, 3),
  SLOW_NETWORK(Victim.NODE, 3),
  SLOW_SYNCS(Victim.NODE, 4),
  FAIL_SYNCS(Victim.NODE, 2),
  FULL_DISK(Victim.NODE, 2),
  CRASH_IN_SNAPSHOT(Victim.NODE, 3),
  WALL_CLOCK_JUMP(Victim.NODE, 2),
  WIPE(Victim.DISK, 2),
  ROLLBACK(Victim.DISK, 3),
  CRASH_IN_TRANSFER(Victim.DISK, 2),
  TEAR_LOG(Victim.DISK, 2),
  FLIP_LOG_BITS(Victim.DISK, 2),
  FLIP_SNAPSHOT_BITS(Victim.DISK, 2),
  KILL_DATABASE(Victim.DATABASE, 3),
  POWER_LOSS_AT_DATABASE(Victim.DATABASE, 3),
  PAUSE_DATABASE(Victim.DATABASE, 3),
  SLOW_DATABASE(Victim.DATABASE, 2),
  FREEZE_CLIENT(Victim.CLIENT, 3),
  KILL_CLIENT(Victim.CLIENT, 2),
  /** To a third of the nodes' clients, by more than a short lease. It is drawn by itself. */
  LATE_ANSWERS(Victim.NOBODY_IN_PARTICULAR, 0),
  // These are drawn by themselves, together with more full disks.
  HANG_DISK(Victim.NODE, 0),
  /** Writes still return, so that only what waits for a sync is stuck. */
  HANG_SYNCS(Victim.NODE, 0),
  /** Less is free than the node's reserve, but no write fails. */
  NEARLY_FULL_DISK(Victim.NODE, 0),
  // Only a plan with growth has these, and it draws them by themselves.
  /** A rollback to a copy that is old enough to predate a move or a split. */
  OLD_DISK(Victim.DISK, 0),
  /** Two of the placement group's voters. */
  KILL_PLACEMENT(Victim.NODE, 0),
  PAUSE_PLACEMENT(Victim.NODE, 0),
  /** Only a plan with overrides has it. */
  OVERRIDE(Victim.NODE, 0),
  // Single entities' updates cannot be delivered. Only a real database has rows to lock.
  POISON_VALUE(Victim.DATABASE, 0),
  LOCKED_ROWS(Victim.DATABASE, 0),
  // Only a plan with real databases has these. Each waits until a delivery is in mid-transaction.
  KILL_IN_TRANSACTION(Victim.DATABASE, 0),
  POWER_LOSS_IN_TRANSACTION(Victim.DATABASE, 0),
  PAUSE_IN_TRANSACTION(Victim.DATABASE, 0),
  /** A node is cut off while its transactions stay open, so that its successor's meet them. */
  RIVAL_COURIERS(Victim.NODE, 0);

  enum Victim {
    NODE,
    /** A node that loses data which it had synced. */
    DISK,
    DATABASE,
    CLIENT,
    NOBODY_IN_PARTICULAR
  }

  final Victim victim;
  final int weight;

  Mischief(Victim victim, int weight) {
    this.victim = victim;
    this.weight = weight;
  }

  /** Whether some node's replicas will, or may, have to pass the restart guard again. */
  boolean endsANode() {
    return switch (this) {
      case KILL,
          RESTART,
          POWER_LOSS,
          POWER_LOSS_EVERYWHERE,
          KILL_PLACEMENT,
          OVERRIDE,
          FAIL_SYNCS,
          FULL_DISK,
          CRASH_IN_SNAPSHOT ->
          true;
      default -> victim == Victim.DISK;
    };
  }

  boolean hitsAPair() {
    return this == CUT_PAIR
        || this == CUT_PAIR_ONE_WAY
        || this == OVERRIDE
        || this == KILL_PLACEMENT
        || this == PAUSE_PLACEMENT;
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
