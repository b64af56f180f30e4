# ST2. Waits for a down database shut all callers out

**How it showed.** While 8,320 callers waited for the lab, 80 of 120 updates and reads that never named it got `BUSY`.

**Who found it.** An independent check under stress.

**Cause.** An `await`, a lock with `wait_for`, and a wait that another node had passed on could each fill the share of memory that all patches and reads need.

**Fix.** [One design](../waiting-budgets.md) mends ST1, CO6, ST2 and ST5. On every way in, a wait needs a seat in a room of half the budget. Waits for the same databases take at most as much as they leave free. In a shard, a wait counts only against the databases that it still waits for.

**Cost.** A node with 1 GiB of heap holds some 7,000 HTTP waits for one database, and fewer over HTTP/1.

**Test.** `WaitLimitsTest`, which is far from the limit that the case lies near, `ManyWaitsTest.aWaitTakesNoRoomOfADatabaseThatHasItsUpdate`, and the case ST2.
