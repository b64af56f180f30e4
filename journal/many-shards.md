# How many shards a cluster begins with, and where

## The problem

With one shard for each node, a dead node's whole load goes to one peer, which then has twice its share. [Our own engine](own-raft.md) has no threads for a shard, so a node can lead many.
But it sends, beats and batches once for each peer. Shards that are placed at random would make every node a peer of every other.

## What was built

A node leads the least multiple of its peers that is at least 8, so that each peer takes over as many. That makes 24 shards on three nodes, 36 on four, and 8 for each node from nine on. No cluster gets more than 1,024.

The members stand in a ring, with their zones in turn, and a shard's replicas are at most four places apart (`Ring`). That gives 8 peers, or 6 with three equal zones. Zones come first, so very uneven ones give more.
A node leads consecutive shards, because a shard's loop is its id modulo the count of loops. Taking turns, four nodes with four loops would each have led on one loop.

Among the moves that serve an aim, the planner prefers those that take no node beyond 8 peers. `ManyShardsTest` grows clusters on paper:

| nodes | most peers, without that | with it | copies, without | with it |
| --- | --- | --- | --- | --- |
| 24 to 25 | 20 | 10 | 23 | 38 |
| 12 to 24 | 17 | 10 | 144 | 161 |
| 12 to 24, three zones | 13 | 9 | 144 | 144 |
| 6 to 24 | 14 | 9 | 132 | 136 |

## Wrong guess

That the preference would be harmless with one shard for each node. Growing from 3 nodes to 96 took 404 copies in place of 186, since the first nodes have many peers on the way. Such a cluster ends with six at most, so it is exempt.

## Not built

A cluster that grows splits only until each node has one shard, as before. More splits would not spread a dead node's load further, because both halves have the same replicas.
