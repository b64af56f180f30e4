# N1. After a split, `BACKLOG_FULL` for a backlog that did not fill its budget

**How it showed.** An independent check found it by reading, and the test below showed it. A shard split while a database was down. Each half then refused updates for that database with `BACKLOG_FULL`,
although its own backlog was far below the budget, and status said so. That lasted until the other half's entries were shed, 500 to a log entry.

**Who found it.** An independent check.

**Cause.** [Each half keeps the whole backlog at first](../split-backlog.md), and the budget counted all of it. A split also makes each replica's share of the disk smaller, so it could bring the refusals about by itself.

**Fix.** While a queue is shedding, its budget counts only what is known to be the shard's own. The cost is that a backlog may pass its budget by what arrives while a leader counts the foreign entries,
and that those entries take room outside any budget until they are shed. The disk's reserve still refuses writes before the disk is full.

**Test.** `SplitBacklogTest.whatTheOtherShardOwnsTakesNoneOfTheBudget`.

An independent check read the fix and found no fault. It added the mutant `budget-counts-the-other-shard`, which the test catches.
