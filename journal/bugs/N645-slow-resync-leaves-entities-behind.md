# N645. Resync of a slow database left entities behind

**How it showed.** With a trigger that took 30 ms a row, resync restored 1,399 of 2,000 entities and exited 3, though the database had refused none.

**Who found it.** An independent tester of the operator's tools, on real processes.

**Cause.** A batch that takes over 5 s is answered in part. The page ignored the writes without a verdict, and its cursor moved past them.

**Fix.** The page now ends before the first of them. If that is its first write and nothing was restored, that one entity is passed over, so that the sweep ends. The verify that follows lists it.

**Test.** `ComparerTest.oneResyncRestoresAllThoughTheDatabaseAnswersEachBatchInPart` and `aResyncEndsThoughNoWriteGetsAVerdict`, the mutant `late-restores-are-passed-over`, and the case N645.
