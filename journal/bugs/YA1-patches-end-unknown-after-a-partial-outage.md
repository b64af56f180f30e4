# YA1. Patches end unknown after a partial outage

**How it showed.** After a long outage of some shards and then a node's death, one patch of the Python client ended unknown after 30 s. It was seen once.

**Who found it.** An independent check of the core.

**Cause.** The Python and TypeScript clients dated a first copy by the last answer of any shard, while the shards' times had come apart. A misdated copy whose answer is lost can never be settled. The Java client and the nodes keep a time for each shard, so they do not have this mistake.

**Fix.** Once a client has had to correct its time twice, each patch first asks its own shard for the time, with a copy that is always refused. A single correction may come from an outage of all shards. Undated keys were rejected, since they would bring [DC17](DC17-default-patches-shut-out-every-key.md) back.

**What failed.** The first TypeScript test hung, because its proxy answered the question for the time with a success, which no node does.

**Cost.** Such a client sends each patch twice from then on.

**What remains.** The patches that teach a client are still misdated. One of them ends as unknown if its answer is lost. A node of 2fc462dc answers the question with `PRECONDITION_FAILED`, so in the middle of an upgrade such a client may, by reading, refuse a patch that it has not sent.

**Test.** One test each in `test_outcomes.py` and `outcomes.ts`, and the case YA1.
