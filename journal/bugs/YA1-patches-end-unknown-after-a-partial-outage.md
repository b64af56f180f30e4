# YA1. Patches ended as unknown after a partial outage

**How it showed.** Some shards had been without a majority for longer than receipts last. When a node died later, a Python patch ended as unknown after 30 s, though every shard had a leader.

**Who found it.** An independent check of the core.

**Cause.** By reading: the Python and TypeScript clients date a first copy by the last answer of any shard. A misdated copy whose answer is lost can never be settled.

**Fix.** Once a client has had to correct its time twice, each patch first asks its own shard for the time, with a copy that is always refused. Undated keys were rejected, since they would bring DC17 back.

**Cost.** Such a client sends each patch twice from then on. The two patches that teach it can still end as unknown.

**Test.** One test each in `test_outcomes.py` and `outcomes.ts`, and the case YA1.
