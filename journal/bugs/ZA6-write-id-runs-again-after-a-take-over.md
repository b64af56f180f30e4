# ZA6. A write id ran again after a take-over

**How it showed.** A patch with a write id was repeated after a take-over, and ordered twice.

**Who found it.** An independent tester, who tried to break the fix of RS1.

**Cause.** Every log's time begins at 0. So the write ids of the old cluster passed for new ones whenever the two logs were within ten minutes of the same age.

**Fix.** When another cluster's fence is listed, the log's time leaps to the number that the tokens leap to. The old log's time is at most its age above its own tokens, and a leap of tokens makes 34 years of milliseconds. So all its write ids are too old, also after several take-overs in a row. Receipts and queued updates keep their ages.

**Options that were dropped.** Beginning a log's time from the wall clock rests on clocks, and two clusters that both live would then share their time. A leap of a fixed size fails at the second take-over.

**Cost.** Two more fields in format 8. After such a database is added, each client's next patch takes one more round trip to learn the time. A patch that has lost a copy at that moment and has no receipt is unknown.

**What remains.** There is no leap for a database that is added in the middle of an upgrade.

**Test.** `RestoredTest.noWriteIdOfAClusterThatWasTakenOverRuns`, `aTakeOverAgesNeitherReceiptsNorQueuedUpdates`, and the case ZA6.
