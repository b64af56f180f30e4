# Following shards that move and split

## The problem

The client and the relay read the charter once. With growth, a leader may be on a node that a client has never heard of,
a key may pass to a shard that no charter names yet, and all the nodes that a client first knew may be removed. The
target is 6,000 clients and 24 nodes, and growing there changes the charter some fifty times or more. The figures on this page
are arithmetic, but for those of the last section.

## What a client needs to know

Less than we thought. A split gives away the upper part, so a shard's first hash never changes, and the map from first
hash to shard only grows. Claims can be merged in any order, with no version. A route once listed its shard's replicas, to
probe them. Now any node hints at any leader, so that list is gone, and **a move of a follower is no news to a client at
all**. Only addresses still come from the charter.

| how a client learns of nodes | cost |
| --- | --- |
| Polls the map | Idle clients cost 6,000 questions in every interval, and are still an interval late |
| Every answer carries the charter's version | Every client downloads after every change: 300,000 charters in a growth |
| A claim carries its node's address | No download. But 6,000 clients connect at the moment that the node begins to lead, and an idle one outlives its nodes unawares |
| **Nodes push a version when the members change** | One download for each client and burst of new nodes, spread over 2 s. The connection is there before the leader is, so its notice arrives |

A claim that names an unknown node still fetches the charter at once, from whoever made it. That needs no placement group:
a node is in the charter before anything moves to it, and nodes pass charters on among themselves.

A client that waited a second for a lock used to ask all nodes for their whole maps. It now asks two, without the charter.

## When a key passes to a child

- A copy that is out stays out, since the node gives it to whichever shard owns the key. Sending it again would put every
  write in flight in doubt for nothing.
- A refusal of a copy that was meant for the parent casts no doubt on the child's leader, and one that names a child casts
  none on the parent's. Otherwise a child without a leader would hold up its parent's keys. So a hint names the shard even when it can name no node.
- A write id keeps its date, and the child has the parent's receipts and horizon, so a wrong date is never unsafe. It can
  still fail a patch: one dated 0, because its shard had never told its time, is too old, and if its first copy was lost it stays
  unknown. A new child would have been such a shard for every client at once. So a child's clock starts as a copy of its parent's,
  and a shard that was never heard borrows the last that was. What is left is a client's very first patch.

## Among nodes

Each node asked every other for the whole charter five times a second: 49,500 charters a second at 100 nodes. It now sends
its version, gets only the other's own claims, and asks about 100 questions a second at most. The view of 100 nodes is then up to a
second old, so a hint from a later term makes it ask that node at once. A stream from each node would be cheaper still, but the
question is also what finds a dead connection ([forwarding](forwarding.md)).

## Status

Reports are not of one moment. Summed by shard, a parent's from before a split and its child's from after count a backlog twice, and
the other way round they miss it and look complete. So each figure comes with the range that it was counted for, and a status is complete
only if those ranges cover every key once. `database pause` uses the same test to know that it has reached every shard.

## Tried

300 clients that knew one node sent 1,000 updates and patches a second, a twentieth of them by HTTP, on a shared and
very busy 32-core machine. Meanwhile a shard split, a node joined, and the one node that the clients had been given was
drained and removed. None of some 84,000 failed. The slowest took 204 ms, at the split, where the nodes' logs show 150 ms between the
parent's serving and the child's. Around the moves the slowest took 114 ms. No split or move was tried with 6,000 clients or 24 nodes.
