# DR15. A default hid a unique key

**How it showed.** A valid history was parked for good after an outage or a pause. The unique column was a `serial`, but the parts gave its values.

**Who found it.** A review of the design predicted it, and an independent tester showed it on real processes.

**Cause.** A column with such a default always counted as drawn by the server.

**Fix.** It does so only if no mapping, statement or trigger gives it a value.

**Cost.** Such a database is now ordered, and so is written through one connection.

**Test.** `OrderNeededTest`, and the case DR15.
