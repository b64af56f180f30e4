# K2. Leaders went on changing while large packets were lost

**How it showed.** A shard changed its leader again more than five seconds after the fault began. The promise check's plan `slow` showed the same.

**Who found it.** A run of all cases.

**Cause.** The slow node's followers lack its last entries, so the election goes to whichever has more, and not to the next in the charter. That next one counted as the first while the node was slow, and asked for the shard some seconds later. The logs of `slow` showed this for two shards. A third moved because a node was still taking its shards back after the plan's previous fault, which was the plan's own flaw. The first guess, an overloaded machine, was wrong.

**Fix.** Only the charter's first replica asks for a shard (`Lineup`). The plan waits after each fault until every shard is back.

**Cost.** A slow node's shards may spread unevenly over its peers until it is well, as a dead node's may.

**Test.** `LineupTest.nobodyAsksForTheShardOfASlowNode`, and the plan `slow`. The case K2 has passed five times in a row on four cores, once three nodes had six shards and kept up with its load there.
