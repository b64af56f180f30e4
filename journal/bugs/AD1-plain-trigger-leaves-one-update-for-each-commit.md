# AD1. A plain trigger left an ordered database one update for each commit

**How it showed.** A mapped table with a unique column and an everyday trigger, such as one that stamps changed rows, took 8 to 11 s for 1,500 updates. It had taken under a second.

**Who found it.** An independent check of the fixes of [AB7](AB7-history-of-a-shared-row-loses-versions.md) and [AB8](AB8-history-by-a-stamped-column-loses-versions.md), which had caused it.

**Cause.** Any two updates of an ordered database counted as writing one row, and the test for a temporal table is loose on purpose.

**Fix.** If no entity comes twice, and the server's counts show that only Fencepost has written the mapped table, that table's triggers do not count. An assignment is no longer taken for a comparison.

**Cost.** Two more short queries in a round trip that is made anyway. A table that events or own statements write still gets a transaction for each update if it has such a trigger, and so does a batch in which an entity comes twice.

**Test.** `SharedTransactionTest.anOrderedTableWhoseRowsAreWrittenOnceSharesATransaction`, and the case AD1.
