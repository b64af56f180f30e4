# CO3. A split forgot the pause of a restore

**How it showed.** After a restore under a pause and then a split, the child called a lost update `applied` and granted a lock over it.

**Who found it.** An independent check of the core.

**Cause.** The doubt after a pause was two counters in memory, which no image carried.

**Fix.** The counters are gone. Every wait now [asks the database](../fates.md) for the entity's token before it says `applied`.

**Cost.** Each wait costs a read, and says `timed_out` while the database is down.

**Test.** `WaitingTest.whileADatabaseIsAwayNothingIsAppliedAndItsLocksHoldNobodyUp`, and the case CO3.
