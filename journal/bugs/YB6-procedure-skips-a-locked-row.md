# YB6, YB12. A procedure skipped a locked row

**How it showed.** A procedure's `DELETE IGNORE` met a row that a nurse had locked. The cancellation was called applied, and the order stayed. The department's own session would have waited 50 s.

**Who found it.** An independent check of the connectors.

**Cause.** A delivery waits a second for a row, or not at all. `DELETE IGNORE` makes a warning of that time-out, and [a stored program drops its warnings](WA2-lax-procedure-cuts-a-value.md).

**The first fix** looked for `DELETE IGNORE` in routines and triggers. If it found one, each statement was sent and timed by itself.
One that took half a second, while the server's `Innodb_row_lock_time` grew by 0.9 s, counted as a time-out.

**What failed.** The first two were tried on MariaDB 10.11.

| attempt | result |
| --- | --- |
| The server's count of waits alone | `Innodb_row_lock_waits` counts every session, and does not move at all under a time-out of 0 |
| A long wait for locks, ended by a short `max_statement_time` | `IGNORE` cannot swallow that error, but the limit would also end every slow procedure that meets no lock |
| The department's own time-out | It was not built. One locked row would hold a batch until its deadline, and the database would show as down |

**The second fix.** The first missed code that the account may not read (YB12), and caused [AE3](AE3-others-lock-waits-stop-a-slow-procedure.md). Now [no answer counts that took as long as a wait](../hidden-time-outs.md), whatever the code is.

**Test.** `SilentChangesTest` has a procedure, a function and a trigger, also on a mapped table. There are also `HiddenTimeOutTest`, and the cases YB6 and YB12.
