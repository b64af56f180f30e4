# YB6, YB12. A procedure skipped a locked row (partly open)

**How it showed.** A procedure's `DELETE IGNORE` met a row that a nurse had locked. The cancellation was called applied, and the order stayed. The department's own session would have waited 50 s.

**Who found it.** An independent check of the connectors.

**Cause.** A delivery waits a second for a row, or not at all. `DELETE IGNORE` makes a warning of that time-out, and [a stored program drops its warnings](WA2-lax-procedure-cuts-a-value.md).

**Fix.** The search that follows a delivery's statements through routines and triggers also looks for `DELETE IGNORE`. If it finds one, every statement of a delivery waits its second, and is sent and timed by itself.
One that took half a second, while the server's `Innodb_row_lock_time` grew by 0.9 s, counts as a time-out, whether it passed or failed. The transaction is rolled back, and the update is tried again.

**What failed.** The first two were tried on MariaDB 10.11.

| attempt | result |
| --- | --- |
| The server's count of waits alone | `Innodb_row_lock_waits` counts every session, and does not move at all under a time-out of 0 |
| A long wait for locks, ended by a short `max_statement_time` | `IGNORE` cannot swallow that error, but the limit would also end every slow procedure that meets no lock |
| The department's own time-out | It was not built. One locked row would hold a batch until its deadline, and the database would show as down |

**What is still open (YB12).** Code that the account may not read, or that builds the words at run time, is not watched. Watching all unreadable code would be sound.
But by default that is every trigger, and every routine that an administrator has made, so all those databases would pay the cost below for a rare statement.

**Cost.** Where such code is found, each statement takes a round trip, and each meeting with a locked row takes a second, also while a batch is divided to find that row. A slow statement is run again if other sessions waited for locks meanwhile.

**Test.** `SilentChangesTest` has a procedure, a function and a trigger, also on a mapped table. The case YB6 passes, and YB12 is expected to fail.
