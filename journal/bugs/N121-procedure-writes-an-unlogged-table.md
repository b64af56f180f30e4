# N121. A procedure that writes an unlogged table loses updates in a crash

**How it showed.** After a crash of PostgreSQL, none of 50 confirmed rows was left.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The fix of [D15](D15-check-misses-unlogged-partition.md) does not see tables that are written inside a procedure or a trigger.

**Fix.** Before each commit, a delivery runs the deferred triggers and asks the server which tables it has locked for writing. If one is unlogged or foreign, it rolls back, and the database shows as down with that table's name.
It costs two round trips for each transaction. A database whose trigger keeps statistics or scratch rows in an unlogged table is down until that table is logged or temporary. A deferred trigger that itself runs `SET CONSTRAINTS` to defer another put that one's writes out of sight, until N300 was fixed.

**Test.** `IndirectWritesTest`, the mutant `unlogged-write-commits`, and the case N121. The case took updates that were held back for a failure of its set-up. It now demands the reason in status, repairs the table
after the crash, and counts the same 50 rows. The cases N180 and N183 hold a commit in a deferred trigger, which now defers another, so that the wait is still inside the commit.

An independent check showed that a trigger which defers another does lose rows in a crash. That is [N300](N300-trigger-defers-another.md). It found the changed case stricter than before.
