# DR19. A lock on an unrelated table turned a locked row into an outage

**How it showed.** One session held a row and a lock on another table, and a second waited for that row. A batch with that row then failed as a whole.

**Who found it.** A review of the design.

**Cause.** PostgreSQL names the row only to the first who waits for it. Without that name, any table's lock was taken for the cause.

**Fix.** A time-out is about a row if someone waits for a row of a table that deliveries write, and none of those tables is locked as a whole. It costs one more query after such a time-out.

**Test.** `TroublesomeEntityTest.aQueueForARowIsNoOutageWhileAnUnrelatedTableIsLocked`.
