# N895. `database add` of a mapped MariaDB table failed at random

**How it showed.** On three nodes and with no fault, 14 of 92 adds exited 1: a table "was skipped since its definition is being modified by concurrent DDL statement". Nothing was lost.

**Who found it.** Found by an independent tester, who attacked the fix of N822. That fix had caused it.

**Cause.** A listing asked for a description of the deleted keys' table while it had the mapped table open. If another node is making that table just then, MariaDB refuses such a question, and does not wait.

**Fix.** A query of that table comes first. It waits, and keeps the table as it is until the transaction ends. A first version did the same in the comparison of the two key columns, which caused [N899](N899-altered-key-is-missed.md).

**Test.** `KeyColumnTest.aListingWaitsForWhoeverIsMakingTheDeletedKeys`, the mutant `table-is-described-while-it-is-made`, and the case N895.

**A second way.** On a crowded machine the case later failed with "Table definition has changed": the table had been made after the listing's snapshot began.
That now counts as a conflict, and any call that meets a conflict begins again once (`OutdatedSnapshotTest`).
