# N161. A damaged stamp counted as a lost disk

**How it showed.** One flipped bit in a data folder's `stamp` kept a cluster of one node down.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The fix of [R10](R10-rot-in-state-condemns-sound-log.md) did not cover the stamp, of which there was one copy.

**Fix.** A founded node also writes `stamp.copy`, and reads it only if `stamp` is there and damaged. Each start mends whichever differs. An earlier version leaves the copy alone, so after a rollback it may hold an older charter
until the next start. That is no worse than a node that was down meanwhile. It costs one more sync for each change of the charter.

`NodeStartTest.aNodeWithADamagedStampSetsItsShardsAsideAndRebuilds` demanded a rebuild for one damaged file, which is this bug. It now damages both, and checks the same.

**Test.** `StampCopyTest`. Mutant: `stamp-copy-ignored`. Case: `lab/cases/run N161`.

An independent check read the fix, and found no fault in it.
