package io.fencepost.core.base;

import static com.google.common.base.Preconditions.checkArgument;

import io.fencepost.protocol.Limits;

/**
 * What an operator may tune. No promise depends on any of these, and nodes need not agree on them:
 * only a leader consults them, and what follows from them reaches the others through the log.
 *
 * @param maxHoldMillis how long a grant can be kept by renewing it
 * @param maxWaitersPerEntity how many may wait for one entity before the next gets BUSY
 * @param maxWaiters how many may wait in one shard, for locks or for a majority
 * @param maxLocks how many entities of one shard may be locked at once
 * @param maxTurnPatches how many waiting patches run back to back in one turn
 * @param tokenBlock how many tokens a leader reserves at a time
 * @param roundMicros the least time between two rounds with the followers, which under load makes
 *     rounds fewer and larger
 * @param receiptMillis how long a receipt lasts
 * @param idempotencyKeyMillis how long the receipt of a caller's own key lasts
 * @param deliveryMillis the time between two batches of fresh updates for one database
 * @param shelveMillis how long an unconfirmed update stays in memory before it joins the backlog
 * @param minCatchUpRate backlog entries a second that a shard delivers however busy it is
 * @param maxCatchUpRate the most that it delivers however idle it is
 * @param backlogBudgetBytes what all backlogs of one shard may hold; 0 takes a share of the disk
 * @param receiptBudgetBytes what one shard's receipts of idempotency keys may hold, and likewise
 *     its other receipts that hold parts; 0 takes a share of the disk
 * @param retainMillis how long a node keeps an update after its database has confirmed it
 * @param retainBudgetBytes what those may take on a node's disk; 0 takes a share of it
 * @param snapshotBytes the most log that is written between two snapshots
 * @param storeMemoryBytes what a node's records and tables may take outside the heap; 0 takes a
 *     share of the machine
 * @param suspendAfterMillis of a voter's silence, after which its groups do without its vote
 * @param replaceAfterMillis of a node's silence, after which its replicas are made anew on others
 * @param lockFirst whether callers who offer to work ahead get a grant all the same. No function
 *     then runs on a preview, and slow ones gain: their p99 was 114 to 161 ms against 173 to 189.
 *     It is off because the others lose: the peak's p99 was 33 to 44 ms against 20 to 33, and a
 *     convoy made about a quarter as many updates. Turn it on if most functions are slow, and their
 *     callers cannot ask for it themselves. See journal/working-ahead.md
 * @param confirmDisksAfterReboot whether this node's replicas wait for an operator after every
 *     reboot of most of their machines. No copy can then pass for the latest disk, not even one
 *     from the last second before the marks ceased. It is off because every power cut would wait
 *     for a person. Turn it on, for all nodes, if machines may be put back from snapshots and
 *     somebody is always on call. See journal/unmarked-times.md
 */
public record Settings(
    int maxHoldMillis,
    int maxWaitersPerEntity,
    int maxWaiters,
    int maxLocks,
    int maxTurnPatches,
    long tokenBlock,
    int roundMicros,
    long receiptMillis,
    long idempotencyKeyMillis,
    int deliveryMillis,
    int shelveMillis,
    int minCatchUpRate,
    int maxCatchUpRate,
    long backlogBudgetBytes,
    long receiptBudgetBytes,
    long retainMillis,
    long retainBudgetBytes,
    long snapshotBytes,
    long storeMemoryBytes,
    int suspendAfterMillis,
    int replaceAfterMillis,
    boolean lockFirst,
    boolean confirmDisksAfterReboot) {

  public static final Settings DEFAULTS =
      new Settings(
          /* maxHoldMillis= */ 60_000,
          /* maxWaitersPerEntity= */ 20_000,
          /* maxWaiters= */ 100_000,
          /* maxLocks= */ 200_000,
          /* maxTurnPatches= */ 64,
          /* tokenBlock= */ 10_000_000,
          /* roundMicros= */ 500,
          /* receiptMillis= */ 10 * 60_000,
          /* idempotencyKeyMillis= */ 24 * 3_600_000,
          /* deliveryMillis= */ 100,
          /* shelveMillis= */ 2_000,
          /* minCatchUpRate= */ 20_000,
          /* maxCatchUpRate= */ 60_000,
          /* backlogBudgetBytes= */ 0,
          /* receiptBudgetBytes= */ 0,
          /* retainMillis= */ 10 * 60_000,
          /* retainBudgetBytes= */ 0,
          /* snapshotBytes= */ 64 << 20,
          /* storeMemoryBytes= */ 0,
          /* suspendAfterMillis= */ 60_000,
          /* replaceAfterMillis= */ 5 * 60_000,
          /* lockFirst= */ false,
          /* confirmDisksAfterReboot= */ false);

  public Settings {
    atLeast(10, maxHoldMillis, "max_hold_millis");
    atLeast(0, maxWaitersPerEntity, "max_waiters_per_entity");
    atLeast(1, maxWaiters, "max_waiters");
    atLeast(1, maxLocks, "max_locks");
    atLeast(1, maxTurnPatches, "max_turn_patches");
    atLeast(2L * Math.max(maxTurnPatches, Limits.MAX_TURN_UPDATES), tokenBlock, "token_block");
    checkArgument(tokenBlock <= 1L << 32, "token_block must be at most %s", 1L << 32);
    atLeast(0, roundMicros, "round_micros");
    atLeast(1, receiptMillis, "receipt_millis");
    atLeast(1, idempotencyKeyMillis, "idempotency_key_millis");
    atLeast(0, deliveryMillis, "delivery_millis");
    atLeast(0, shelveMillis, "shelve_millis");
    atLeast(1, minCatchUpRate, "min_catch_up_rate");
    atLeast(minCatchUpRate, maxCatchUpRate, "max_catch_up_rate");
    atLeast(0, backlogBudgetBytes, "backlog_budget_bytes");
    atLeast(0, receiptBudgetBytes, "receipt_budget_bytes");
    atLeast(0, retainMillis, "retain_millis");
    atLeast(0, retainBudgetBytes, "retain_budget_bytes");
    atLeast(1, snapshotBytes, "snapshot_bytes");
    atLeast(1_000, suspendAfterMillis, "suspend_after_millis");
    atLeast(1_000, replaceAfterMillis, "replace_after_millis");
    if (storeMemoryBytes != 0) {
      atLeast(32 << 20, storeMemoryBytes, "store_memory_bytes");
    }
  }

  private static void atLeast(long least, long value, String name) {
    checkArgument(value >= least, "%s must be at least %s, but is %s", name, least, value);
  }
}
