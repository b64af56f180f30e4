package io.fencepost.core.state;

import io.fencepost.core.Shard;
import io.fencepost.core.base.Failures;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Database.RestoreStage;
import io.fencepost.protocol.Failure;
import java.util.List;

/**
 * What follows for a shard from having been restored. The databases may have had updates since the
 * backup, and callers may hold tokens that it never knew.
 */
public final class Restored {
  public static final Failure WAITING =
      Failures.ofThisCopy(
          Code.NO_QUORUM,
          "The cluster was restored from a backup, and serves nothing until an operator runs `fencepost backup resume`.");

  public static final Failure DRILL =
      Failures.ofThisCopy(
          Code.INVALID, "This cluster is a drill on a backup, and only serves reads.");

  private Restored() {}

  public static boolean isAnyAt(RestoreStage stage, ApplyQueues queues) {
    return queues.all().stream().anyMatch(queue -> queue.database().getRestoreStage() == stage);
  }

  /** Whether its rows are being read to learn what a restore or an override has lost. */
  public static boolean isComparing(Database database) {
    return mayBeAhead(database, /* partToken= */ 0);
  }

  /** Whether the database may have a later update than a part with that token. */
  public static boolean mayBeAhead(Database database, long partToken) {
    boolean isRestored =
        database.getRestoreStage() != RestoreStage.RESTORE_STAGE_UNSPECIFIED
            && isFromBefore(database, partToken);
    boolean isOverridden =
        database.getOverriddenThrough() > 0 && partToken <= database.getOverriddenThrough();
    return database.getImporting() && (isRestored || isOverridden);
  }

  /**
   * Whether a row's higher token shows that the old cluster delivered that update. Beyond a leap it
   * does not, since an override or another restore may have gone on without the update. Nor does it
   * for the {@link VoidableTail} of a surviving node's log.
   */
  public static boolean wentOnFrom(ApplyQueue queue, long updateToken, long rowToken) {
    return isFromBefore(queue.database(), updateToken)
        && !leapLiesBetween(updateToken, rowToken)
        && !queue.earlierOffers().mayHaveBeenVoided(updateToken, rowToken);
  }

  /** The highest token of a past whose receipts are lost, as far as the description tells. */
  static long lostPastThrough(Database database) {
    return Math.max(
        database.getOverriddenThrough(), database.getTakenBack() ? 0 : database.getTokensAbove());
  }

  /**
   * A log time that no lost past has reached, or 0 if there is none. It is the number that the
   * tokens leap to, so no clock counts. That past's time began no higher than its tokens, and a
   * leap of tokens makes at least 17 years of milliseconds.
   */
  public static long leastTimeMillis(List<Database> databases) {
    return databases.stream().mapToLong(Restored::lostPastThrough).reduce(0, Math::max);
  }

  /** A leap may begin somewhat below a token that was lost. */
  public static boolean leapLiesBetween(long earlier, long later) {
    return later - earlier >= Shard.FORGOTTEN_TOKENS / 2;
  }

  private static boolean isFromBefore(Database database, long token) {
    return token <= database.getRestoredThrough();
  }
}
