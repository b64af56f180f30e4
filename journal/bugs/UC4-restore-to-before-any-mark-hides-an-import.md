# UC4. A restore to before any mark hid an import

**How it showed.** A database went back to a backup without marks. All imported rows were gone, with no alarm and a lag of 0.

**Who found it.** An independent attempt to break earlier fixes.

**Cause.** Only an older mark showed a restore. A missing one was silently written anew.

**Fix.** A change of a mark that its leader has seen no longer fills an empty slot. So the leader learns that the mark is gone, and that raises the alarm too.

**What failed.** Looking for a missing mark in the answer alone. The same call had already written it again.

**Cost.** One more call after such a restore.

**Test.** `MarksTest.aDatabaseThatGoesBackToBeforeAnAdoptionRaisesTheAlarm`, and the case UC4.
