# DR14. A cascade freed a key unseen

**How it showed.** A valid history was parked for good after an outage or a pause. An event booked a bed, and the deletion of the part freed it by a cascade.

**Who found it.** A review of the design predicted it, and an independent tester showed it on real processes.

**Cause.** A table in which deliveries only insert was thought never to free a key.

**Fix.** It counts as changed if a cascade leads to it from a table whose rows are changed. The triggers that a cascade fires are followed too.

**Cost.** Such a database is now ordered, and so is written through one connection.

**Test.** `OrderNeededTest`, and the case DR14.
