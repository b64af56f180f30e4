# N779. A fast clock made a locked table pass for a locked row

**How it showed.** `StuckUpdateTest.aLockedTableIsAnOutage` failed once on MariaDB: an entity was blamed for what was an outage, and so could have been parked. Run 200 times over, the same steps then failed 199 times.

**Who found it.** The project's own tests.

**Cause.** MariaDB gives one error for both kinds of lock, so a wait of at least 3 s counted as a table's. But the server times its 3 s by its wall clock, and the machine's was being stepped ahead by 0.5%. The waits ended about 15 ms early.

**Fix.** The line is now at 2.5 s, halfway between a table's wait and that of two rows. That test is unchanged.

**Test.** That one, `StuckUpdateTest.aTablesWaitIsToldFromTwoRowsWaitsThoughTheServersClockRunsFast`, and the mutant `table-wait-must-be-exact`.
