# SE3. A resync answers an alarm that arose behind its sweep

**How it showed.** An ordered database lost its last moves while a resync was half done. Later moves passed those of the entities that the sweep had been past, and the sweep made the other losses final, although they were kept.

**Who found it.** An independent check of the fixes to fail-overs.

**Cause.** `resynced` answers whichever alarm stands, and the resync asks only once whether a rewind would send something.

**Fix.** A resync's beginning is logged, and a witness that is lost after that voids it. Each page reads the witnesses after its rows, and restores nothing for a void resync. See [the decision](../what-a-resync-answers.md).

**Cost.** Each page takes one more read of a dozen tokens.

**Test.** `BarrierTest.aResyncAnswersForNoLossThatCameAfterItsBeginning`, `RepairTest.aResyncListsNothingThatWasLostAfterItsBeginning`, and the case SE3.
