# N783. A deletion that was given up under cffc0f2 makes the next update park

**How it showed.** A deletion in a mapped table was given up. After the upgrade, the entity's next update was rejected, as one that began from a deleted part although no deletion was ever delivered.

**Who found it.** Found by an independent tester of upgrades, on real processes.

**Cause.** Commit cffc0f2 did not note such a key among the deleted ones. The database then looks just as it does for a row that the same version misread as a deletion (N241).

**Fix.** Only the shard's list of given-up updates tells the two apart, so a write now says whether the update before it is on that list. A misread row is [parked as a changed one](../changed-rows.md).

**Test.** `ReplacedPartTest.aPartThatWasGivenUpIsMarkedAsNoWitness`, and the case N783.
