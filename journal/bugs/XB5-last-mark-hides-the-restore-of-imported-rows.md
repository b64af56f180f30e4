# XB5. A last mark hid the restore of imported rows

**How it showed.** A database went back to before an import, and the leader was stopped before its next look. No alarm ever came.

**Who found it.** An independent attempt to break earlier fixes.

**Cause.** The last mark, which came with the fix of DC2, replaced the old mark that showed the restore.

**Fix.** It leaves such a mark to the next leader.

**Cost.** None.

**Test.** `MarksTest.aDatabaseThatGoesBackToBeforeAnAdoptionRaisesTheAlarm`, and the case XB5.
