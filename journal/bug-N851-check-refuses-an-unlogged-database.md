# N851. `database check` refused a database that the binary log leaves out

**How it showed.** With `binlog_format = STATEMENT`, and a `binlog-do-db` for another database, deliveries arrived, but `check` and `add` exited 1.

**Who found it.** An independent tester, who attacked the fix of N777 on real processes.

**Cause.** The fix of [N777](bug-N777-check-misses-a-log-of-statements.md) looked at the format alone, and an ordinary account cannot read the filters.

**Fix.** The format gives a warning. It is a problem only if the server refuses a write of no rows to the mapped table or the fence.

**Test.** The case N851. The case N777 now maps a table, so that `add` has one to try.
