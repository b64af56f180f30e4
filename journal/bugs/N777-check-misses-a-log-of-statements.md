# N777. `database check` missed a binary log of statements

**How it showed.** A MariaDB with `binlog_format = STATEMENT` passed `add` and `check`, and then refused every write. Nothing was lost.

**Who found it.** An independent tester of the connectors, on real processes.

**Cause.** InnoDB cannot log statements under READ COMMITTED, which deliveries use, and the check did not look at that setting.

**Fix.** It warns of the setting. Since [N851](N851-check-refuses-an-unlogged-database.md) it also tries a write of no rows to the mapped table and the fence, and a refusal is a problem.
Before the fence exists it tries a temporary table, since [N900](N900-add-misses-a-log-of-statements-again.md).

**Test.** `StatementLogTest`, and the cases N777 and N777b.
