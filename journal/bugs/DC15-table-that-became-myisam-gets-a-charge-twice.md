# DC15. A table that became MyISAM got a charge twice

**How it showed.** A table was altered, a connection was reset before its commit, and the charge was booked twice.

**Who found it.** An independent check of the manual's caveats.

**Cause.** A clean search of the catalogue counted for 10 s, and a lost connection passed for a whole rollback.

**Fix.** Each transaction reads the server's counts of schema changes, and searches anew if they have moved. A transaction that ends without a judged rollback also forces a search, and its updates are parked if that finds such a table.

**Cost.** One more statement in each transaction. The note of an interrupted update is in the leader's memory. So an update can still run twice if it waited behind the very `ALTER TABLE`, and its leader then dies before the commit.

**Test.** `MariaDbCommitTest`, and the case DC15.
