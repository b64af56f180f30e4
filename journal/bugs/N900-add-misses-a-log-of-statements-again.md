# N900. `database add` again took a MariaDB that refuses every write

**How it showed.** The case N777, as it was first written, said `BUG` again. With `binlog_format = STATEMENT` and no mapped table, `add` exited 0 with a warning, and no update could be delivered. Nothing was lost.

**Who found it.** An independent check of the changes to existing tests. The case had been given a mapped table, and so no longer showed it.

**Cause.** The fix of [N851](N851-check-refuses-an-unlogged-database.md) tries a write of no rows, and a new database has no table to try.

**Fix.** Under that format, a temporary table stands in for a fence that has yet to be made. An account that may not make one is refused, and told to change the format or to grant that right.
If the binary log takes this database, it gets the two statements that make and drop the temporary table.
An independent tester then found that `innodb_force_primary_key` refused the trial table. It now has a key, and the test's server has that setting.

**Test.** `StatementLogTest`, the mutant `new-table-is-not-tried`, and the case N777, which is as it was first written. Its variant with a mapped table is N777b.
