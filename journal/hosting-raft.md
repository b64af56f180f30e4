# Running our own Raft in a node

## The problem

[The module `raft`](own-raft.md) ran only in the simulator, whose hosts take no time to load a snapshot, copy one in a few milliseconds, and never found a cluster from an old disk.
A real node does all three differently. The aim was that the tests of real nodes pass on either engine, unchanged but for the names of files.

## Decisions

They were made by argument, and by reading what the old engine's tests demand. No option that lost was built, and nothing was timed.

| decision | why, and what lost |
| --- | --- |
| **A cluster's founders are guarded** | The simulator trusts them, since they have promised nothing. But a node that has accepted a charter can wait for hours before it founds, and a copy of its disk from then would found again and vote twice. The price is that all founders must be up once |
| **The founding snapshot has no files** | Saving an empty store would flush RocksDB once for each shard |
| **The listener loads its snapshot before the replica exists** | The simulator loads in the first turn. A real load takes seconds and may find damage, and meanwhile the replica would have answered as a sound one |
| **Damage that is found while running stops the process** | Rebuilding in place would spare the node's other shards. But the state in memory may come from the damaged files, and a blank snapshot would not replace it |
| **A damaged copy is fetched again** | The old engine stopped the follower. It has acknowledged nothing of the copy, so it need not. The leader checks what it lends, and is the one that stops |
| **A snapshot keeps the entries since the one before** | `raft` kept them only for followers that were alive, so a snapshot during a restart would have cost a copy of the whole shard. When the node's log is too large, that tail goes first |
| **The marks are a wait and then a floor** | As a floor alone, a replica would take part while no log reached the mark, and status could not name the database. As a wait alone, a review could lower the floor below the mark |
| **One confirmation keeps a leader in touch until its loop stands still for a second** | Deliveries ask whether a majority has answered lately, and an idle group sends nothing. Confirming again and again would cost messages for each shard. The peers' beats alone would not do: after a freeze, old ones are read as fresh |
| **Cached entries have one budget for each loop** | A replica may use up to its own bound while the loop is within the budget, and an equal share otherwise. A counter for the whole node would be written by all loops at each turn |
| **A move is done when every voter has synced its commit** | The old engine waited for their snapshots. A record now settles the members |
| **One replica's work on files runs in order** | Otherwise a newer snapshot could delete one that is still loading, or a late order to delete could take the copy of a replica that has been added again |
