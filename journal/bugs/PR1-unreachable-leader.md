# PR1. A leader that nobody could connect to kept its shard

**How it showed.** With packets to one node's ports dropped, as an inbound firewall rule does, its shards answered `NO_QUORUM` through both healthy nodes for as long as the rule stayed.
`lab/cases/run PR1` shows it, and so did the plan `nodes` of [the check of the promises](../../lab/promises/check/README.md).

**Who found it.** The independent check of the promises, at commit cffc0f2.

**Cause.** The node's own connections worked, so its heartbeats prevented an election. Nothing told it that no request could be passed on to it.

**Fix.** Each node now tells the others which nodes answer its calls (`NodeHealth.reaches`). A node that hears for four seconds that a majority of a group's voters reach each other, and not it,
[stands aside](../sick-disks.md) in that group, as a node with a sick disk does. It returns as soon as one of them reaches it, or they are no majority without it.
The cost is one new field in the nodes' answers to each other, which an earlier version ignores, so the rule works once the other voters are upgraded. While the node stands aside its shards have one replica less,
also if only its client port is blocked.

**Test.** `UnreachableNodeTest` and `HealthTest.aNodeTellsWhomItReaches`, with the mutant `unreachable-leader-goes-on`.

An independent check saw the test fail with that mutant, and tried real nodes under load. Pauses, restarts and two blocked client ports at once took no node out.
One blocked node left after about six seconds, came back when another died, and came back when the block moved on to another node. No update was lost or repeated.
