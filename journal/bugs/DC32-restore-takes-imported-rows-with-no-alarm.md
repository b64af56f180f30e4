# DC32. A restore took imported rows with no alarm

**How it showed.** A restore took 10 of 20 imported rows. There was no alarm, and a lock with `wait_for` was granted for a missing one.

**Who found it.** An independent review of the manual's caveats.

**Cause.** Only deliveries were witnesses, and an import writes no token.

**Fix.** The mark that the database takes after an adoption is its witness, and an earlier mark raises the alarm. A wait for an entity without a token reads the row itself. A sample of adopted rows was rejected as the witness: a backup can lack any of them, and a row that is deleted by hand would raise a false alarm.

**Cost.** From an import until its next delivery there, a shard writes its mark every 2 s. A restore from before the import raises the alarm even if it has all the rows.

**Test.** `MarksTest.aDatabaseThatGoesBackToBeforeAnAdoptionRaisesTheAlarm`, and the case DC32.
