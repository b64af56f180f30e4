# UC6. A given-up part held an entity's waits back for good

**How it showed.** After a move to an empty table, an entity's first part was given up. The wait for its next event timed out, and so did its locks. The fix of TB10 had caused it.

**Who found it.** An independent tester, who attacked the fix of [DC5](DC5-wait-says-applied-after-a-failover-lost-it.md).

**Cause.** The wait expected a row unless the very last update was given up.

**Fix.** It goes by the update that brought the part.

**Cost.** None.

**Test.** `WaitingTest.noRowIsAwaitedWhosePartWasGivenUp`, and the case UC6.
