# DR7. A resync breaks the order of a tied database

**How it showed.** With unique beds, 12 of 30 valid updates still waited after two resyncs.

**Who found it.** A review of the design predicted it, and an independent check showed it.

**Cause.** The resync wrote each entity's oldest queued update itself, in the order of their hashes.

**The fix.** For a tied database it brings only the confirmed token, and the couriers deliver the queue in order. That needs an update that sets the whole row. Where the department's `restore` is another statement, the entity is left for a decision.

**Cost.** Those rows keep the backup's values until the database is resumed. Another row that needs one of their keys is rejected until then, and takes a second resync.

**Test.** The case DR7. Also `ResyncPlanTest`.
