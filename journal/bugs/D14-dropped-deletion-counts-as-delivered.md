# D14. A deletion that PostgreSQL dropped counted as delivered

**How it showed.** With row policies for all but `DELETE`, a deleted prescription stayed in the table, with nothing pending, nothing parked and no alarm.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Inserts and updates were read back, but deletions were not.

**Fix.** After a deletion the row is looked for again, and the update is rejected if it is still there. That costs one query for each batch with deletions. A trigger that turns a deletion into a mark now parks it too.

**Test.** `WholeEffectTest.aDeletionThatTheServerDropsIsRejected`, the mutant `dropped-deletion-accepted`, and the case D14.

An independent check read this fix and ran its test, and found no fault.
