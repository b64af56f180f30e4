# N880. A deletion that was given up still hid a lost row

**How it showed.** A foreign key refused a deletion, which was given up, and so was the entity's next update. The row was lost later, and `verify` exited 0.

**Who found it.** Found by an independent tester, who attacked the fix of [N782](N782-given-up-hides-a-lost-row.md).

**Cause.** An update that follows a deleted part was taken to meet no row, even if that deletion had never been delivered.

**Fix.** If the update before it was given up, that decision alone says whether there is a row. So a row that the department itself deletes after such a deletion also counts as lost, once another update has been given up.

**Test.** `ResyncTest.aDeletionThatWasGivenUpLeavesARowThatMustNotBeLostEither`, the mutant `given-up-deletion-hides-a-row`, and the case N880.
