# N711. Every batch with a deletion waited behind a backup

**How it showed.** After a key column was widened, a long reader held the table of deleted keys. Updates waited 14 s on PostgreSQL and 25 s on MariaDB.

**Who found it.** An independent tester, who attacked the fix of N627 on real processes.

**Cause.** Each batch with a deletion tried to alter that table, and waited for its lock.

**Fix.** After a wait in vain a node rests for a minute, as after any other failure. The cost is that a key which needs the wider type is rejected for that long.

**Test.** `KeyColumnTest.anAlterationThatMetALockIsNotTriedByTheNextBatch`, the mutant `alteration-never-rests`, and the case N711.
