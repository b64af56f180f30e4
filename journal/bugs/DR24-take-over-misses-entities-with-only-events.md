# DR24. A take-over misses the entities that have only events

**How it showed.** After a take-over, the import and `verify` exited 0. An invoice's next charge was parked as `DATABASE_AHEAD`.

**Who found it.** A review of the design predicted it, and an independent check showed it.

**Cause.** A mapped table was listed by its own keys and the deleted ones. An entity whose key fits neither has a token all the same.

**The fix.** Imports and comparisons list a mapped table's fence too, as they did for own statements.

**Cost.** Both make one more pass, over the fence.

**Test.** The case DR24. Also `WholeFenceTest` and `ListingTest`.
