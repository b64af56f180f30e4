# RC4. With slow syncs no successor was elected

**How it showed.** With syncs of 150 ms, the terms rose to 39 in 30 s after the leader died.

**Who found it.** An independent check of recorded requests against the promises.

**Cause.** A vote takes several syncs, and a candidate waited a fixed 350 ms.

**Fix.** Its wait doubles with each election that fails, up to 5.6 s, and a late vote is no longer dropped.

**Cost.** A second split vote in a row takes longer to resolve.

**Test.** `SlowSyncTest.aSuccessorIsElectedThoughItsVotesTakeLongerThanAnElectionUsuallyMay`, and the case RC4.
