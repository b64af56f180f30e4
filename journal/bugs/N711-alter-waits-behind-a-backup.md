# N711. Every batch with a deletion waited behind a backup

**How it showed.** After a key column was widened, a long reader held the table of deleted keys. Updates waited 14 s on PostgreSQL and 25 s on MariaDB.

**Who found it.** An independent tester, who attacked the fix of N627 on real processes.

**Cause.** Each batch with a deletion tried to alter that table, and waited for its lock.

**Fix.** A node makes one attempt at a time, and after a wait in vain it rests for a minute, as after any other failure. With the rest alone the case still showed 12 s, since all of a node's shards had begun to wait. The cost is that a key which needs the wider type is rejected meanwhile. Its deletion is then parked, and was still so 90 s later: run `fencepost database retry`.

**Test.** `KeyColumnTest.anAlterationThatMetALockIsNotTriedByTheNextBatch`, the mutant `alteration-never-rests`, and the case N711.
