# N851. `database check` refused a database that the binary log leaves out

**How it showed.** With `binlog_format = STATEMENT`, and a `binlog-do-db` for another database, deliveries arrived, but `check` and `add` exited 1.

**Who found it.** An independent tester, who attacked the fix of N777 on real processes.

**Cause.** The fix of [N777](N777-check-misses-a-log-of-statements.md) looked at the format alone, and an ordinary account cannot read the filters.

**Fix.** The format gives a warning. It is a problem only if the server refuses a write of no rows to the mapped table or the fence.

**Test.** `StatementLogTest.butNotForADatabaseThatTheLogLeavesOut`, and the case N851. This fix brought N777 back for a database without tables, which is [N900](N900-add-misses-a-log-of-statements-again.md).
