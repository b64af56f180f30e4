# N642. `database remove` dropped the only copy of updates after a restore

**How it showed.** A database was paused and restored from a backup, or went back to before its first update. `database remove` without `--discard-backlog` then exited with 0, although 19 or all of 20 acknowledged rows were only in the records.

**Who found it.** Found by an independent tester of the operator's tools.

**Cause.** The command took an empty queue without an alarm for proof that the database had everything. But no witness is read while a database is paused, down or without its fence, and at other times only every few seconds.

**Fix.** Once the database is closed and its queue is empty, the command compares it with every record. If an entity is behind, different or unadopted, or the comparison fails, the database is opened again and the command refuses.

It costs the time of that comparison. A database that cannot be read needs `--discard-backlog`, unless no record has a part of it. No format changes.

**Test.** `DatabaseRecoveryTest.aDatabaseThatWasRestoredWhilePausedIsRemovedOnlyAfterAResync`, and `lab/cases/run N642`. Mutant: `removal-trusts-an-empty-queue`.
