# Status overstated a backlog

**How it showed.** On twelve machines, beside [hundreds of changes of leader](QL1-slow-database-moves-the-leaders.md), status said 6.2 million where the truth was from 4.6 to 5.3.

**Who found it.** An independent run on twelve machines, by the verdict `lag_misreported`.

**Cause.** An update is pending until its confirmation is logged. A leader logged how far its sweep had *read*, so a successor resumed beyond what had been applied and not confirmed, and met that only a lap later. The stand-in store also applied batches whose callers had given up.

**Fix.** The logged cursor stays before the first swept entity whose backlog is still being delivered. The store drops a batch whose caller has gone.

**Cost.** A new leader offers a few batches again at once, instead of later.

**What remains.** A lost answer looks like a lost call, so the count can be some batches too high. Entities that live updates had pulled ahead of the sweep wait for their next update or the sweep. The run on twelve machines was not repeated.

**Test.** `BacklogCountTest` and `CommitterTest.aBatchWhoseCallerHasGivenUpIsDropped`.
