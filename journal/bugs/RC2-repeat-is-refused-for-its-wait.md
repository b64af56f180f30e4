# RC2. The repeat of a saved write was refused for its wait

**How it showed.** A write was saved with `wait_for`, and one of those databases was then removed. The same request got `400 UNKNOWN_DATABASE` and the outcome `refused`.

**Who found it.** An independent check of recorded requests against the promises.

**Cause.** The node that took the request judged the names before the leader had looked for a receipt.

**Fix.** The names travel with the write, and the leader judges them only if it has no receipt. A repeat reports a removed database as `timed_out`, and the others as they are. A deposed leader could make the same mistake with the names of parts and events, so it now refuses a patch for a name only after a majority has confirmed it.

**Cost.** Such a refusal takes one round. The fix caused [XD2](XD2-write-with-a-wait-is-saved-in-mid-upgrade.md).

**Test.** `WaitingTest.theNamesThatAWriteWillWaitForAreJudgedOnlyIfItHasNoReceipt`, and the case RC2.
