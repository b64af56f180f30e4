# BK6. A restore misses the entities that have only events

**How it showed.** `backup resume` said that it had caught up, and an invoice's next charge was parked as `DATABASE_AHEAD`.

**Who found it.** An independent check of backups and of the new engine.

**Cause.** That of [DR24](DR24-take-over-misses-entities-with-only-events.md), since a restore catches up by an import.

**The fix.** The fence is listed too.

**Cost.** As for DR24.

**Test.** The case BK6. Also `WholeFenceTest` and `ListingTest`.
