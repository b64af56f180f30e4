# RS1. After an override, a write id ran its patch again

**How it showed.** In a test of the core, a library's repeat of a delivered patch was saved again after an override.

**Who found it.** A review of the fix of TC11.

**Cause.** The override took the receipt, and set the log's time back with the log. So the write id looked young.

**Fix.** At an override the log's time catches up with the outage. A write id from before that moment is unknown if its entity's row was found ahead.

**Cost.** A patch of such an entity that was in flight across the override is unknown, even if it was never saved. After a restart of all nodes, only the wall clocks can tell how long the outage was. If the new leader's is behind by more than that, the last write ids of the lost past still look young, which [LA3](LA3-write-id-runs-again-after-a-clock-is-set-back.md) has since fixed.

**Test.** `RestoredTest.noWriteIdOfALostPastRunsHoweverShortTheOutageSeems`, and the case RS1.
