# WB4. A resync passes an imported row that has an update queued

**How it showed.** After a restore to before an import, a resync exited 0. One balance ended as 110 in place of 510, and one account was missing.

**Who found it.** An independent check of the operator's tools.

**Cause.** An imported row has no token, so with an update queued it only seemed to lag.

**The fix.** That update now keeps the imported part for own statements too, and the row is compared with it. The courier parks the update if the row is missing, or differs under the alarm.

**Cost.** One `read` before an imported entity's first update.

**Test.** The case WB4. Also `EventStatementsTest`.
