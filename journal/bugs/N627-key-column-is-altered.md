# N627. Deletions parked after the key column was widened

**How it showed.** After a key column was widened, the deletion of a long key parked with an error that named no table. After its collation was changed, verify could not finish on MariaDB.

**Who found it.** An independent tester of real databases, on real processes.

**Cause.** The table of deleted keys copied the key column once, and never followed it.

**Fix.** Before a page, and before a batch that needs that table, the two columns are compared, and the copy is altered if the fence is Fencepost's own.
If that fails, as for want of the right, it is tried again after a minute, and `check` prints the statement for the table's owner.

**Test.** `KeyColumnTest.deletionsAndPagesGoOnAfterTheKeyColumnIsWidenedAndCollatedOtherwise`, the mutant `deleted-keys-keep-their-type`, and the case N627.
