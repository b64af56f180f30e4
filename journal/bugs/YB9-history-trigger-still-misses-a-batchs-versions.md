# YB9. A history lost versions of a backlog

**How it showed.** A history lost rows if its trigger compared the time in its `WHEN`, said `LOCALTIMESTAMP`, or kept one version for each `txid_current()`.

**Who found it.** An independent check of the connectors.

**Cause.** The check for such triggers knew only a direct comparison of a column of `OLD`, within the function.

**Fix.** It reads the trigger's definition too. Any use of the transaction's id counts. Its time counts if the code compares it, compares the old row with anything but the new one or a constant, or has `ON CONFLICT`. Such a table takes one update of an entity for each commit. Counting every `now()` would have done that to each plain audit trigger. The check still reads only the trigger's own function, and not those that it calls.

**Test.** `SharedTransactionTest.aTemporalTableKeepsEveryVersion` and `soDoesOneThatAsksInItsTriggersCondition`, and the case YB9.
