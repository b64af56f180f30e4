# CO2. Locks that waited for a database that was down held others up

**How it showed.** With nothing queued for that database, each such lock kept the entity's turn for its full patience.

**Who found it.** An independent check of the core.

**Cause.** Only a failed batch showed that a database was down. A failed read showed nothing.

**Fix.** A lock steps aside as soon as a read of its database fails, or once that database has owed any wait an answer for 400 ms.

**Cost.** Such a lock loses its place in the queue.

**Test.** `WaitingTest.whileADatabaseIsAwayNothingIsAppliedAndItsLocksHoldNobodyUp`, and the case CO2.
