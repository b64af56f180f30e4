# QK8. An old copy of a database vouched for old disks

**How it showed.** All machines rebooted on copies of their disks, and the only database stayed silent. The operator gave `database set` the address of an equally old copy, and a read lacked an acknowledged allergy.

**Who found it.** An independent check of the known issues.

**Cause.** [An answer from a new address](MA5-moved-database-cannot-end-the-wait.md) counted as the database's own.

**Fix.** An address that is given or listed during a wait still accuses the disks, and no confirmation outweighs that. But where the wait rests on the disks alone, it is no witness for them.

**Cost.** If the only database moves during a power cut of all nodes, the operator must run `nodes confirm-disks`. The case MA5 now does that, and first demands that the new address alone ends nothing.

**What the first fix missed.** If placement recorded the new address, a node that restarted afterwards took it for the listed one. So the file `lineage` now has a hash of each database's address as the shard last had it, and no other address is a witness. `MarkCheckTest.anAddressThatTheLatestDiskDoesNotKnowVouchesForNone` shows that.

**Test.** `MarkReadingsTest.aNewAddressAccusesDisksButNeverVouchesForThem` and `norDoesOneThatWasListedDuringTheWait`, and the cases QK8 and MA5.
