# SD3. A stale second copy of a token parked a valid event

**How it showed.** A database's events were taken out of its options, a patient was updated, and the events were put back. After a restart, a charge that had never run was parked as undecided, with a false alarm.

**Who found it.** An independent check of the fixes to delivery.

**Cause.** The [second copies](../second-copy-of-tokens.md) are written only while the options call for them, but any copy that was there was believed.

**Fix.** A change of options that begins the copies raises `Database.copies_generation`. That number and the database's id are part of each copy's hash, so older copies are not found. Writing copies for ever would have cost a round trip in databases that no longer need them.

**Cost.** The older copies keep their slots. After such a change, an entity has no copy until its next update.

**Test.** `WholeFenceTest.aCopyFromBeforeATimeWithoutEventsParksNothing`, `DatabaseChangesTest.onlyAChangeThatBeginsTheCopiesOfTokensBeginsAGeneration`, and the case SD3.
