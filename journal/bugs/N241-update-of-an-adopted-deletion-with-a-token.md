# N241. An update replaces a row that an earlier version adopted as a deletion, if it had a token

**How it showed.** After the import of [N124](N124-adopted-deletion-with-a-token.md) and an upgrade, a patch of another field erased the patient's name.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The part is the very one that a real deletion leaves, and a write did not tell the database that it began from a deletion.

**Fix.** A write's `first` is now set too if the update began from a deleted part. If a mapped table then has a row that no deletion was ever delivered for, the write is rejected, unless it leaves that row as it is.
It costs a query for each transaction with such a write. No format changes: an older target heeds `first` only where it holds no token, and an older leader's updates lack this guard.

**Test.** `IndirectWritesTest.anUpdateOfADeletedPartKeepsARowThatWasNeverDeleted`, `FirstUpdateTest.aWriteSaysWhetherItBeganFromADeletedPart`, and the case N241.
The simulator's expectation of `first` follows the new meaning, and is as exact as before.

An independent check read every use of `first`, with restores, given-up deletions and older targets in mind, and found no fault. It did find that `reconcile` printed a row that no part can stand for as `-`,
though its output is all that is kept of a replaced row. It now prints the reason, and says to copy the row first (`GuideExamplesTest`).
