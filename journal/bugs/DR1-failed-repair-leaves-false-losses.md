# DR1. A repair that failed left false losses

**How it showed.** `reconcile` gave up on a locked row. The parked updates arrived later, but were listed, and their waits said `lost`.

**Who found it.** An independent review of the design predicted it, and a tester showed it.

**Cause.** A loss is noted before the write, and a write that had failed did not take it back.

**Fix.** A loss is noted as `unsure`. It becomes sure when the database takes the write, and is withdrawn when the write is known to have changed nothing.

**Cost.** A repair logs each loss twice.

**Test.** `FatesTest` for the waits, and the case DR1.
