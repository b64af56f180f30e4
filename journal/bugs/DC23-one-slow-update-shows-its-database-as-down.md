# DC23. One slow update showed its database as down

**How it showed.** A trigger never returned for one patient of a quiet database. After 70 s nothing was parked.

**Who found it.** An independent review of the manual's caveats.

**Cause.** An update is blamed only if another passes, and there was no other.

**Fix.** Another entity's row is then written again as it is, and rolled back (`StandIn`). A try that runs out of time after that is answered as failed. A mark would have been cheaper, but passes while the department's table refuses everything.

**Cost.** The department's triggers run for that row, in a transaction that is rolled back. It is not done for an update with events, which it could not stand in for.

**Test.** `PrecedenceTest.anUpdateThatFailsInAQuietDatabaseIsToldFromAnOutage`, and the case DC23.
